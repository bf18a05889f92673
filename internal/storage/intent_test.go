package storage_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// A preparedPair has two prepared increments in different shards. first is the decision.
type preparedPair struct {
	t             *testing.T
	cluster       *sim.Cluster
	namespaceName string
	first, second *wire.Operation
}

func buildProgram(key string, flags wire.RedisFlags, commands ...string) *wire.Operation {
	program := rediscmd.AppendProgramHeader(nil, flags)
	for _, command := range commands {
		program = rediscmd.AppendCommand(program, bytes.Fields([]byte(command)))
	}
	return &wire.Operation{Type: wire.OpRedisWrite, PartitionKey: []byte(key), RequestId: []byte("id-" + key), Value: program}
}

func buildIncrement(key string) *wire.Operation {
	return buildProgram(key, wire.RedisWrites|wire.RedisAddsData, "incr "+key)
}

func buildPreparation(program, decision *wire.Operation, kind string) *wire.Operation {
	envelope := fmt.Sprintf("%s %s %s %s", wire.RedisPrepareEnvelope, decision.PartitionKey, decision.RequestId, kind)
	preparation := buildProgram(string(program.PartitionKey), wire.RedisWrites|wire.RedisAddsData, envelope)
	preparation.RequestId = program.RequestId
	preparation.Value = append(preparation.Value, program.Value[wire.RedisProgramHeaderBytes:]...)
	return preparation
}

// runWithPreparedPair uses buildSecond for the second write, which must make its key 1.
func runWithPreparedPair(t *testing.T, buildSecond func(key string) *wire.Operation, test func(*preparedPair)) {
	runInNamespace(t, nil, buildSecond, test)
	runInNamespace(t, &wire.Namespace{Name: "chat", ShardKey: &wire.ShardKey{Separator: ":", Field: 2}}, buildSecond, test)
}

func runInNamespace(t *testing.T, namespace *wire.Namespace, buildSecond func(key string) *wire.Operation, test func(*preparedPair)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := sim.Start(t, sim.Options{Seed: 1, GatewayCount: 1, ShardCount: 2, Namespace: namespace})
		test(preparePair(t, cluster, cmp.Or(namespace.GetName(), "default"), buildSecond))
		cluster.CompareChecksums()
	})
}

func preparePair(t *testing.T, cluster *sim.Cluster, namespaceName string, buildSecond func(key string) *wire.Operation) *preparedPair {
	secondKey := "b:b"
	for cluster.FindShard(secondKey) == cluster.FindShard("a") {
		secondKey += "b"
	}
	p := &preparedPair{t: t, cluster: cluster, namespaceName: namespaceName, first: buildIncrement("a"), second: buildSecond(secondKey)}
	p.expectCode(buildPreparation(p.first, p.first, wire.PreparedWrite), wire.CodeOK)
	p.expectCode(buildPreparation(p.second, p.first, wire.PreparedWrite), wire.CodeOK)
	return p
}

// expectCode sends operation through the gateway, again after each retryable failure.
func (p *preparedPair) expectCode(operation *wire.Operation, expected wire.Code) (result *wire.Result) {
	p.t.Helper()
	p.cluster.WaitUntil(recoveryTimeout, func() error {
		request, response := &wire.Request{Namespace: p.namespaceName, Operations: []*wire.Operation{operation}}, &wire.Response{}
		request.SetTimeout(time.Second)
		if err := p.cluster.Call(p.cluster.GatewayNames()[0], wire.Method_METHOD_EXECUTE, request, response); err != nil {
			return err
		}
		if result = response.ResultAt(0); result.Code.IsRetryable() {
			return fmt.Errorf("result=%v", result)
		}
		return nil
	})
	if result.Code != expected {
		p.t.Fatalf("operation=%v returned %v, expected code=%s", operation, result, expected)
	}
	return result
}

func (p *preparedPair) expectValue(program *wire.Operation, expected string) {
	p.t.Helper()
	code := wire.CodeOK
	if expected == "" {
		code = wire.CodeNotFound
	}
	if result := p.expectCode(&wire.Operation{Type: wire.OpGet, PartitionKey: program.PartitionKey}, code); string(result.Value) != expected {
		p.t.Fatalf("key=%s has value=%q, expected %q", program.PartitionKey, result.Value, expected)
	}
}

func TestDecidedIntentAppliesBeforeAnyOtherOperation(t *testing.T) {
	buildScript := func(key string) *wire.Operation { return buildScriptCall(key, "id-"+key) }
	for name, observe := range map[string]func(*preparedPair){
		"get": func(p *preparedPair) { p.expectValue(p.second, "1") },
		"scan": func(p *preparedPair) {
			if page := p.expectCode(&wire.Operation{Type: wire.OpScan, PartitionKey: p.second.PartitionKey}, wire.CodeOK); page.Detail.SizeVT() == 0 {
				p.t.Errorf("the scan returned %v, expected the row", page)
			}
		},
		"write": func(p *preparedPair) {
			p.expectCode(&wire.Operation{Type: wire.OpPut, PartitionKey: p.second.PartitionKey, Value: []byte("7")}, wire.CodeOK)
			time.Sleep(3 * time.Second)
			p.expectValue(p.second, "7")
		},
		"resolve": func(p *preparedPair) {
			resolve := &wire.Operation{Type: wire.OpResolve, PartitionKey: p.second.PartitionKey, RequestId: p.second.RequestId}
			if outcome := p.expectCode(resolve, wire.CodeOK).Detail.Outcome; !outcome.Applied {
				p.t.Errorf("outcome=%v, expected it to be applied", outcome)
			}
		},
		"listing": func(p *preparedPair) {
			var keys []string
			for position := make([]byte, wire.ListingHashBytes); position != nil; {
				page := p.expectCode(wire.NewKeyListing(position, 10), wire.CodeOK).GetDetail()
				for _, item := range page.GetItems() {
					keys = append(keys, string(item.SortKey))
				}
				position = page.GetResumeAfter()
			}
			if !slices.Contains(keys, string(p.second.PartitionKey)) {
				p.t.Errorf("keys=%q, expected also %s", keys, p.second.PartitionKey)
			}
		},
		"get after a split": func(p *preparedPair) {
			for range 3 {
				if err := p.cluster.SplitShard(p.cluster.FindShard(string(p.second.PartitionKey))); err != nil {
					p.t.Fatal(err)
				}
			}
			p.expectValue(p.second, "1")
		},
		"get after a power loss": func(p *preparedPair) {
			p.cluster.CutPower(p.cluster.StorageNames()...)
			for _, name := range p.cluster.StorageNames() {
				p.cluster.Restart(name)
			}
			p.expectValue(p.second, "1")
		},
		"nothing": func(p *preparedPair) {
			time.Sleep(3 * time.Second)
			lookup := &wire.Operation{Type: wire.OpLookup, PartitionKey: p.second.PartitionKey, RequestId: p.second.RequestId}
			if outcome := p.expectCode(lookup, wire.CodeOK).Detail.Outcome; !outcome.Applied {
				p.t.Errorf("outcome=%v, expected the sweep to have applied the write", outcome)
			}
		},
	} {
		for kind, buildSecond := range map[string]func(string) *wire.Operation{"command": buildIncrement, "script": buildScript} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				runWithPreparedPair(t, buildSecond, func(p *preparedPair) {
					p.expectCode(p.first, wire.CodeOK)
					observe(p)
					// A late duplicate of the preparation, and the sidecar's own release, change nothing.
					p.expectCode(buildPreparation(p.second, p.first, wire.PreparedWrite), wire.CodeConditionFailed)
					if reply := p.expectCode(p.second, wire.CodeOK).Value; string(reply) != ":1\r\n" {
						t.Errorf("the release returned %q, expected 1", reply)
					}
				})
			})
		}
	}
}

func TestUndecidedIntentIsFencedAndNeverApplies(t *testing.T) {
	runWithPreparedPair(t, buildIncrement, func(p *preparedPair) {
		p.expectValue(p.second, "")
		p.expectCode(p.first, wire.CodeRequestFenced)
		p.expectValue(p.first, "")
		p.expectCode(buildPreparation(p.second, p.first, wire.PreparedWrite), wire.CodeOK)
		time.Sleep(3 * time.Second)
		p.expectValue(p.second, "")
	})
}

func TestOnlyReadsShareAPreparedPartition(t *testing.T) {
	runWithPreparedPair(t, buildIncrement, func(p *preparedPair) {
		prepare := func(key, requestID, kind string, expected wire.Code) *wire.Result {
			t.Helper()
			program := buildIncrement(key)
			if kind == wire.PreparedRead {
				program = buildProgram(key, 0, "get "+key)
			}
			program.RequestId = []byte(requestID)
			return p.expectCode(buildPreparation(program, p.first, kind), expected)
		}
		prepare("a", "other", wire.PreparedWrite, wire.CodeConditionFailed)
		prepare("a", "other", wire.PreparedRead, wire.CodeConditionFailed)
		p.expectCode(buildProgram("c", wire.RedisWrites|wire.RedisAddsData|wire.RedisSetsTTL, "set c 5 px 60000"), wire.CodeOK)
		prepare("c", "first", wire.PreparedRead, wire.CodeOK)
		if read := prepare("c", "second", wire.PreparedRead, wire.CodeOK); string(read.Value) != "$1\r\n5\r\n" || read.Version < 50_000 {
			t.Errorf("the read returned %v, expected 5 with about 60,000 ms to its expiry", read)
		}
		prepare("c", "third", wire.PreparedWrite, wire.CodeConditionFailed)
		p.expectCode(wire.NewCancellation([]byte("c"), []byte("first")), wire.CodeOK)
		p.expectCode(wire.NewCancellation([]byte("c"), []byte("second")), wire.CodeOK)
		prepare("c", "third", wire.PreparedWrite, wire.CodeOK)
	})
}

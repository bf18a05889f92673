package sim

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// cacheAuditPrefix starts the partitions of a cacheAudit.
	cacheAuditPrefix         = "cached-"
	cacheAuditPartitionCount = 3
	cacheAuditReadInterval   = 15 * time.Millisecond
)

// cacheAudit increments two rows of a partition atomically, and reads them through every gateway, far more often than the
// history does. OperatorHost also reaches the gateways that a partition has cut off from the clients.
type cacheAudit struct {
	*Cluster
	partitions [cacheAuditPartitionCount]auditedPartition
	readCount  atomic.Int64
}

type auditedPartition struct {
	key []byte
	// minValue is the highest value that a write or a read has returned.
	minValue atomic.Int64
}

func (p *auditedPartition) raiseMinValue(value int64) {
	for known := p.minValue.Load(); known < value && !p.minValue.CompareAndSwap(known, value); {
		known = p.minValue.Load()
	}
}

// auditCache runs until ctx ends, and returns the number of checked reads. It also changes the cached prefixes.
func (c *Cluster) auditCache(ctx context.Context, kv *client.Client) int {
	audit := &cacheAudit{Cluster: c}
	var group sync.WaitGroup
	newRandom := func(stream int) *rand.Rand { return rand.New(rand.NewPCG(c.options.Seed, uint64(300+stream))) }
	for index := range audit.partitions {
		random := newRandom(index)
		audit.partitions[index].key = fmt.Append(nil, cacheAuditPrefix, random.Uint64())
		group.Go(func() { audit.runWriter(ctx, kv, &audit.partitions[index], random) })
	}
	for index, name := range c.GatewayNames() {
		group.Go(func() { audit.runReader(ctx, name, newRandom(10+index)) })
	}
	random := newRandom(20)
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 100*time.Millisecond, 10*time.Second)) {
		// A failure is one more way for the nodes to learn of a change late.
		_ = c.SetCachedPrefixes(drawElement(random, [][]string{{""}, {""}, {cacheAuditPrefix}, {cacheAuditPrefix}, nil})...)
	}
	group.Wait()
	return int(audit.readCount.Load())
}

// SetCachedPrefixes changes that setting of Options.Namespace, or else of the default namespace, and nothing else.
func (c *Cluster) SetCachedPrefixes(prefixes ...string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), callTimeout)
	defer cancel()
	config, err := adminclient.FetchClusterConfig(ctx, c.Pool, c.StorageAddresses(), 0)
	if err != nil {
		return err
	}
	config.FindNamespace(cmp.Or(c.options.Namespace.GetName(), "default")).CachedPrefixes = prefixes
	return c.Administer(&wire.ClusterAdminRequest{
		Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}, ExpectedRevision: config.Revision,
	})
}

// NewRedisOperation returns a program with commands, whose arguments are separated by spaces.
func NewRedisOperation(partitionKey []byte, commands ...string) *wire.Operation {
	var flags wire.RedisFlags
	var encoded []byte
	for _, command := range commands {
		arguments := bytes.Fields([]byte(command))
		flags |= rediscmd.FindCommand(arguments[0]).GetFlags(arguments)
		encoded = rediscmd.AppendCommand(encoded, arguments)
	}
	operation := &wire.Operation{Type: wire.OpRedisRead, PartitionKey: partitionKey}
	operation.Value = append(rediscmd.AppendProgramHeader(nil, flags), encoded...)
	if flags&wire.RedisWrites != 0 {
		operation.Type = wire.OpRedisWrite
	}
	return operation
}

func (a *cacheAudit) runWriter(ctx context.Context, kv *client.Client, target *auditedPartition, random *rand.Rand) {
	newIncrement := func(sortKey string) *wire.Operation {
		return &wire.Operation{Type: wire.OpIncrement, SortKey: []byte(sortKey), Options: &wire.OperationOptions{Delta: 1}}
	}
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, time.Millisecond, time.Second)) {
		operations := []*wire.Operation{newIncrement("a"), newIncrement("b")}
		if random.IntN(4) == 0 {
			// This invalidates the whole partition.
			operations = append(operations, &wire.Operation{Type: wire.OpDeleteRange, SortKey: []byte("c")})
		}
		write := &wire.Operation{Type: wire.OpAtomicBatch, PartitionKey: target.key, Options: &wire.OperationOptions{Operations: operations}}
		if random.IntN(4) == 0 {
			write = NewRedisOperation(target.key, fmt.Sprintf("hincrby %s a 1", target.key), fmt.Sprintf("hincrby %s b 1", target.key))
		}
		result := kv.Execute(ctx, &wire.Request{Operations: []*wire.Operation{write}}).ResultAt(0)
		if nested := result.GetDetail().GetResults(); len(nested) > 0 {
			result = nested[0]
		}
		if result.Code == wire.CodeOK {
			target.raiseMinValue(parseCounters(result.Value)[0])
		}
	}
}

// parseCounters returns the integers of a row's value or of Redis replies. An absent one is 0.
func parseCounters(encoded []byte) (values []int64) {
	for line := range strings.SplitSeq(strings.TrimSuffix(string(encoded), "\r\n"), "\r\n") {
		if !strings.HasPrefix(line, "*") && !strings.HasPrefix(line, "$") {
			value, _ := strconv.ParseInt(strings.TrimPrefix(line, ":"), 10, 64)
			values = append(values, value)
		}
	}
	return values
}

// runReader does not wait for a read before it starts the next, because a read that waits for a fault shows nothing.
func (a *cacheAudit) runReader(ctx context.Context, gatewayName string, random *rand.Rand) {
	const maxConcurrentReads = 8
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	for ; ctx.Err() == nil && !a.t.Failed(); time.Sleep(cacheAuditReadInterval) {
		target := &a.partitions[random.IntN(len(a.partitions))]
		read := &wire.Operation{Type: wire.OpGet, PartitionKey: target.key, SortKey: []byte(drawElement(random, []string{"a", "b"}))}
		if random.IntN(3) == 0 {
			read = NewRedisOperation(target.key, fmt.Sprintf("hmget %s a b", target.key))
		}
		// Beside a write, the leader's confirmation of another read validates the cache.
		var others []*wire.Operation
		if random.IntN(8) == 0 {
			other := fmt.Append(nil, "uncached-", random.IntN(4))
			others = []*wire.Operation{{Type: wire.OpDelete, PartitionKey: other}, {Type: wire.OpGet, PartitionKey: other, SortKey: other}}
		}
		reads.TryGo(func() error {
			a.checkRead(gatewayName, target, read, others)
			return nil
		})
	}
	_ = reads.Wait() // No function returns an error.
}

func (a *cacheAudit) checkRead(gatewayName string, target *auditedPartition, read *wire.Operation, others []*wire.Operation) {
	request, response := &wire.Request{Namespace: a.options.Namespace.Name, Operations: []*wire.Operation{read}}, &wire.Response{}
	request.SetTimeout(reportTimeout)
	request.Operations = append(request.Operations, others...)
	minValue := target.minValue.Load()
	if a.Call(gatewayName, wire.Method_METHOD_EXECUTE, request, response) != nil {
		return
	}
	result := response.ResultAt(0)
	if result.Code != wire.CodeOK && result.Code != wire.CodeNotFound {
		return
	}
	a.readCount.Add(1)
	values := parseCounters(result.Value)
	if values[0] < minValue || values[0] != values[len(values)-1] {
		a.t.Errorf("promise=%s is violated: gateway=%s returned values=%v of partition=%s, after value=%d",
			history.PromiseCachedRead, gatewayName, values, target.key, minValue)
	}
	target.raiseMinValue(values[0])
}

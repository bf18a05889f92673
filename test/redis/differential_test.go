package redis

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/localcluster"
)

var differentialSeedCount = flag.Int("differential.seeds", 8, "number of random command sequences per protocol version")

const (
	pipelinesPerSeed = 100
	// expiryToleranceSeconds is above the duration of a test and below the spacing of generated times.
	expiryToleranceSeconds = 400
)

func startValkey(t *testing.T) string {
	program, directory, ctx := requireProgram(t, "valkey-server"), t.TempDir(), newTestContext(t)
	group, err := localcluster.NewGroup(ctx, directory, 1, nil)
	requireNoError(t, err)
	t.Cleanup(func() { _ = group.Stop() })
	requireNoError(t, group.StartProcess("valkey",
		[]string{program, "--bind", "127.0.0.1", "--port", strconv.Itoa(group.Port(0)), "--dir", directory, "--save", ""}, nil))
	requireNoError(t, group.WaitUntil(ctx, func(context.Context) error {
		socket, err := net.Dial("tcp", group.Address(0))
		if err != nil {
			return err
		}
		return socket.Close()
	}))
	return group.Address(0)
}

// TestRepliesEqualValkeys sends the same random pipelines to both servers, and compares the types and the
// text of all replies, errors included.
func TestRepliesEqualValkeys(t *testing.T) {
	t.Parallel()
	valkeyAddress, sidecar := startValkey(t), getSharedSidecar(t)
	for _, protocol := range []string{"2", "3"} {
		for seed := range uint64(*differentialSeedCount) {
			t.Run(fmt.Sprintf("RESP%s/seed=%d", protocol, seed), func(t *testing.T) {
				t.Parallel()
				valkey, kvgate := dialRedis(t, valkeyAddress), dialRedis(t, sidecar.RedisAddress)
				valkey.runCommand(t, "hello", protocol)
				kvgate.runCommand(t, "hello", protocol)
				// Even seeds keep the default, in which a write stays within one partition.
				isSplit := seed%2 == 1
				if isSplit {
					kvgate.runCommand(t, "kvgate.crosspartition", "split")
				}
				commands := newGenerator(2*seed+uint64(protocol[0]%2), fmt.Sprintf("differential-%s-%d", protocol, seed))
				for range pipelinesPerSeed {
					comparePipeline(t, valkey, kvgate, slices.DeleteFunc(commands.generatePipeline(), func(command []string) bool {
						return !isSplit && writesAcrossPartitions(command, commands)
					}))
				}
			})
		}
	}
}

func writesAcrossPartitions(command []string, source *generator) bool {
	keyCount, taggedCount := 0, 0
	for _, argument := range command {
		if slices.Contains(source.allKeys, argument) {
			keyCount++
		}
		if slices.Contains(source.taggedKeys, argument) {
			taggedCount++
		}
	}
	return slices.Contains([]string{"mset", "del", "unlink"}, command[0]) && keyCount > 1 && taggedCount < keyCount
}

func comparePipeline(t *testing.T, valkey, kvgate *connection, commands [][]string) {
	expected, err := valkey.runPipeline(commands...)
	requireNoError(t, err)
	actual, err := kvgate.runPipeline(commands...)
	requireNoError(t, err)
	transactionStart := 0
	for index, command := range commands {
		isEqual := areRepliesEqual(command[0], expected[index], actual[index])
		if command[0] == "multi" {
			transactionStart = index + 1
		} else if elements := expected[index].Elements; strings.EqualFold(command[0], "exec") && len(elements) > 0 {
			isEqual = actual[index].Type == expected[index].Type && len(actual[index].Elements) == len(elements)
			for offset := 0; isEqual && offset < len(elements); offset++ {
				isEqual = areRepliesEqual(commands[transactionStart+offset][0], elements[offset], actual[index].Elements[offset])
			}
		}
		if !isEqual {
			t.Fatalf("%.60q returned %.600s, expected %.600s; earlier commands: %.60q", command, actual[index], expected[index], commands[max(index-6, 0):index])
		}
	}
}

// areRepliesEqual allows for the time between the two servers' runs, and for any order of a hash.
func areRepliesEqual(name string, expected, actual reply) bool {
	switch name {
	case "ttl", "expiretime", "pttl", "pexpiretime":
		tolerance := float64(expiryToleranceSeconds)
		if name[0] == 'p' {
			tolerance *= 1000
		}
		expectedTime, _ := strconv.ParseFloat(expected.Text, 64)
		actualTime, _ := strconv.ParseFloat(actual.Text, 64)
		if expected.Type == ':' && expectedTime > 0 {
			return actual.Type == ':' && math.Abs(expectedTime-actualTime) < tolerance
		}
	case "hkeys", "hvals":
		expected, actual = sortElements(expected, 1), sortElements(actual, 1)
	case "hgetall":
		expected, actual = sortElements(expected, 2), sortElements(actual, 2)
	case "hscan":
		if len(expected.Elements) == 2 && len(actual.Elements) == 2 {
			return reflect.DeepEqual(expected.Elements[0], actual.Elements[0]) && areRepliesEqual("hgetall", expected.Elements[1], actual.Elements[1])
		}
	}
	return reflect.DeepEqual(expected, actual)
}

func sortElements(unsorted reply, groupSize int) reply {
	groups := slices.SortedFunc(slices.Chunk(unsorted.Elements, groupSize), func(left, right []reply) int { return cmp.Compare(left[0].Text, right[0].Text) })
	unsorted.Elements = slices.Concat(groups...)
	return unsorted
}

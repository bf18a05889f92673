package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// DrawMixedWrite returns a Redis command or a write of the SDK on one of a few strings, hashes and lists. Half of its TTLs are
// shortTTL, and the others outlast a test. It may fail, as for the wrong type.
func DrawMixedWrite(random *rand.Rand, shortTTL time.Duration) *wire.Operation {
	key := []string{"a", "b", "c", "{t}a", "{t}b", "{t}c"}[random.IntN(6)]
	ttl := []time.Duration{shortTTL, 48 * time.Hour}[random.IntN(2)]
	field, partitionKey := fmt.Sprint("f", random.IntN(12)), rediscmd.GetPartitionKey([]byte(key))
	switch random.IntN(20) {
	case 0:
		return &wire.Operation{Type: wire.OpPut, PartitionKey: partitionKey, SortKey: []byte(field), Value: []byte("own"),
			Options: &wire.OperationOptions{TtlMs: uint64(ttl.Milliseconds())}}
	case 1:
		return &wire.Operation{Type: wire.OpDeleteRange, PartitionKey: partitionKey, SortKey: []byte("f1")}
	}
	commands := []string{
		"hset K F V", "hset K F V f0 V", "hincrby K F 1", "hdel K F", "pexpire K T", "pexpire K T", "persist K", "del K",
		"rpush K V V V", "lpush K V", "lpop K", "rpop K 2", "ltrim K 2 -2", "lset K 0 V", "set K V", "set K V px T",
	}
	// Each key mostly keeps its type.
	if isList := strings.HasSuffix(key, "a"); random.IntN(8) > 0 {
		commands = map[bool][]string{true: commands[4:14], false: commands[:8]}[isList]
	}
	replacer := strings.NewReplacer("K", key, "F", field, "V", fmt.Sprint(random.IntN(1000)), "T", fmt.Sprint(ttl.Milliseconds()))
	return BuildRedisOperation(wire.OpRedisWrite, replacer.Replace(commands[random.IntN(len(commands))]))
}

// BuildRedisOperation takes one command whose arguments have no spaces, and whose first argument is its key.
func BuildRedisOperation(operationType wire.OperationType, text string) *wire.Operation {
	command := bytes.Fields([]byte(text))
	header := rediscmd.AppendProgramHeader(nil, rediscmd.FindCommand(command[0]).GetFlags(command))
	return &wire.Operation{
		Type: operationType, PartitionKey: rediscmd.GetPartitionKey(command[1]), Value: rediscmd.AppendCommand(header, command),
	}
}

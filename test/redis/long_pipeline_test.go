package redis

import (
	"fmt"
	"strings"
	"testing"

	goredis "github.com/redis/go-redis/v9"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// The pipeline needs more commits than fit into go-redis's default timeout.
func TestLongPipelineOfGoRedisAppliesAtMostOnce(t *testing.T) {
	t.Parallel()
	const commandCount, sampleStep = 100_000, 97
	address := findSidecar(startCluster(t, localcluster.Options{})).RedisAddress
	for _, disablesIdentity := range []bool{false, true} {
		ctx, db := newTestContext(t), goredis.NewClient(&goredis.Options{Addr: address, DisableIdentity: disablesIdentity})
		defer db.Close()
		formatKey := func(index int) string { return fmt.Sprint("visits:", disablesIdentity, index) }
		pipeline := db.Pipeline()
		for index := range commandCount {
			pipeline.Incr(ctx, formatKey(index))
		}
		commands, _ := pipeline.Exec(ctx) // Each command has its own error.
		if err := commands[0].Err(); err != nil {
			t.Fatalf("the first command has error=%v, expected the start of the pipeline to apply", err)
		}
		reader := dialRedis(t, address)
		for index := 0; index < commandCount; index += sampleStep {
			value, err := reader.runCommand(t, "get", formatKey(index)).Text, commands[index].Err()
			isUnknown := err != nil && strings.HasPrefix(err.Error(), "OUTCOMEUNKNOWN")
			if value != "" && value != "1" || !isUnknown && (err == nil) != (value == "1") {
				t.Fatalf("key=%s has value=%q after one INCR with error=%v", formatKey(index), value, err)
			}
		}
	}
}

package redis

import (
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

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

// A sidecar that does not run cannot answer before go-redis's timeout of 5 s, so the library sends each pipeline again.
func TestStalledSidecarRepeatsNoGoRedisPipeline(t *testing.T) {
	t.Parallel()
	sidecar := findSidecar(startCluster(t, localcluster.Options{}))
	ctx, reader := newTestContext(t), dialRedis(t, sidecar.RedisAddress)
	var running sync.WaitGroup
	results := map[string]*[]goredis.Cmder{}
	preparePipeline := func(name string, commandCount int) (execute func()) {
		db := goredis.NewClient(&goredis.Options{Addr: sidecar.RedisAddress})
		t.Cleanup(func() { _ = db.Close() })
		_, err := db.Pipelined(ctx, func(connecting goredis.Pipeliner) error { return connecting.Ping(ctx).Err() })
		requireNoError(t, err)
		pipeline, commands := db.Pipeline(), new([]goredis.Cmder)
		for index := range commandCount {
			pipeline.Incr(ctx, fmt.Sprint(name, index))
		}
		results[name] = commands
		return func() { *commands, _ = pipeline.Exec(ctx) } // Each command has its own error.
	}
	// The longest exceeds the socket buffers, so the client's write times out.
	started := []func(){preparePipeline("long:", 50_000), preparePipeline("longest:", 400_000)}
	unread := []func(){preparePipeline("unread:", 1), preparePipeline("unread-long:", 50_000)}
	for _, execute := range started {
		running.Go(execute)
	}
	for reader.runCommand(t, "get", "long:0").Text == "" && reader.runCommand(t, "get", "longest:0").Text == "" {
		time.Sleep(time.Millisecond)
	}
	requireNoError(t, syscall.Kill(sidecar.PID, syscall.SIGSTOP))
	time.Sleep(200 * time.Millisecond) // The signal takes effect asynchronously.
	for _, execute := range unread {
		running.Go(execute)
	}
	time.Sleep(6 * time.Second)
	requireNoError(t, syscall.Kill(sidecar.PID, syscall.SIGCONT))
	running.Wait()
	for name, commands := range results {
		for index := 0; index < len(*commands); index += 1 + index/2 {
			value, err := reader.runCommand(t, "get", fmt.Sprint(name, index)).Text, (*commands)[index].Err()
			isRefused := err != nil && (strings.HasPrefix(err.Error(), "UNAVAILABLE") || strings.HasPrefix(err.Error(), "OVERLOADED"))
			if value != "" && value != "1" || err == nil && value == "" || isRefused && value != "" {
				t.Errorf("key=%s%d has value=%q after one INCR with error=%v", name, index, value, err)
			}
		}
		t.Logf("pipeline=%s has first_error=%v last_error=%v", name, (*commands)[0].Err(), (*commands)[len(*commands)-1].Err())
	}
}

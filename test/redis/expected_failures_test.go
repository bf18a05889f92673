package redis

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// A sidecar that does not run cannot answer before go-redis's timeout of 5 s, so the library sends the pipeline again.
func TestExpectedFailureStalledSidecarRepeatsGoRedisPipeline(t *testing.T) {
	t.Parallel()
	sidecar := findSidecar(startCluster(t, localcluster.Options{}))
	ctx, db := newTestContext(t), goredis.NewClient(&goredis.Options{Addr: sidecar.RedisAddress})
	defer db.Close()
	pipeline := db.Pipeline()
	for index := range 50_000 {
		pipeline.Incr(ctx, fmt.Sprint("visits:", index))
	}
	reader, finished := dialRedis(t, sidecar.RedisAddress), make(chan struct{})
	go func() {
		defer close(finished)
		_, _ = pipeline.Exec(ctx) // Each command has its own error.
	}()
	for reader.runCommand(t, "get", "visits:0").Text == "" && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		if err := syscall.Kill(sidecar.PID, signal); err != nil {
			t.Fatal(err)
		}
		if signal == syscall.SIGSTOP {
			time.Sleep(6 * time.Second)
		}
	}
	<-finished
	value := dialRedis(t, sidecar.RedisAddress).runCommand(t, "get", "visits:0").Text
	if value == "" || value == "1" {
		t.Fatalf("value=%q after one INCR, expected the known issue to repeat it; if it is fixed, remove it from the README", value)
	}
	t.Skipf("known issue: value=%s after one INCR, expected 1", value)
}

package client_test

import (
	"context"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const callsPerAction = 300

// dialNullGateway returns a client of a loopback gateway that answers every read at once.
func dialNullGateway(b *testing.B) *client.Client {
	results := slices.Repeat([]*wire.Result{{Value: make([]byte, 100), Version: 1}}, callsPerAction)
	handleControl := newFakeCluster().newHandler("benchmark")
	address, stop := serveOnLoopback(func(call *transport.Call) {
		if call.Method != wire.Method_METHOD_EXECUTE {
			handleControl(call)
			return
		}
		request, err := wire.DecodeRequest(call.Payload)
		exitOnError(err)
		call.Reply(&wire.Response{Results: results[:len(request.Operations)]})
	})
	b.Cleanup(stop)
	db, err := client.Dial(b.Context(), client.Config{Seeds: []string{address}})
	requireNoError(b, err)
	b.Cleanup(func() { _ = db.Close() })
	return db
}

func runActionBenchmark(b *testing.B, runAction func(context.Context, *client.Client, []client.Key)) {
	db := dialNullGateway(b)
	keys := make([]client.Key, callsPerAction)
	for index := range keys {
		keys[index] = newKey(index)
	}
	b.ReportAllocs()
	for b.Loop() {
		runAction(client.WithAction(context.Background()), db, keys)
	}
	b.ReportMetric(float64(db.Stats().Frames)/float64(b.N), "frames/op")
}

func BenchmarkActionAsBatch(b *testing.B) {
	var batch client.Batch
	runActionBenchmark(b, func(ctx context.Context, db *client.Client, keys []client.Key) {
		batch.Reset()
		for _, key := range keys {
			batch.Get(key)
		}
		results, err := db.Do(ctx, &batch)
		requireNoError(b, err)
		requireNoError(b, results[0].Err)
	})
}

func BenchmarkActionAsGoroutines(b *testing.B) {
	runActionBenchmark(b, func(ctx context.Context, db *client.Client, keys []client.Key) {
		runConcurrently(len(keys), func(index int) {
			_, err := db.Get(ctx, keys[index])
			exitOnError(err)
		})
	})
}

// BenchmarkConcurrentFrames times one frame of one call, which is the worst case for the client's shared mutexes.
func BenchmarkConcurrentFrames(b *testing.B) {
	const stageCount, goroutinesPerCPU = 12, 64
	db, key := dialNullGateway(b), newKey(0)
	b.SetParallelism(goroutinesPerCPU)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		var batch client.Batch
		batch.Get(key)
		for iterations.Next() {
			ctx := client.WithAction(context.Background())
			for stageIndex := 0; stageIndex == 0 || stageIndex < stageCount && iterations.Next(); stageIndex++ {
				results, err := db.Do(ctx, &batch)
				exitOnError(err)
				exitOnError(results[0].Err)
			}
		}
	})
}

package clienttest_test

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/client/clienttest"
)

var counterKey = client.Key{Partition: "user:42", Sort: "turns"}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("err=%v, expected %v", err, expected)
	}
}

func requireEqual[T comparable](t *testing.T, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("got %v, expected %v", actual, expected)
	}
}

func requireText(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("%q does not contain %q", text, expected)
	}
}

func requireValue(t *testing.T, kv *client.Client, key client.Key, expected string) {
	t.Helper()
	item, err := kv.Get(t.Context(), key)
	requireError(t, err, nil)
	requireEqual(t, string(item.Value), expected)
}

func requireAbsent(t *testing.T, kv *client.Client, key client.Key) {
	t.Helper()
	_, err := kv.Get(t.Context(), key)
	requireError(t, err, client.ErrNotFound)
}

func TestClustersAreIndependentAndHaveRealSemantics(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			kv := clienttest.New(t)
			version, err := kv.Put(t.Context(), counterKey, []byte("text"), client.IfAbsent())
			requireError(t, err, nil)
			_, err = kv.Put(t.Context(), counterKey, nil, client.IfVersion(version+1))
			requireError(t, err, client.ErrConditionFailed)
			_, _, err = kv.Increment(t.Context(), counterKey, 1)
			requireError(t, err, client.ErrNotAnInteger)
			_, err = kv.WithNamespace("other").Get(t.Context(), counterKey)
			requireError(t, err, client.ErrNamespaceNotFound)
		})
	}
}

func TestLargestValuesBeyondTheCaches(t *testing.T) {
	kv := clienttest.New(t)
	const valueCount = 6
	for index := range valueCount {
		_, err := kv.Put(t.Context(), client.Key{Partition: "files", Sort: fmt.Sprint(index)}, bytes.Repeat([]byte{byte(index)}, 4<<20))
		requireError(t, err, nil)
	}
	readCount := 0
	for item, err := range kv.Scan(t.Context(), "files", client.ScanOptions{}) {
		requireError(t, err, nil)
		requireEqual(t, bytes.Count(item.Value, []byte{byte(readCount)}), 4<<20)
		readCount++
	}
	requireEqual(t, readCount, valueCount)
}

// Virtual time passes only in waits, so this finds a start that depends on a timer.
func TestStartWaitsForNoLongTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		kv := clienttest.New(t)
		_, err := kv.Put(t.Context(), counterKey, nil)
		requireError(t, err, nil)
		if elapsed := time.Since(startedAt); elapsed > 50*time.Millisecond {
			t.Fatalf("the start took %s of virtual time, expected at most 50ms", elapsed)
		}
	})
}

func TestAdvanceClockExpiresKeys(t *testing.T) {
	for _, ttl := range []time.Duration{time.Minute, 30 * time.Hour, 400 * 24 * time.Hour} {
		t.Run(ttl.String(), func(t *testing.T) {
			cluster := clienttest.NewCluster(t)
			cluster.ApplyConfig("namespaces: [{name: default, cached_prefixes: [flags]}]")
			kv := cluster.NewClient()
			requireError(t, cluster.NewClient().Close(), nil)
			for _, key := range []client.Key{counterKey, {Partition: "flags"}, counterKey} {
				_, err := kv.Put(t.Context(), key, []byte("1"), client.WithTTL(ttl))
				requireError(t, err, nil)
				cluster.AdvanceClock(ttl / 2)
				requireValue(t, kv, key, "1")
				requireValue(t, kv, key, "1")
				cluster.AdvanceClock(ttl / 2)
				requireAbsent(t, kv, key)
			}
			_, err := cluster.NewClient().Put(t.Context(), counterKey, nil, client.IfAbsent())
			requireError(t, err, nil)
		})
	}
}

func TestAdvanceClockExpiresRequestIDs(t *testing.T) {
	cluster := clienttest.NewCluster(t)
	kv := cluster.NewClient()
	requestID := client.WithRequestID(kv.NewRequestID(counterKey.Partition))
	_, _, err := kv.Increment(t.Context(), counterKey, 1, requestID)
	requireError(t, err, nil)
	cluster.InjectFaults(func(clienttest.Call) clienttest.Fault { return clienttest.Unavailable })
	cluster.AdvanceClock(48 * time.Hour)
	cluster.InjectFaults(nil)
	_, _, err = kv.Increment(t.Context(), counterKey, 1, requestID)
	requireError(t, err, client.ErrRequestIDExpired)
	requireValue(t, kv, counterKey, "1")
	requireEqual(t, time.Until(cluster.GetTime()).Round(time.Hour), 48*time.Hour)
}

func TestEachFaultReachesTheCallerOnce(t *testing.T) {
	for _, test := range []struct {
		fault       clienttest.Fault
		expectedErr error
		isApplied   bool
	}{
		{clienttest.Overloaded, client.ErrOverloaded, false},
		{clienttest.Unavailable, client.ErrUnavailable, false},
		{clienttest.LostRequest, client.ErrOutcomeUnknown, false},
		{clienttest.LostResponse, client.ErrOutcomeUnknown, true},
	} {
		t.Run(fmt.Sprint(test.fault), func(t *testing.T) {
			cluster := clienttest.NewCluster(t)
			kv := cluster.NewClient()
			// Repeated faults must not make the client refuse or repeat a later call by itself.
			for round := range 50 {
				ctx, key := client.WithAction(t.Context()), client.Key{Partition: "user:42", Sort: fmt.Sprint(round)}
				cluster.FailNextWrite(test.fault)
				_, _, err := kv.Increment(ctx, key, 1)
				requireError(t, err, test.expectedErr)
				failure, _ := errors.AsType[*client.Error](err)
				outcome, err := kv.Lookup(t.Context(), failure.RequestID, key.Partition)
				requireError(t, err, nil)
				requireEqual(t, outcome.Applied, test.isApplied)
				value, _, err := kv.Increment(client.WithAction(t.Context()), key, 1, client.WithRequestID(failure.RequestID))
				requireError(t, err, nil)
				requireEqual(t, value, 1)
			}
		})
	}
}

func TestFaultsSelectCallsOfABatch(t *testing.T) {
	cluster := clienttest.NewCluster(t)
	kv := cluster.NewClient()
	faults := map[string]clienttest.Fault{"a": clienttest.Overloaded, "c": clienttest.LostResponse, "e": clienttest.LostRequest}
	var calls []clienttest.Call
	cluster.InjectFaults(func(call clienttest.Call) clienttest.Fault {
		calls = append(calls, call)
		return faults[call.Key.Partition]
	})
	var batch client.Batch
	for _, partition := range []string{"a", "b", "c", "d"} {
		batch.Put(client.Key{Partition: partition, Sort: "name"}, []byte(partition))
	}
	batch.Get(client.Key{Partition: "e"})
	results, _ := kv.Do(t.Context(), &batch)
	cluster.InjectFaults(nil)

	requireEqual(t, len(calls), 5)
	requireEqual(t, calls[1], clienttest.Call{Namespace: "default", Key: client.Key{Partition: "b", Sort: "name"}, IsWrite: true})
	requireError(t, results[0].Err, client.ErrOverloaded)
	requireError(t, results[1].Err, nil)
	requireError(t, results[2].Err, client.ErrOutcomeUnknown)
	requireError(t, results[3].Err, nil)
	requireText(t, fmt.Sprint(results[4].Err), "deadline_exceeded")
	requireAbsent(t, kv, client.Key{Partition: "a", Sort: "name"})
	for _, partition := range []string{"b", "c", "d"} {
		requireValue(t, kv, client.Key{Partition: partition, Sort: "name"}, partition)
	}
}

func TestBlockedCallIsSelectedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := clienttest.NewCluster(t)
		kv := cluster.NewClient()
		var writeCount atomic.Int32
		cluster.InjectFaults(func(call clienttest.Call) clienttest.Fault {
			if call.IsWrite {
				writeCount.Add(1)
				time.Sleep(2 * time.Second)
				_, err := kv.Get(t.Context(), counterKey)
				if !errors.Is(err, client.ErrNotFound) {
					t.Errorf("the get before the write has err=%v, expected ErrNotFound", err)
				}
			}
			return clienttest.NoFault
		})
		_, err := kv.Put(t.Context(), counterKey, nil)
		requireError(t, err, nil)
		requireEqual(t, writeCount.Load(), 1)
	})
}

func TestConfiguredNamespaceWithFeed(t *testing.T) {
	cluster := clienttest.NewCluster(t)
	cluster.ApplyConfig(`namespaces: [default, {name: chat, shard_key: {separator: ":", field: 2}}]`)
	cluster.EnableFeed("chat")
	kv := cluster.NewClient().WithNamespace("chat")
	cursor, err := kv.GetChangeCursor(t.Context(), "")
	requireError(t, err, nil)
	_, err = kv.Put(t.Context(), counterKey, []byte("1"))
	requireError(t, err, nil)
	cluster.AdvanceClock(time.Minute)
	page, err := kv.ReadChanges(t.Context(), cursor)
	requireError(t, err, nil)
	requireEqual(t, len(page.Changes), 1)
	requireEqual(t, page.Changes[0].Partition, counterKey.Partition)
}

// fatalRecorder turns Fatalf into a message.
type fatalRecorder struct {
	testing.TB
	message string
}

func (r *fatalRecorder) Fatalf(format string, arguments ...any) {
	r.message = fmt.Sprintf(format, arguments...)
	runtime.Goexit()
}

func TestInvalidArgumentsEndTheTest(t *testing.T) {
	recorder := &fatalRecorder{TB: t}
	cluster := clienttest.NewCluster(recorder)
	for expected, step := range map[string]func(){
		"duration=-1s is negative": func() { cluster.AdvanceClock(-time.Second) },
		`namespace="missing"`:      func() { cluster.EnableFeed("missing") },
		"namespases":               func() { cluster.ApplyConfig("namespases: [default]") },
	} {
		done := make(chan struct{})
		go func() {
			defer close(done)
			step()
		}()
		<-done
		requireText(t, recorder.message, expected)
	}
}

func TestClientDoesNotImportTheServers(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "..").Output()
	requireError(t, err, nil)
	requireText(t, string(output), "kvgate/internal/wire")
	requireEqual(t, regexp.MustCompile(`(?m).*(pebble|etcd|clienttest|^testing$|kvgate/internal/(kv|node|storage|gateway|testing)).*`).FindString(string(output)), "")
}

func BenchmarkNew(b *testing.B) {
	for b.Loop() {
		_, err := clienttest.New(b).Put(b.Context(), counterKey, nil)
		requireError(b, err, nil)
	}
}

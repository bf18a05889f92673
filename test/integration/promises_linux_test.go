package integration

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

var (
	promiseRoundCount = flag.Int("promises.rounds", 1, "how often TestPromisesOverHTTP injects each fault; every second round adds a demotion")
	promiseSeed       = flag.Uint64("promises.seed", 1, "seed of the operations, the order of the faults and their victims")
)

const (
	promiseClientCount = 8
	// demotionDuration is the documented 10 s until a dead voter is demoted, and time for the change to commit.
	demotionDuration = 14 * time.Second
	// maxRecheckCount bounds the lookups and retries of each kind of write after the last fault.
	maxRecheckCount = 300
)

// promiseRun injects faults into the cluster whose clients it records.
type promiseRun struct {
	*promiseRecord
	random *rand.Rand
}

// TestPromisesOverHTTP checks docs/guarantees.md from outside. Its client, fault injection and checker
// deliberately share no code with kvgate or kvbench.
func TestPromisesOverHTTP(t *testing.T) {
	if testing.Short() {
		t.Skip("its overload needs the test process at full speed, and no product code runs in that process")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(*promiseRoundCount)*testTimeout)
	defer cancel()
	record := newPromiseRecord(startDev(ctx, t, t.TempDir(), "--gateways", "3", "--shards", "6"))
	run := promiseRun{record, rand.New(rand.NewPCG(*promiseSeed, 0))}
	run.waitForFullReplication()
	func() {
		operations := append(slices.Repeat([]func(*rand.Rand){run.runRandomOperation}, promiseClientCount), run.checkExpiry, run.checkExpiry)
		defer run.startClients(operations)()
		for round := range *promiseRoundCount {
			run.injectEachFault(round)
		}
	}()
	run.checkRecord("write status 429", "write status 503", "write status 504", "fenced writes", "scan continuations", "expiries")
}

// startClients repeats each operation in its own goroutine until stop is called or the test fails.
func (r promiseRun) startClients(operations []func(*rand.Rand)) (stop func()) {
	var isStopped atomic.Bool
	var clients sync.WaitGroup
	for _, operation := range operations {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		clients.Go(func() {
			for !isStopped.Load() && !r.t.Failed() {
				operation(random)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		clients.Wait()
	}
}

func (r promiseRun) injectEachFault(round int) {
	faults := map[string]func(victim *devNode){
		"kill":                   func(victim *devNode) { r.restartStorage(victim, syscall.SIGKILL) },
		"terminate":              func(victim *devNode) { r.restartStorage(victim, syscall.SIGTERM) },
		"pause":                  r.pauseStorage,
		"older copy":             r.restoreOlderCopy,
		"older copy of majority": r.restoreOlderCopyOfMajority,
		"empty disk":             r.eraseDisk,
		"gateways":               r.interruptGateways,
		"kill all":               r.killAllNodes,
		"overload":               r.overloadGateways,
	}
	if round%2 == 1 {
		faults["demotion"] = r.outlastDemotion
	}
	names := slices.Sorted(maps.Keys(faults))
	for _, index := range r.random.Perm(len(names)) {
		if r.t.Failed() {
			return
		}
		victim := r.storage[r.random.IntN(len(r.storage))]
		r.t.Logf("%s: %s, victim %s", r.readClock().Round(time.Millisecond), names[index], victim.Name)
		faults[names[index]](victim)
		// Only the status gates the next fault, which starts at once.
		r.waitForFullReplication()
		r.addCount("faults", 1)
	}
}

// waitForService returns once every shared partition has acknowledged a write and the clients have progressed.
func (r promiseRun) waitForService() {
	expectedEventCount := r.addCount("events", 0) + 200
	for index := range partitionCount {
		waitUntil(r.ctx, r.t, fmt.Sprintf("partition %d acknowledges a write", index), func() bool {
			write := newWrite(r.random, http.MethodPost, "shared-"+strconv.Itoa(index), "/"+counterKey+"?increment=1")
			r.executeWrite(r.random, write, counterKey)
			return write.response.status == http.StatusOK
		})
	}
	waitUntil(r.ctx, r.t, "the clients progress", func() bool { return r.addCount("events", 0) >= expectedEventCount || r.t.Failed() })
}

// requireUnderReplicated asks every node but the one that is down.
func (r promiseRun) requireUnderReplicated(downNode *devNode) {
	isFull := make([]bool, len(r.listNodes()))
	var requests sync.WaitGroup
	for index, node := range r.listNodes() {
		requests.Go(func() { isFull[index] = node != downNode && r.reportsFullReplication(node) })
	}
	requests.Wait()
	if index := slices.Index(isFull, true); index >= 0 {
		r.t.Errorf("%s reports under_replicated_shard_count=0 while %s is down", r.listNodes()[index].Name, downNode.Name)
	}
}

func (r promiseRun) stopStorage(victim *devNode, signal syscall.Signal) {
	if r.hasSpareNode() {
		r.waitUntilVoter(victim)
	}
	r.stopNodes(signal, victim)
	r.requireUnderReplicated(victim)
	r.waitForService()
}

func (r promiseRun) restartStorage(victim *devNode, signal syscall.Signal) {
	r.stopStorage(victim, signal)
	r.startNodes(victim)
}

func (r promiseRun) pauseStorage(victim *devNode) {
	if r.hasSpareNode() {
		r.waitUntilVoter(victim)
	}
	r.pauseNode(victim)
	defer r.resumeNode(victim)
	r.requireUnderReplicated(victim)
	r.waitForService()
}

// copyDisk returns a function that replaces the victim's data directory with its current content.
func (r promiseRun) copyDisk(victim *devNode) (restore func()) {
	copyPath := filepath.Join(r.t.TempDir(), "copy")
	r.pauseNode(victim)
	defer r.resumeNode(victim)
	requireNoError(r.t, os.CopyFS(copyPath, os.DirFS(victim.DataDir)))
	return func() {
		requireNoError(r.t, os.RemoveAll(victim.DataDir))
		requireNoError(r.t, os.Rename(copyPath, victim.DataDir))
	}
}

func (r promiseRun) restoreOlderCopy(victim *devNode) {
	restore := r.copyDisk(victim)
	r.waitForService()
	r.stopNodes(syscall.SIGKILL, victim)
	restore()
	r.startNodes(victim)
}

// restoreOlderCopyOfMajority leaves the only copy of acknowledged writes on a paused node. The two
// running nodes are a majority without those writes, and must not serve.
func (r promiseRun) restoreOlderCopyOfMajority(victim *devNode) {
	index := slices.Index(r.storage, victim)
	laggingNode, currentNode := r.storage[(index+1)%len(r.storage)], r.storage[(index+2)%len(r.storage)]
	restore := r.copyDisk(victim)
	r.stopStorage(laggingNode, syscall.SIGKILL)
	r.pauseNode(currentNode)
	defer r.resumeNode(currentNode)
	r.stopNodes(syscall.SIGKILL, victim)
	restore()
	r.startNodes(victim, laggingNode)
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		r.requireUnderReplicated(currentNode)
	}
}

// eraseDisk then restores a copy from before the erasure, whose identity the cluster has retired.
func (r promiseRun) eraseDisk(victim *devNode) {
	restore := r.copyDisk(victim)
	r.stopStorage(victim, syscall.SIGKILL)
	requireNoError(r.t, os.RemoveAll(victim.DataDir))
	r.startNodes(victim)
	r.waitForFullReplication()
	r.stopStorage(victim, syscall.SIGKILL)
	restore()
	r.startNodes(victim)
}

// outlastDemotion restarts a survivor on an older copy after the dead victim has been demoted.
func (r promiseRun) outlastDemotion(victim *devNode) {
	survivor := r.storage[(slices.Index(r.storage, victim)+1)%len(r.storage)]
	restore := r.copyDisk(survivor)
	r.stopStorage(victim, syscall.SIGKILL)
	time.Sleep(demotionDuration)
	r.stopNodes(syscall.SIGKILL, survivor)
	restore()
	r.startNodes(survivor)
	r.waitForService()
	r.requireUnderReplicated(victim)
	r.startNodes(victim)
}

func (r promiseRun) interruptGateways(*devNode) {
	order := r.random.Perm(len(r.gateways))
	r.pauseNode(r.gateways[order[0]])
	time.Sleep(400 * time.Millisecond)
	r.resumeNode(r.gateways[order[0]])
	for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		gateway := r.gateways[order[1+index]]
		r.stopNodes(signal, gateway)
		r.waitForService()
		r.startNodes(gateway)
		waitUntil(r.ctx, r.t, gateway.Name+" is ready", func() bool { return r.isReady(gateway) })
	}
}

// killAllNodes also returns the victim to an older copy.
func (r promiseRun) killAllNodes(victim *devNode) {
	restore := r.copyDisk(victim)
	r.waitForService()
	r.stopNodes(syscall.SIGKILL, r.listNodes()...)
	restore()
	r.startNodes(r.gateways...)
	write := newWrite(r.random, http.MethodPut, "append-unavailable", "/k")
	waitUntil(r.ctx, r.t, "a gateway without storage nodes returns 503", func() bool {
		response := r.send(withRandomTimeout(r.random, write.request))
		r.acceptResponse(write, response)
		return response.status == http.StatusServiceUnavailable
	})
	r.addWrite(write)
	r.startNodes(r.storage...)
	r.waitForService()
	for _, gateway := range r.gateways {
		waitUntil(r.ctx, r.t, gateway.Name+" is ready", func() bool { return r.isReady(gateway) })
	}
}

// overloadGateways adds clients with large puts and large batches every second, until both kinds have
// been refused with 429. No limit is configured.
func (r promiseRun) overloadGateways(*devNode) {
	const refusalCount = 20
	names := []string{"write status 429", "batches with 429"}
	expectedCounts := []int{r.addCount(names[0], 0) + refusalCount, r.addCount(names[1], 0) + refusalCount}
	value := strings.Repeat("v", 1<<20)
	putLargeValue := func(random *rand.Rand) {
		sortKey := strconv.Itoa(random.IntN(64))
		write := newWrite(random, http.MethodPut, "large-"+sortKey, "/"+sortKey)
		write.request.body = value[:len(value)-random.IntN(1<<16)]
		r.executeWrite(random, write, sortKey)
	}
	var stopFunctions []func()
	defer func() {
		var stops sync.WaitGroup
		for _, stop := range stopFunctions {
			stops.Go(stop)
		}
		stops.Wait()
	}()
	startedAt := time.Now()
	waitUntil(r.ctx, r.t, "the gateways refuse requests", func() bool {
		if time.Since(startedAt) >= time.Duration(len(stopFunctions))*time.Second {
			stopFunctions = append(stopFunctions, r.startClients(slices.Repeat([]func(*rand.Rand){putLargeValue, r.putBatch}, 48)))
		}
		return r.addCount(names[0], 0) >= expectedCounts[0] && r.addCount(names[1], 0) >= expectedCounts[1] || r.t.Failed()
	})
}

// putBatch writes new keys. It repeats the batch while the outcome of any operation is unknown.
func (r promiseRun) putBatch(random *rand.Rand) {
	const operationCount = 200
	prefix, start := strconv.FormatUint(random.Uint64(), 36), r.readClock()
	operations := make([]string, operationCount)
	for index := range operations {
		operations[index] = fmt.Sprintf(`{"op":"put","partition_key":"append-batch-%d","sort_key":"%s-%d","request_id":"%[2]s-%[3]d","value":"dg=="}`,
			index%partitionCount, prefix, index)
	}
	request := httpRequest{method: http.MethodPost, path: "/v1/batch?timeout=1s", body: `{"namespace":"default","operations":[` + strings.Join(operations, ",") + "]}"}
	versions, undecided := map[int]uint64{}, map[int]bool{}
	for isFirst := true; (isFirst || len(undecided) > 0) && r.ctx.Err() == nil; isFirst = false {
		response := r.send(request)
		results := response.parseJSON().Results
		if response.status != http.StatusOK {
			results = slices.Repeat([]jsonBody{{Status: response.status}}, operationCount)
		}
		for index, result := range results {
			switch {
			case result.Status == http.StatusOK && (versions[index] == 0 || versions[index] == result.Version):
				versions[index] = result.Version
				delete(undecided, index)
			case isUnknown(result.Status) && versions[index] == 0:
				undecided[index] = true
			case !isUnknown(result.Status) && !isRefusal(result.Status):
				r.t.Errorf("batch %s: operation %d had version=%d, then status=%d version=%d", prefix, index, versions[index], result.Status, result.Version)
				return
			}
		}
		if slices.ContainsFunc(results, func(result jsonBody) bool { return result.Status == http.StatusTooManyRequests }) {
			r.addCount("batches with 429", 1)
		}
	}
	for index, version := range versions {
		r.addEvent(fmt.Sprintf("append-batch-%d", index%partitionCount), fmt.Sprintf("%s-%d", prefix, index),
			keyEvent{method: http.MethodPut, start: start, end: r.readClock(), status: http.StatusOK, value: "v", version: version})
	}
}

// checkRecord repeats a sample of the writes, reads every partition and checks every key's history.
// The run must have had each of requiredCounts.
func (r promiseRun) checkRecord(requiredCounts ...string) {
	recheckCounts := map[int]int{}
	for _, index := range r.random.Perm(len(r.writes)) {
		if write := r.writes[index]; !r.t.Failed() && recheckCounts[write.response.status] < maxRecheckCount {
			recheckCounts[write.response.status]++
			r.recheckWrite(write)
		}
	}
	for _, rechecks := range r.rechecks {
		for _, index := range r.random.Perm(len(rechecks))[:min(len(rechecks), maxRecheckCount)] {
			rechecks[index]()
		}
	}
	partitions := map[string]bool{}
	for _, write := range r.writes {
		partitions[write.partition] = !strings.Contains(write.request.path, "/"+ttlKeyPrefix)
	}
	for partition := range r.events {
		// These have keys without events, and their clients recheck them.
		partitions[partition] = !strings.HasPrefix(partition, cachedPartitionPrefix) && !isRedisPartition(partition)
	}
	for index := range partitionCount {
		partitions[fmt.Sprintf("append-batch-%d", index)] = true
	}
	violationCount := 0
	for _, partition := range slices.Sorted(maps.Keys(partitions)) {
		if partitions[partition] {
			r.scanPartition(partition, 500, false, slices.Collect(maps.Keys(r.events[partition])))
		}
		for sortKey, events := range r.events[partition] {
			if err := checkLinearizable(events); err != nil {
				if r.t.Errorf("key %s/%s: %v", partition, sortKey, err); violationCount == 3 {
					return
				}
				violationCount++
			}
		}
	}
	r.t.Logf("writes=%d, rechecked by status=%v, counts=%v", len(r.writes), recheckCounts, r.counts)
	for _, name := range requiredCounts {
		if r.counts[name] == 0 && !r.t.Failed() {
			r.t.Errorf("the run had no %s, so it did not check that promise", name)
		}
	}
}

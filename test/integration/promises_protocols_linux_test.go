package integration

import (
	"context"
	"encoding/json"
	"flag"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

var (
	promiseSecure     = flag.Bool("promises.secure", true, "run TestPromisesOverSDKAndRedis with TLS and tokens")
	promiseFaultCount = flag.Int("promises.faults", 4, "faults in TestPromisesOverSDKAndRedis; every 10 include each kind and take 1.5 GiB of disk space")
)

// maxSplitShardCount keeps the drains of a long run short.
const maxSplitShardCount = 100

// TestPromisesOverSDKAndRedis checks the SDK, the Redis protocol and HTTP together, with the checker of
// TestPromisesOverHTTP. Splits, drains and backups run throughout.
func TestPromisesOverSDKAndRedis(t *testing.T) {
	if testing.Short() {
		t.Skip("its large values need the test process at full speed")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+*promiseFaultCount/10)*testTimeout)
	defer cancel()
	cluster := startDev(ctx, t, t.TempDir(), "--storage", "4", "--gateways", "3", "--sidecars", "2", "--shards", "3",
		"--secure="+strconv.FormatBool(*promiseSecure))
	run := promiseRun{newPromiseRecord(cluster), rand.New(rand.NewPCG(*promiseSeed, 1))}
	sdk, redis := newSDKWorkload(run.promiseRecord), newRedisWorkload(run.promiseRecord)
	backups := &backupWorkload{promiseRecord: run.promiseRecord, directory: t.TempDir()}
	func() {
		defer run.startClients(slices.Concat(
			slices.Repeat([]func(*rand.Rand){sdk.runRandomOperation}, 4),
			slices.Repeat([]func(*rand.Rand){run.runRandomOperation, sdk.accessLargeValue, redis.accessCounter, redis.checkPipelines, redis.runRandomTransaction}, 2),
			[]func(*rand.Rand){sdk.checkExpiry, redis.advanceAlternatingKeys, redis.checkAlternatingKeys, run.splitRandomShard, run.advanceDrain, backups.takeBackup}))()
		for run.addCount("faults", 0) < *promiseFaultCount && !t.Failed() {
			run.injectFaultsDuringReconfiguration(sdk)
		}
		waitUntil(ctx, t, "a split and two drains have completed", func() bool {
			return run.addCount("splits", 0) > 0 && run.addCount("drains", 0) >= 2 || t.Failed()
		})
	}()
	backups.checkBackups()
	run.checkRecord("expiries", "SDK repeatable writes", "SDK refused writes", "SDK unknown outcomes",
		"SDK batches of gets", "SDK snapshots", "SDK large values", "Redis increments", "Redis pipelines", "Redis atomic reads",
		"Redis transactions", "Redis transactions with automatic IDs", "Redis read transactions", "Redis aborted transactions",
		"backups", "backed up writes")
}

func (r promiseRun) injectFaultsDuringReconfiguration(sdk *sdkWorkload) {
	faults := map[string]func(victim *devNode){
		"kill":           func(victim *devNode) { r.restartStorage(victim, syscall.SIGKILL) },
		"terminate":      func(victim *devNode) { r.restartStorage(victim, syscall.SIGTERM) },
		"pause":          r.pauseStorage,
		"pause majority": func(*devNode) { r.pauseMajority(sdk) },
		"older copy":     r.restoreOlderCopy,
		"empty disk":     r.eraseDisk,
		"gateways":       r.interruptGateways,
		"sidecars":       r.interruptSidecars,
		"kill all":       r.killAllNodes,
		"kill source or target of the move": func(*devNode) {
			victim := r.storage[3*r.random.IntN(2)]
			r.stopNodes(syscall.SIGKILL, victim)
			r.waitForService()
			r.startNodes(victim)
		},
	}
	names := slices.Sorted(maps.Keys(faults))
	for _, index := range r.random.Perm(len(names)) {
		if r.t.Failed() || r.addCount("faults", 0) == *promiseFaultCount {
			return
		}
		// Nodes 1 and 2 are alone in their zones, so no drain takes their replicas.
		victim := r.storage[1+r.random.IntN(2)]
		r.t.Logf("%s: %s, victim %s", r.readClock().Round(time.Millisecond), names[index], victim.Name)
		r.addCount("started faults", 1)
		faults[names[index]](victim)
		r.waitForFullReplication()
		r.addCount("faults", 1)
	}
}

// splitRandomShard ignores a failed command, since a fault may interrupt it before or after the split.
func (r promiseRun) splitRandomShard(random *rand.Rand) {
	time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
	if shards := r.listShards(); len(shards) > 0 && len(shards) < maxSplitShardCount {
		if _, err := r.runCommand("shard", "split", strconv.Itoa(shards[random.IntN(len(shards))].ID), "--timeout", "2s"); err == nil {
			r.addCount("splits", 1)
		}
	}
}

// advanceDrain drains nodes 0 and 3 in turn. They share a zone, so each drain moves its replicas to the other.
func (r promiseRun) advanceDrain(*rand.Rand) {
	source := r.storage[3*(r.addCount("drains", 0)%2)]
	if _, err := r.runCommand("node", "drain", source.Name, "--wait", "500ms"); err != nil {
		time.Sleep(50 * time.Millisecond)
		return
	}
	for r.isRunning() {
		if _, err := r.runCommand("node", "undrain", source.Name); err == nil {
			r.addCount("drains", 1)
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// pauseMajority outlasts the sidecar's timeout of 2 s, so that Redis writes have unknown outcomes. By then
// every SDK client may be repeating an earlier call, so it starts new calls until a write has been refused.
func (r promiseRun) pauseMajority(sdk *sdkWorkload) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range r.storage[1:3] {
		r.pauseNode(node)
		defer r.resumeNode(node)
	}
	time.Sleep(2500 * time.Millisecond)
	initialCount := r.addCount("SDK refused writes", 0)
	waitUntil(r.ctx, r.t, "an SDK write is refused", func() bool {
		random := rand.New(rand.NewPCG(*promiseSeed, uint64(r.addCount("SDK calls without a quorum", 1))))
		calls.Go(func() { sdk.runRandomOperation(random) })
		return r.addCount("SDK refused writes", 0) > initialCount || r.t.Failed()
	})
}

func (r promiseRun) interruptSidecars(*devNode) {
	order := r.random.Perm(len(r.sidecars))
	for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		sidecar := r.sidecars[order[index]]
		r.pauseNode(sidecar)
		time.Sleep(200 * time.Millisecond)
		r.resumeNode(sidecar)
		r.stopNodes(signal, sidecar)
		r.startNodes(sidecar)
		waitUntil(r.ctx, r.t, sidecar.Name+" is ready", func() bool { return r.isReady(sidecar) })
	}
}

type listedShard struct {
	ID     int      `json:"shard_id"`
	Voters []string `json:"voters"`
}

// listShards returns nil if the cluster does not answer.
func (c *devCluster) listShards() []listedShard {
	var listing struct{ Shards []listedShard }
	if output, err := c.runCommand("shard", "list", "--output", "json", "--timeout", "1s"); err != nil || json.Unmarshal(output, &listing) != nil {
		return nil
	}
	return listing.Shards
}

// waitUntilVoter covers a node that returned empty, whose shards may have been repaired on the spare node first.
func (c *devCluster) waitUntilVoter(node *devNode) {
	waitUntil(c.ctx, c.t, node.Name+" is a voter", func() bool {
		return slices.ContainsFunc(c.listShards(), func(shard listedShard) bool { return slices.Contains(shard.Voters, node.Name) })
	})
}

func (c *devCluster) newCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(c.ctx, binaryPath, append(arguments, "--cluster", filepath.Join(c.dataDirectory, "cluster.json"))...)
}

func (c *devCluster) runCommand(arguments ...string) ([]byte, error) {
	return c.newCommand(arguments...).Output()
}

package sim_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/node"
	"github.com/kiwave/kvgate/internal/placement"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

var (
	disasterFirstSeedFlag = flag.Uint64("disaster.first-seed", 1, "the first seed of TestSeededDisasters")
	disasterSeedCountFlag = flag.Uint64("disaster.seeds", 0, "the number of seeds of TestSeededDisasters (default 12, 3 with -short)")
)

// disaster is one seeded loss of nodes beyond the fault assumptions, and the recovery from it.
type disaster struct {
	*scenario
	draws                    *rand.Rand
	lostNames, survivorNames []string
	// absentName is a survivor that stays down until the command asks for it or has succeeded, or "".
	absentName string
	// lastVersions has the highest version that each key has had.
	lastVersions map[client.Key]uint64
}

// TestSeededDisasters loses nodes that stop or keep running, while one survivor lags and another may return on an older
// disk, once or twice. After trust-survivors the writes that every replica had must remain, no version may be reused, and the history
// must be linearizable while the lost nodes return.
func TestSeededDisasters(t *testing.T) {
	seedCount := *disasterSeedCountFlag
	if seedCount == 0 {
		if seedCount = 12; testing.Short() {
			seedCount = 3
		}
	}
	for seed := *disasterFirstSeedFlag; seed < *disasterFirstSeedFlag+seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			draws := rand.New(rand.NewPCG(seed, 0))
			options := sim.Options{Seed: seed, StorageCount: 3 + draws.IntN(4), ShardCount: 1 + draws.IntN(3), GatewayCount: 2}
			runScenario(t, options, func(_ *testing.T, s *scenario) {
				d := &disaster{scenario: s, draws: draws, lastVersions: map[client.Key]uint64{}}
				defer d.logReplicasAfterFailure()
				for remainingCount := draws.IntN(2); remainingCount >= 0; remainingCount-- {
					if d.loseNodes(); !d.recoverShards() {
						return
					}
					d.checkRecovery(remainingCount == 0)
				}
			}, func(_ string, config *node.StorageConfig) {
				// The first three nodes may all be lost, and must still rejoin.
				for index := 3; index < options.StorageCount; index++ {
					config.Seeds = append(config.Seeds, sim.GetAddress(fmt.Sprint("s", index)))
				}
			})
		})
	}
}

func (d *disaster) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(d.draws.Int64N(int64(limit))))
}

func (d *disaster) logReplicasAfterFailure() {
	if !d.t.Failed() {
		return
	}
	for _, name := range d.StorageNames() {
		report, _ := d.GetReport(name) // A node that is down has no replicas to log.
		for _, replica := range report.GetReplicas() {
			d.t.Logf("node=%s node_id=%d replica=%v", name, report.Node.Id, replica)
		}
	}
}

func getDisasterKey(index int) client.Key {
	return client.Key{Partition: fmt.Sprint("disaster-", index)}
}

const disasterKeyCount = 12

// overwriteKeys ignores the puts that fail.
func (d *disaster) overwriteKeys() {
	for index := range disasterKeyCount {
		if version, err := d.kv.Put(d.t.Context(), getDisasterKey(index), nil); err == nil {
			d.lastVersions[getDisasterKey(index)] = version
		}
	}
}

func (d *disaster) loseNodes() {
	d.putValues(20, 100, 0)
	time.Sleep(3 * time.Second)
	names := d.StorageNames()
	d.draws.Shuffle(len(names), func(left, right int) { names[left], names[right] = names[right], names[left] })
	lostCount := 1 + d.draws.IntN(min(len(names)-1, 3))
	d.lostNames, d.survivorNames = names[:lostCount], names[lostCount:]
	laggingName, restoredName := d.survivorNames[0], d.survivorNames[len(d.survivorNames)-1]
	oldDisk := d.CopyDisk(restoredName)
	if d.draws.IntN(3) == 0 {
		_ = d.SplitShard(1) // It fails beside a move.
	}
	if d.draws.IntN(3) == 0 && len(names) > 3 {
		// An earlier drain can leave too few nodes for this one.
		_ = d.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_DrainNode{DrainNode: names[d.draws.IntN(len(names))]}})
	}
	d.sleepUpTo(500 * time.Millisecond)
	d.Crash(laggingName)
	d.overwriteKeys()
	// The longest outages end after the demotion or the replacement.
	d.sleepUpTo([]time.Duration{time.Second, 15 * time.Second, 45 * time.Second}[d.draws.IntN(3)])
	d.overwriteKeys()
	isRestored := d.draws.IntN(2) == 0
	if !isRestored && lostCount == 1 {
		// Every shard keeps a current voter, so even the last writes must remain.
		for range 10 {
			_ = d.putValue(d.getUnusedKey(), 100) // Only the acknowledged ones count.
		}
	}
	if isRestored || d.draws.IntN(2) == 0 {
		d.CutPower(restoredName)
	}
	switch d.draws.IntN(3) {
	case 0:
		d.Crash(d.lostNames...)
	case 1:
		d.CutPower(d.lostNames...)
	default:
		// The gateways reach both sides.
		d.Partition(d.lostNames, append([]string{sim.OperatorHost}, d.survivorNames...))
	}
	if isRestored {
		d.RestartWithDisk(restoredName, oldDisk)
	}
	if len(d.survivorNames) > 2 && d.draws.IntN(2) == 0 {
		d.absentName = d.survivorNames[1]
		d.Crash(d.absentName)
	}
	for _, name := range d.survivorNames {
		if d.Storage(name) == nil && name != d.absentName {
			d.Restart(name)
		}
	}
	time.Sleep(3 * time.Second)
	d.t.Logf("lost_names=%v, lagging_name=%s, restored_name=%s, is_restored=%t, absent_name=%s", d.lostNames, laggingName, restoredName, isRestored, d.absentName)
}

// recoverShards does what the command asks for, and reports whether every shard has a survivor.
func (d *disaster) recoverShards() bool {
	for attempt := 0; ; attempt++ {
		result, err := adminclient.TrustSurvivors(d.t.Context(), d.Pool, d.StorageAddresses(), d.lostNames)
		d.t.Logf("result=%+v, error=%v", result, err)
		_, isOrphaned := errors.AsType[*placement.NoSurvivorError](err)
		switch {
		case err != nil && result.Generation != 0 || attempt > 2:
			d.t.Fatalf("attempt=%d left result=%+v, error=%v", attempt, result, err)
		case isOrphaned:
			return false
		case d.absentName != "" && (err == nil || strings.Contains(err.Error(), "is down too")):
			// Its replicas may then wait for the lost nodes too.
			d.sleepUpTo(3 * time.Second)
			d.Restart(d.absentName)
			d.absentName = ""
		case err != nil && strings.Contains(err.Error(), "start a node with an empty disk"):
			name := d.lostNames[0]
			d.RestartWithEmptyDisk(name)
			for _, host := range append([]string{sim.OperatorHost}, d.survivorNames...) {
				d.Network.Unblock(host, name)
				d.Network.Unblock(name, host)
			}
			d.Partition([]string{name}, d.lostNames[1:])
		case err != nil:
			d.t.Fatal(err)
		default:
			return true
		}
		time.Sleep(5 * time.Second)
	}
}

// checkRecovery records a history only once, because the workload always uses the same keys.
func (d *disaster) checkRecovery(recordsHistory bool) {
	for index := range disasterKeyCount {
		d.requireVersionAbove(getDisasterKey(index), d.lastVersions[getDisasterKey(index)])
	}
	verify := func() { d.WaitHealthy(recoveryTimeout) }
	if recordsHistory {
		verify = d.startWorkload(100 * time.Millisecond)
	}
	d.putValues(10, 100, 0)
	d.sleepUpTo(3 * time.Second)
	for _, name := range d.lostNames {
		if d.Storage(name) == nil {
			d.Restart(name)
		}
	}
	d.sleepUpTo(3 * time.Second)
	d.Network.Heal()
	time.Sleep(5 * time.Second)
	verify()
	d.verifyValues()
}

package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// seedWatchdogTimeout is real time. It ends a seed whose virtual time is frozen.
	seedWatchdogTimeout = 2 * time.Minute
	// minSeedsForCoverage is the campaign size from which every fault and event must have occurred.
	minSeedsForCoverage = 200
	resultPrefix        = "seed result: "
)

var (
	firstSeedFlag = flag.Uint64("sim.first-seed", 1, "the first seed")
	seedCountFlag = flag.Uint64("sim.seeds", 0, "the number of seeds (default 6, 2 with -short or -race, unlimited with -sim.duration)")
	durationFlag  = flag.Duration("sim.duration", 0, "start no seed after this much real time")
	repeatFlag    = flag.Int("sim.repeat", 1, "the runs of each seed")
	processesFlag = flag.Int("sim.processes", 0, "run each seed in its own process, this many at once; 0 runs them in this process")
	outputFlag    = flag.String("sim.output", os.TempDir(), "the parent of the directories that failures keep")
	shardKeyFlag  = flag.Bool("sim.shard-key", false, "record the history in a namespace with a shard key")
	feedFlag      = flag.Bool("sim.feed", false, "audit the change feed of the history's namespace")
	cacheFlag     = flag.Bool("sim.cache", false, "record the history in a namespace with cached prefixes, and audit the gateways' caches")
	standbyFlag   = flag.Bool("sim.standby", false, "audit a standby cluster and its promotions in place of the history")
	// childOutputFlag is set by the parent process, which owns the directory.
	childOutputFlag = flag.String("sim.child-output", "", "internal: run one seed into this directory")
)

func TestSimulation(t *testing.T) {
	if *childOutputFlag != "" {
		encoded, err := json.Marshal(runSeedWithWatchdog(t, *firstSeedFlag, *childOutputFlag))
		if err != nil {
			t.Fatal(err)
		}
		if !t.Failed() {
			fmt.Printf("%s%s\n", resultPrefix, encoded)
		}
		return
	}
	totals := campaignTotals{counts: map[string]int{}}
	var group errgroup.Group
	group.SetLimit(max(*processesFlag, 1))
	for offset, startedAt := uint64(0), time.Now(); offset < getSeedCount(); offset++ {
		if *durationFlag > 0 && time.Since(startedAt) > *durationFlag {
			break
		}
		for range *repeatFlag {
			group.Go(func() error { return runCampaignSeed(t, *firstSeedFlag+offset, &totals) })
		}
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	totals.checkCoverage(t)
}

func getSeedCount() uint64 {
	switch {
	case *seedCountFlag > 0:
		return *seedCountFlag
	case *durationFlag > 0:
		return 1 << 62
	case testing.Short() || isRaceDetectorEnabled():
		return 2
	}
	return 6
}

// isRaceDetectorEnabled matters because the detector makes a seed ten times slower.
func isRaceDetectorEnabled() bool {
	info, _ := debug.ReadBuildInfo()
	return info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// runCampaignSeed returns an error only if it cannot manage the seed's directory.
func runCampaignSeed(t *testing.T, seed uint64, totals *campaignTotals) error {
	outputDirectory, err := os.MkdirTemp(*outputFlag, fmt.Sprintf("kvgate-sim-%d-", seed))
	if err != nil {
		return err
	}
	var result SeedResult
	if *processesFlag > 0 {
		result, err = runSeedInChild(seed, outputDirectory)
	} else if !t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { result = runSeedWithWatchdog(t, seed, outputDirectory) }) {
		err = fmt.Errorf("see the subtest of seed=%d", seed)
	}
	totals.addResult(seed, result, err)
	if err != nil {
		t.Errorf("seed=%d failed: %v\nschedule, logs and history: %s\n"+
			"rerun: make simulate FIRST_SEED=%d SEEDS=1 REPEAT=20 SHARD_KEY=%t FEED=%t CACHE=%t STANDBY=%t",
			seed, err, outputDirectory, seed, *shardKeyFlag, *feedFlag, *cacheFlag, *standbyFlag)
		return nil
	}
	return os.RemoveAll(outputDirectory)
}

func runSeedWithWatchdog(t *testing.T, seed uint64, outputDirectory string) SeedResult {
	watchdog := time.AfterFunc(seedWatchdogTimeout, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed=%d exceeded %v of real time; its logs are in %s", seed, seedWatchdogTimeout, outputDirectory))
	})
	defer watchdog.Stop()
	variant := Variant{HasShardKey: *shardKeyFlag, HasFeed: *feedFlag, HasCache: *cacheFlag, HasStandby: *standbyFlag}
	return RunSeed(t, seed, variant, outputDirectory)
}

// runSeedInChild keeps a panic from ending the campaign. One thread is cheapest; every fourth seed has
// two, for races that need parallelism.
func runSeedInChild(seed uint64, outputDirectory string) (result SeedResult, err error) {
	command := exec.Command(os.Args[0], "-test.run=^TestSimulation$", fmt.Sprint("-sim.first-seed=", seed),
		"-sim.child-output="+outputDirectory, fmt.Sprint("-sim.shard-key=", *shardKeyFlag), fmt.Sprint("-sim.feed=", *feedFlag),
		fmt.Sprint("-sim.cache=", *cacheFlag), fmt.Sprint("-sim.standby=", *standbyFlag))
	command.Env = append(os.Environ(), "GOGC=400", fmt.Sprint("GOMAXPROCS=", 1+seed%4/3))
	output, err := command.CombinedOutput()
	if err != nil {
		if err := os.WriteFile(filepath.Join(outputDirectory, "output.txt"), output, 0o600); err != nil {
			return result, err
		}
		return result, fmt.Errorf("%w: %.500s", err, output)
	}
	_, encoded, _ := strings.Cut(string(output), resultPrefix)
	return result, json.NewDecoder(strings.NewReader(encoded)).Decode(&result)
}

type campaignTotals struct {
	mutex             sync.Mutex
	counts            map[string]int
	recoveryDurations []time.Duration
	slowestSeed       uint64
	slowestRecovery   time.Duration
	failedCount       int
}

func (c *campaignTotals) addResult(seed uint64, result SeedResult, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.failedCount++
		return
	}
	for name, count := range result.Counts {
		c.counts[name] += count
	}
	c.recoveryDurations = append(c.recoveryDurations, result.RecoveryDuration)
	if result.RecoveryDuration >= c.slowestRecovery {
		c.slowestSeed, c.slowestRecovery = seed, result.RecoveryDuration
	}
}

// checkCoverage fails a campaign that passed without exercising the cluster.
func (c *campaignTotals) checkCoverage(t *testing.T) {
	passedCount := len(c.recoveryDurations)
	if passedCount == 0 {
		t.Fatalf("no seed passed, %d failed", c.failedCount)
	}
	slices.Sort(c.recoveryDurations)
	t.Logf("%d runs passed, %d failed; recovery p50=%v p99=%v max=%v (seed=%d)", passedCount, c.failedCount,
		c.recoveryDurations[passedCount/2], c.recoveryDurations[passedCount*99/100], c.slowestRecovery, c.slowestSeed)
	t.Logf("totals: %v", c.counts)
	expectedNames := []string{"elections", "audited_reads", "retried_requests", "lost_increments"}
	if !*standbyFlag {
		expectedNames = listExpectedCounts(passedCount)
	}
	for _, name := range expectedNames {
		if c.counts[name] == 0 {
			t.Errorf("%s=0 in %d runs, expected at least 1", name, passedCount)
		}
	}
}

// listExpectedCounts returns the names of the counts that passedCount runs with a history must raise.
func listExpectedCounts(passedCount int) []string {
	expectedNames := []string{"checked_operations", "elections", "audited_reads", "audited_appends"}
	if passedCount >= minSeedsForCoverage**repeatFlag {
		// About one seed in 300 refreshes a floor.
		expectedNames = excludeNames(slices.AppendSeq(expectedNames, maps.Keys(eventLogTexts)), "floor_refreshes")
		for _, kind := range slices.Concat(faultKinds, slowNodeKinds, failingNodeKinds, listLastingKinds(nil), []faultKind{diskFillKind, unmountedVolumesKind}, splitKinds) {
			expectedNames = append(expectedNames, kind.name)
		}
	} else if passedCount >= 6**repeatFlag {
		expectedNames = append(expectedNames, "snapshots", "demotions")
	}
	if *cacheFlag {
		expectedNames = append(expectedNames, "audited_cache_reads", "cache_reads_hit")
	} else if passedCount >= 6**repeatFlag {
		expectedNames = append(expectedNames, "quorum_reads_from_leader", "quorum_reads_from_follower", "quorum_reads_from_cache")
	}
	return expectedNames
}

func TestSimulationWithCache(t *testing.T) {
	if isRaceDetectorEnabled() {
		t.Skip("the directed tests of the cache run with the race detector")
	}
	counts := RunSeed(t, 2, Variant{HasShardKey: true, HasCache: true}, t.TempDir()).Counts
	if counts["audited_cache_reads"] == 0 || counts["cache_reads_hit"] == 0 || counts["cache_reads_invalidated"] == 0 {
		t.Errorf("counts=%v, expected audited reads, hits and invalidated hits", counts)
	}
}

func TestSeedDeterminesSchedule(t *testing.T) {
	if first, second := drawSchedule(7).String(), drawSchedule(7).String(); first != second {
		t.Fatalf("seed=7 gave two schedules:\n%s\n%s", first, second)
	}
}

func TestSimulationWithFeed(t *testing.T) {
	if testing.Short() {
		t.Skip("TestFeedEqualsHistoryThroughFailoversSplitsAndMoves runs the same audit")
	}
	for index, hasShardKey := range []bool{false, true} {
		t.Run(fmt.Sprint("has_shard_key=", hasShardKey), func(t *testing.T) {
			t.Parallel()
			result := RunSeed(t, uint64(1+index), Variant{HasShardKey: hasShardKey, HasFeed: true}, t.TempDir())
			if count := result.Counts["audited_changes"]; count < 100 {
				t.Errorf("audited_changes=%d, expected at least 100", count)
			}
		})
	}
}

func TestSimulationWithStandby(t *testing.T) {
	if testing.Short() {
		t.Skip("the directed tests of the standby run with the race detector")
	}
	t.Parallel()
	counts := RunSeed(t, 8, Variant{HasShardKey: true, HasCache: true, HasStandby: true}, t.TempDir()).Counts
	if counts["retried_requests"] == 0 || counts["lost_increments"] == 0 || counts["audited_reads"] == 0 {
		t.Errorf("counts=%v, expected retried requests, lost increments and audited reads", counts)
	}
}

package sim

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/testing/history"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// recoveryTimeout bounds the virtual time from the end of the last fault to full replication.
	recoveryTimeout = 30 * time.Second
	// servingTimeout bounds the virtual time in which a healthy cluster acknowledges minWriteCount writes.
	servingTimeout = 10 * time.Second
	minWriteCount  = 20
	settleTimeout  = time.Minute
)

// eventLogTexts has, by event name, the log text that counts as one such event.
var eventLogTexts = map[string]string{
	"elections":       `msg="leadership started"`,
	"snapshots":       `msg="snapshot installed"`,
	"learners_added":  `step="add a learner`,
	"demotions":       `step="demote`,
	"removals":        `msg="replica removed"`,
	"term_restarts":   `msg="follower lost acknowledged entries`,
	"quarantines":     `msg="data quarantined"`,
	"stall_stepdowns": `msg="leader steps down`,
	"floor_refreshes": `msg="floor is unreached`,
	"applied_splits":  `msg="shard split"`,
	"load_splits":     `step="split a busy shard"`,
	"load_swaps":      `to balance load"`,
	"replica_swaps":   `to balance size and writes"`,
	"cut_syncs":       `msg="sync interrupted"`,
}

// SeedResult shows what a seed exercised.
type SeedResult struct {
	// Counts has the operations, the events of eventLogTexts and the injected faults, by name.
	Counts map[string]int
	// RecoveryDuration is the virtual time from the end of the last fault to full replication.
	RecoveryDuration time.Duration
}

// A Variant changes the namespace of a seed's history.
type Variant struct {
	HasShardKey bool
	// HasFeed adds a FeedAudit and a BackupAudit.
	HasFeed bool
	// HasCache adds cached prefixes, which change during the run, and a cacheAudit.
	HasCache bool
	// HasStandby adds a second cluster, and audits the standby in place of the history.
	HasStandby bool
}

// RunSeed runs one simulation in a new bubble, which also fails t if a goroutine leaks. It writes
// schedule.txt and nodes.log to outputDirectory, and the history if t has failed.
func RunSeed(t *testing.T, seed uint64, variant Variant, outputDirectory string) SeedResult {
	drawn := drawSchedule(seed)
	drawn.hasStandby = variant.HasStandby
	if drawn.hasFeed = variant.HasFeed; variant.HasShardKey {
		drawn.options.Namespace = &wire.Namespace{Name: "declared", ShardKey: &wire.ShardKey{Separator: "/", Field: 3}}
	}
	if variant.HasCache {
		drawn.options.Namespace = &wire.Namespace{Name: "declared", ShardKey: drawn.options.Namespace.GetShardKey()}
		drawn.options.Namespace.CachedPrefixes = []string{""}
	}
	return runDrawnSeed(t, drawn, outputDirectory)
}

func runDrawnSeed(t *testing.T, drawn *schedule, outputDirectory string) SeedResult {
	if err := os.WriteFile(filepath.Join(outputDirectory, "schedule.txt"), []byte(drawn.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	logFile, err := os.Create(filepath.Join(outputDirectory, "nodes.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	drawn.options.LogOutput = logFile

	var result SeedResult
	if drawn.hasStandby {
		synctest.Test(t, func(t *testing.T) { result = runStandbySchedule(t, drawn) })
		return result
	}
	var recorded *history.History
	defer func() {
		if t.Failed() && recorded != nil {
			if err := recorded.WriteFile(filepath.Join(outputDirectory, "history.jsonl")); err != nil {
				t.Error(err)
			}
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		recorder := history.NewRecorder(history.Options{
			Seed: drawn.options.Seed, KeyCount: 36, ThinkTime: 40 * time.Millisecond, LargeValueBytes: 8 << 10,
			AccurateClocks: !drawn.hasFault("clock_step"), SharesShardKeys: drawn.options.Namespace.GetShardKey() != nil,
		})
		defer func() { recorded = recorder.History() }()
		result = runSchedule(t, drawn, recorder)
	})
	report := history.Check(recorded)
	for _, violation := range report.Violations {
		t.Errorf("promise=%s is violated: %s", violation.Promise, violation.Description)
	}
	result.Counts["checked_operations"] = int(report.CheckedOperations)
	return result
}

func runSchedule(t *testing.T, drawn *schedule, recorder *history.Recorder) SeedResult {
	cluster := Start(t, drawn.options)
	faults := &injector{Cluster: cluster, recorder: recorder, heldResources: map[string]bool{}, injectedCounts: map[string]int{}}
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	stopClients := func() { cancel(); clients.Wait() }
	defer faults.repairs.Wait()
	defer stopClients()
	var feedAudit *FeedAudit
	var backupAudit *BackupAudit
	if drawn.hasFeed {
		feedAudit = cluster.NewFeedAudit()
		// Only full disks and a clock that passes the retention delete changes.
		feedAudit.AllowsCursorErrors = drawn.hasFault(diskFillKind.name) || drawn.hasFault("clock_step")
		backupAudit = feedAudit.NewBackupAudit()
		backupAudit.HasWrongClocks = drawn.hasFault("clock_step")
		clients.Go(func() { feedAudit.Run(ctx) })
		clients.Go(func() { backupAudit.Run(ctx) })
	}
	for index := range drawn.clientCount {
		faults.clientHosts = append(faults.clientHosts, fmt.Sprintf("c%d", index))
		// Every other client makes one attempt, because a retry would hide a wrong refusal.
		kv := cluster.NewClient(faults.clientHosts[index], func(config *client.Config) { config.MaxAttempts = index % 2 })
		clients.Go(func() { recorder.RunClient(ctx, kv, index) })
	}

	var auditedCount int
	auditor := cluster.NewClient("auditor")
	clients.Go(func() { auditedCount = cluster.auditQuorumReads(ctx, auditor) })
	appendAudit, appendWriter := NewAppendAudit(drawn.options.Seed), cluster.NewClient("appender")
	clients.Go(func() { appendAudit.Run(ctx, appendWriter, auditor) })
	var auditedCacheCount int
	if len(drawn.options.Namespace.GetCachedPrefixes()) > 0 {
		clients.Go(func() { auditedCacheCount = cluster.auditCache(ctx, appendWriter) })
	}

	faults.injectFaults(drawn.faults)
	healedAt := time.Now()
	if err := pollUntil(recoveryTimeout, cluster.CheckHealthy); err != nil {
		cluster.logReplicas()
		t.Fatalf("the cluster did not recover: %v", err)
	}
	result := SeedResult{Counts: faults.injectedCounts, RecoveryDuration: time.Since(healedAt)}
	faults.checkServiceAfterRestarts(drawn)
	faults.requireService()
	faults.injectLastingFault(drawn)
	stopClients()

	settleContext, cancelSettle := context.WithTimeout(t.Context(), settleTimeout)
	defer cancelSettle()
	settler := cluster.NewClient("settler")
	if err := recorder.Settle(settleContext, settler); err != nil {
		t.Errorf("settle the history: %v", err)
	}
	appendCount, err := appendAudit.Verify(settleContext, settler)
	if err != nil {
		t.Errorf("verify the appends: %v", err)
	}
	if feedAudit != nil {
		// A write that was sent before its client stopped may still apply.
		time.Sleep(wire.DefaultTimeout)
		if result.Counts["audited_changes"], err = feedAudit.Verify(settleContext); err != nil {
			t.Errorf("verify the feed: %v", err)
		}
		result.Counts["cursor_errors"] = feedAudit.CountEndedConsumers()
		if result.Counts["audited_restores"], err = backupAudit.Verify(t.Context()); err != nil {
			t.Errorf("verify the continuous backup: %v", err)
		}
	}
	faults.checkResumption(drawn)
	cluster.CompareChecksums()
	faults.requireRunning(cluster.StorageNames())

	result.Counts["acknowledged_writes"] = int(recorder.AcknowledgedWriteCount())
	result.Counts["audited_reads"] = auditedCount
	result.Counts["audited_appends"] = appendCount
	for _, source := range []string{"leader", "follower", "cache"} {
		result.Counts["quorum_reads_from_"+source] = drawn.readCounter.CountReads(source)
	}
	result.Counts["audited_cache_reads"] = auditedCacheCount
	for _, outcome := range []string{"hit", "miss", "invalidated", "unvalidated"} {
		result.Counts["cache_reads_"+outcome] = drawn.readCounter.CountCacheReads(outcome)
	}
	for event, text := range eventLogTexts {
		result.Counts[event] = cluster.CountLogs(text)
	}
	// The cluster repairs both of these by itself, so only the logs show them.
	if count := result.Counts["quarantines"]; count > faults.allowedQuarantineCount {
		t.Errorf("nodes discarded their data %d times after %d corruptions", count, faults.allowedQuarantineCount)
	}
	if count := cluster.CountLogs(`msg="replica checksum`); count > 0 {
		t.Errorf("the controller found %d checksum mismatches", count)
	}
	return result
}

// requireService waits until the clients have had minWriteCount more writes acknowledged.
func (i *injector) requireService() {
	expectedCount := i.recorder.AcknowledgedWriteCount() + minWriteCount
	i.WaitUntil(servingTimeout, func() error {
		if count := i.recorder.AcknowledgedWriteCount(); count < expectedCount {
			return fmt.Errorf("the healthy cluster has acknowledged_write_count=%d, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (c *Cluster) logReplicas() {
	for _, shardID := range c.ListShardIDs() {
		for name, replica := range c.GetReplicas(shardID) {
			c.logger.Info("replica report", "node", name, "report", replica)
		}
	}
}

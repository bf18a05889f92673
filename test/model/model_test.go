package model

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var (
	runsLargeScopes = flag.Bool("large", false, "run the scopes that take minutes and several GiB")
	updatesTraces   = flag.Bool("update", false, "search for each counterexample and rewrite testdata")
	isRaceEnabled   bool
)

type testSize int

const (
	sizeShort testSize = iota
	sizeDefault
	sizeLarge
)

func getTestSize() testSize {
	switch {
	case *runsLargeScopes:
		return sizeLarge
	case testing.Short() || isRaceEnabled:
		return sizeShort
	default:
		return sizeDefault
	}
}

func formatTrace(trace []action) string {
	var text strings.Builder
	for _, step := range trace {
		fmt.Fprintln(&text, step)
	}
	return text.String()
}

func requireNoViolation(t *testing.T, outcome result) {
	t.Helper()
	if outcome.violations != 0 {
		t.Fatalf("violations=%04b (progress, freshRead, durability, singleLeader) after:\n%s", outcome.violations, formatTrace(outcome.trace))
	}
	if outcome.stateCount > 0 {
		t.Logf("state_count=%d", outcome.stateCount)
	}
}

// exhaustiveCases have 3 nodes and 3 voters unless they say otherwise.
var exhaustiveCases = []struct {
	name   string
	size   testSize
	bounds scope
}{
	{"write, restart, rollback", sizeShort, scope{limit: budget{writes: 1, restarts: 1, rollbacks: 1}}},
	{"election, rollback", sizeShort, scope{limit: budget{elections: 1, rollbacks: 1}}},
	{"write, rollback, delay", sizeDefault, scope{delayedCount: 1, limit: budget{writes: 1, rollbacks: 1}}},
	{"election, write, restart", sizeDefault, scope{limit: budget{elections: 1, writes: 1, restarts: 1}}},
	{"election, write, rollback", sizeDefault, scope{limit: budget{elections: 1, writes: 1, rollbacks: 1}}},
	{"write, change, rollback", sizeDefault, scope{limit: budget{writes: 1, changes: 1, rollbacks: 1}}},
	{"2 voters, write, change, rollback", sizeDefault, scope{voterCount: 2, limit: budget{writes: 1, changes: 1, rollbacks: 1}}},
	{"4 nodes, change, restart", sizeLarge, scope{nodeCount: 4, limit: budget{changes: 1, restarts: 1}}},
	{"election, write, restart, rollback", sizeLarge, scope{limit: budget{elections: 1, writes: 1, restarts: 1, rollbacks: 1}}},
	{"election, write, rollback, delay", sizeLarge, scope{delayedCount: 1, limit: budget{elections: 1, writes: 1, rollbacks: 1}}},
	{"2 elections, write, rollback", sizeLarge, scope{limit: budget{elections: 2, writes: 1, rollbacks: 1}}},
	{"election, write, change, rollback", sizeLarge, scope{limit: budget{elections: 1, writes: 1, changes: 1, rollbacks: 1}}},
	{"2 voters, election, write, change, rollback", sizeLarge, scope{voterCount: 2, limit: budget{elections: 1, writes: 1, changes: 1, rollbacks: 1}}},
	{"4 nodes, write, change, rollback", sizeLarge, scope{nodeCount: 4, limit: budget{writes: 1, changes: 1, rollbacks: 1}}},
	{"witnesses, write, restart, rollback", sizeDefault, scope{hasWitnesses: true, limit: budget{writes: 1, restarts: 1, rollbacks: 1}}},
	{"witnesses, election, rollback", sizeDefault, scope{hasWitnesses: true, limit: budget{elections: 1, rollbacks: 1}}},
	{"witnesses, election, write, rollback", sizeLarge, scope{hasWitnesses: true, limit: budget{elections: 1, writes: 1, rollbacks: 1}}},
	{"witnesses, election, restart, rollback", sizeLarge, scope{hasWitnesses: true, limit: budget{elections: 1, restarts: 1, rollbacks: 1}}},
	{"witnesses, change, restart, rollback", sizeLarge, scope{hasWitnesses: true, limit: budget{changes: 1, restarts: 1, rollbacks: 1}}},
	{"witnesses, election, change, restart", sizeLarge, scope{hasWitnesses: true, limit: budget{elections: 1, changes: 1, restarts: 1}}},
	{"quorum reads, write, restart, rollback", sizeDefault, scope{hasQuorumReads: true, limit: budget{writes: 1, restarts: 1, rollbacks: 1}}},
	{"quorum reads, election, write", sizeDefault, scope{hasQuorumReads: true, limit: budget{elections: 1, writes: 1}}},
	{"quorum reads, write, change", sizeDefault, scope{hasQuorumReads: true, limit: budget{writes: 1, changes: 1}}},
	{"quorum reads, election, write, rollback", sizeLarge, scope{hasQuorumReads: true, limit: budget{elections: 1, writes: 1, rollbacks: 1}}},
	{"quorum reads, write, change, rollback", sizeLarge, scope{hasQuorumReads: true, limit: budget{writes: 1, changes: 1, rollbacks: 1}}},
	{"quorum reads, 4 nodes, write, change", sizeLarge, scope{hasQuorumReads: true, nodeCount: 4, limit: budget{writes: 1, changes: 1}}},
	{"quorum reads, witnesses, write, restart, rollback", sizeLarge, scope{hasQuorumReads: true, hasWitnesses: true, limit: budget{writes: 1, restarts: 1, rollbacks: 1}}},
	// These mutations have no known counterexample.
	{"no fencing, election, write, rollback, delay", sizeLarge, scope{mutations: skipFencing, delayedCount: 1, limit: budget{elections: 1, writes: 1, rollbacks: 1}}},
	{"counted incarnations, election, rollback, delay", sizeLarge, scope{mutations: countIncarnations, delayedCount: 1, limit: budget{elections: 1, rollbacks: 1}}},
	{"no tombstone answer, 2 changes, rollback", sizeLarge, scope{mutations: skipTombstoneAnswer, limit: budget{changes: 2, rollbacks: 1}}},
}

func TestEveryReachableState(t *testing.T) {
	for _, test := range exhaustiveCases {
		if test.size > getTestSize() {
			continue
		}
		t.Run(test.name, func(t *testing.T) {
			bounds := test.bounds
			bounds.nodeCount, bounds.voterCount = cmp.Or(bounds.nodeCount, 3), cmp.Or(bounds.voterCount, 3)
			bounds.properties = allProperties
			maxStateCount := [...]int{sizeShort: 100_000, sizeDefault: 2_000_000, sizeLarge: 150_000_000}[test.size]
			outcome := searchStates(bounds, maxStateCount)
			requireNoViolation(t, outcome)
			if !outcome.isComplete {
				t.Fatalf("the scope exceeds max_state_count=%d", maxStateCount)
			}
		})
	}
}

func TestSearchFindsViolations(t *testing.T) {
	for _, expected := range []property{singleLeader, durability, freshRead, progress} {
		bounds := scope{nodeCount: 3, voterCount: 3, limit: budget{elections: 2, writes: 1, rollbacks: 1}, properties: expected, mutations: skipRecovery}
		if expected == progress {
			bounds.mutations = keepStaleMatch
		}
		outcome := searchStates(bounds, 1_000_000)
		if outcome.violations != expected || replayTrace(&bounds, outcome.trace).violations != expected {
			t.Errorf("violations=%04b, expected %04b, after:\n%s", outcome.violations, expected, formatTrace(outcome.trace))
		}
	}
}

// newWalkScope returns a scope that is far too large to exhaust.
func newWalkScope(nodeCount uint8, faults faultModel, properties property, mutations mutation) scope {
	return scope{
		nodeCount: nodeCount, voterCount: 3, delayedCount: maxDelayedCount,
		limit:  budget{elections: 3, writes: 2, changes: 3, restarts: 3, rollbacks: 2},
		faults: faults, properties: properties, mutations: mutations, hasQuorumReads: true,
	}
}

func TestRandomWalks(t *testing.T) {
	walkCount := [...]int{sizeShort: 200, sizeDefault: 3000, sizeLarge: 500_000}[getTestSize()]
	for _, nodeCount := range []uint8{3, 4} {
		t.Run(fmt.Sprintf("%d nodes", nodeCount), func(t *testing.T) {
			requireNoViolation(t, walkRandomly(newWalkScope(nodeCount, singleLoss, allProperties, 0), walkCount))
		})
		t.Run(fmt.Sprintf("%d nodes, witnesses", nodeCount), func(t *testing.T) {
			bounds := newWalkScope(nodeCount, singleLoss, allProperties, 0)
			bounds.hasWitnesses = true
			requireNoViolation(t, walkRandomly(bounds, walkCount))
		})
	}
}

// counterexampleCase shows that a mutation, or a weaker fault model, violates a property. The same
// trace must be harmless with only the mutations in baseline or, if there are no mutations, under singleLoss.
type counterexampleCase struct {
	name                string
	mutations, baseline mutation
	nodeCount           uint8
	faults              faultModel
	expected            property
	// isHandwritten marks a trace that the random walks do not find.
	isHandwritten bool
	hasWitnesses  bool
}

var counterexampleCases = []counterexampleCase{
	{name: "skip-recovery", mutations: skipRecovery, expected: durability},
	{name: "keep-vote-unused", mutations: keepVoteUnused, expected: singleLeader},
	{name: "skip-nonce", mutations: skipNonce, expected: durability, isHandwritten: true},
	{name: "answer-from-disk", mutations: answerFromDisk, expected: durability},
	{name: "omit-own-floor", mutations: omitOwnFloor, faults: concurrentLoss, expected: durability, isHandwritten: true},
	{name: "omit-descriptors", mutations: omitDescriptors, expected: safety, nodeCount: 4},
	{name: "omit-pending-descriptor", mutations: omitPendingDescriptor, expected: durability, isHandwritten: true},
	{name: "skip-recovering-answer", mutations: skipRecoveringAnswer, expected: progress},
	{name: "campaign-below-floor", mutations: campaignBelowFloor, expected: durability},
	{name: "vote-below-floor", mutations: voteBelowFloor, expected: durability},
	{name: "confirm-while-recovering", mutations: confirmWhileRecovering, expected: freshRead},
	{name: "keep-stale-match", mutations: keepStaleMatch, expected: progress},
	{name: "answer-before-sync", mutations: answerBeforeSync | skipFloorRefresh, baseline: skipFloorRefresh, expected: progress, isHandwritten: true},
	{name: "count-non-voter-log", mutations: countNonVoterLog, expected: progress},
	{name: "ask-intersecting-voters", mutations: askIntersectingVoters, expected: safety, nodeCount: 4},
	{name: "write-during-change", mutations: writeDuringChange, expected: durability, nodeCount: 4},
	{name: "write-during-direct-demotion", mutations: writeDuringChange | demoteDirectly | skipCampaignWhenDemoted, baseline: demoteDirectly | skipCampaignWhenDemoted, expected: durability},
	{name: "demote-directly", mutations: demoteDirectly, expected: singleLeader, isHandwritten: true},
	{name: "demote-directly-without-campaign-stuck", mutations: demoteDirectly | skipCampaignWhenDemoted, expected: progress},
	{name: "demote-directly-without-campaign-unsafe", mutations: demoteDirectly | skipCampaignWhenDemoted, expected: safety},
	{name: "trust-heartbeat-commit", mutations: trustHeartbeatCommit, expected: durability},
	{name: "detect-loss-by-hint-only", mutations: detectLossByHintOnly, expected: progress},
	{name: "skip-commit-query", mutations: skipCommitQuery, expected: progress, nodeCount: 4},
	{name: "skip-floor-refresh", mutations: skipFloorRefresh, expected: progress},
	{name: "forget-committed-floor", mutations: forgetCommittedFloor, faults: concurrentLoss, expected: durability, isHandwritten: true},
	{name: "refresh-after-concurrent-rollbacks", faults: concurrentLoss, expected: durability, isHandwritten: true},
	{name: "concurrent-rollbacks", faults: concurrentLoss, expected: durability},
	{name: "ignore-witnessed-entry", mutations: ignoreWitnessedEntry, expected: durability, hasWitnesses: true},
	{name: "ignore-witnessed-term", mutations: ignoreWitnessedTerm, expected: singleLeader, hasWitnesses: true},
	{name: "ignore-witnessed-descriptor", mutations: ignoreWitnessedDescriptor, expected: durability, nodeCount: 4, isHandwritten: true, hasWitnesses: true},
	{name: "ignore-other-hosts", mutations: ignoreOtherHosts, expected: durability, hasWitnesses: true},
	{name: "keep-term-when-witnessed", mutations: keepTermWhenWitnessed, expected: singleLeader, hasWitnesses: true},
	{name: "witness-below-floor", mutations: witnessBelowFloor, expected: durability, hasWitnesses: true},
	{name: "skip-witness-of-commit", mutations: skipWitnessOfCommit, expected: durability, isHandwritten: true, hasWitnesses: true},
	{name: "forget-witnessed-commit", mutations: forgetWitnessedCommit, expected: durability, isHandwritten: true, hasWitnesses: true},
	{name: "touch-only-when-applied", mutations: touchOnlyWhenApplied, expected: freshRead},
	{name: "forget-touches-at-restart", mutations: forgetTouchesAtRestart, expected: freshRead},
	{name: "witness-read-below-floor", mutations: witnessReadBelowFloor, expected: freshRead},
	{name: "witness-read-without-quorum", mutations: witnessReadWithoutQuorum, expected: freshRead, nodeCount: 4},
	{name: "ignore-configurations", mutations: ignoreConfigurations, expected: freshRead, nodeCount: 4},
	{name: "serve-before-leader-applies", mutations: serveBeforeLeaderApplies, expected: freshRead},
}

// parseTrace returns the actions that lines name. Each must be enabled in its turn.
func parseTrace(t *testing.T, bounds *scope, lines string) (trace []action) {
	t.Helper()
	s := newSystem(bounds)
	for line := range strings.Lines(lines) {
		actions := s.listActions(nil)
		index := slices.IndexFunc(actions, func(a action) bool { return a.String() == strings.TrimSpace(line) })
		if index < 0 {
			t.Fatalf("action %q is not enabled after %d steps; run with -update", line, len(trace))
		}
		s.applyAction(actions[index])
		trace = append(trace, actions[index])
	}
	return trace
}

func TestCounterexamples(t *testing.T) {
	const maxWalkCount = 250_000
	for _, test := range counterexampleCases {
		t.Run(test.name, func(t *testing.T) {
			bounds := newWalkScope(max(test.nodeCount, 3), test.faults, test.expected, test.mutations)
			bounds.hasWitnesses = test.hasWitnesses
			tracePath := filepath.Join("testdata", test.name+".txt")
			if *updatesTraces && !test.isHandwritten {
				outcome := walkRandomly(bounds, maxWalkCount)
				if outcome.violations == 0 {
					t.Fatalf("no counterexample in walk_count=%d", maxWalkCount)
				}
				if err := os.WriteFile(tracePath, []byte(formatTrace(outcome.trace)), 0o644); err != nil {
					t.Fatal(err)
				}
			}
			lines, err := os.ReadFile(tracePath)
			if err != nil {
				t.Fatal(err)
			}
			trace := parseTrace(t, &bounds, string(lines))
			if replayTrace(&bounds, trace).violations == 0 {
				t.Fatalf("%s violates nothing, expected %04b", tracePath, test.expected)
			}
			if bounds.mutations = test.baseline; test.mutations == 0 {
				bounds.faults = singleLoss
			}
			requireNoViolation(t, replayTrace(&bounds, trace))
		})
	}
}

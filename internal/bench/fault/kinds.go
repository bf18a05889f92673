package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// kind is one kind of fault. Lifting all rules and restoring all nodes ends any of them.
type kind struct {
	name string
	// prepare, if set, runs before the fault's clock starts.
	prepare step
	inject  step
	// confirm, if set, returns once there is evidence of the effect. Otherwise inject does.
	confirm step

	// needsRules means that the nodes must have been started by RunNode.
	needsRules        bool
	needsSpareGateway bool
	// keepsProcess means that the victim is not restarted.
	keepsProcess bool
	// isMomentary means that inject restarts what it stops, so that there is nothing to hold.
	isMomentary bool
	// losesDisk allows the victim to come back with a new identity.
	losesDisk bool
	// isPermanent requires full replication while the victim is still down.
	isPermanent bool
}

type step func(*injection, context.Context) error

const backupKindName = "old-backup"

// ClockStepKindName names the only kind of fault that makes a clock wrong.
const ClockStepKindName = "clock-step"

var kinds = []kind{
	{name: "kill", inject: (*injection).killVictim},
	{name: "terminate", inject: (*injection).terminateVictim},
	{name: "pause", inject: (*injection).pauseVictim, keepsProcess: true},
	{name: "node-loss", inject: (*injection).killVictim, needsRules: true, isPermanent: true},
	{name: "zone-kill", inject: (*injection).killZone},
	{name: "all-nodes", inject: (*injection).restartAllNodes, isMomentary: true},
	{name: "restart-beside-dead-node", inject: (*injection).restartBesideDeadVictim, confirm: (*injection).confirmServiceBesideDeadVictim},
	{name: "changed-addresses", inject: (*injection).changeAddresses, confirm: (*injection).confirmChangedAddresses, isMomentary: true},
	{name: "gateway-kill", prepare: (*injection).selectGateway, inject: (*injection).killVictim, needsSpareGateway: true},
	{name: "gateway-pause", prepare: (*injection).selectGateway, inject: (*injection).pauseVictim, needsSpareGateway: true, keepsProcess: true},

	{name: "partition", inject: (*injection).isolateVictim, confirm: (*injection).confirmPartition, needsRules: true},
	{name: "one-way-partition", inject: (*injection).blockOneDirection, confirm: (*injection).confirmPartition, needsRules: true},
	{name: "zone-partition", inject: (*injection).isolateZone, confirm: (*injection).confirmPartition, needsRules: true},
	{name: "grouped-partition", inject: (*injection).isolateGatewayWithVictim, confirm: (*injection).confirmGroupedPartition, needsRules: true, needsSpareGateway: true},
	{name: "dropped-flows", inject: (*injection).dropFlows, confirm: (*injection).confirmDroppedFlows, needsRules: true},
	{name: "lost-responses", inject: (*injection).loseResponses, confirm: (*injection).confirmLostResponses, needsRules: true},
	{name: "duplicates", inject: (*injection).duplicateMessages, confirm: (*injection).confirmDuplicates, needsRules: true},
	{name: ClockStepKindName, inject: (*injection).stepClock, confirm: (*injection).confirmClockStep, needsRules: true},

	{name: "stalled-disk", inject: (*injection).stallDisk, confirm: (*injection).confirmStall, needsRules: true},
	{name: "full-disk", inject: (*injection).fillDisk, confirm: (*injection).confirmFullDisk, needsRules: true},
	{name: "full-disk-deletes", inject: (*injection).fillDisksThenDelete, needsRules: true},
	{name: "failed-sync", inject: (*injection).failSyncs, confirm: (*injection).waitForExit, needsRules: true},
	{name: "old-disk", prepare: (*injection).copyRecentDisk, inject: (*injection).restoreRecentDisk, isMomentary: true, losesDisk: true},
	{name: backupKindName, inject: (*injection).restoreBackup, isMomentary: true, losesDisk: true},
	{name: "empty-disk", inject: (*injection).eraseDisk, confirm: (*injection).confirmNewIdentity, isMomentary: true, losesDisk: true},
	{name: "corrupt-log", inject: (*injection).corruptLog, confirm: (*injection).confirmLogRepair, isMomentary: true, losesDisk: true},
	{name: "corrupt-sstable", prepare: (*injection).selectNodeWithTable, inject: (*injection).corruptTables, confirm: (*injection).confirmNewIdentity, isMomentary: true, losesDisk: true},
	{name: "corrupt-identity", inject: (*injection).corruptIdentity, confirm: (*injection).confirmNewIdentity, isMomentary: true, losesDisk: true},
}

// ListKindNames returns the name of every kind of fault.
func ListKindNames() (names []string) {
	for _, listed := range kinds {
		names = append(names, listed.name)
	}
	return names
}

// plannedFault is a kind, alone or during a replica move.
type plannedFault struct {
	kind
	duringMove bool
}

// injection is one occurrence of a fault.
type injection struct {
	*Injector
	plannedFault
	// victim is a node's name. It is a storage node unless prepare selects a gateway.
	victim string
	// detail describes the random choices, for the report.
	detail string
	// before is the cluster before the fault, and baselines has the counters of that time by role.
	before    *Snapshot
	baselines map[string]counters
	// drainedNode is the source of the replica move, or nil.
	drainedNode *wire.Node
	// moveTarget names the node that awaits the move's snapshot. It may have no other replica.
	moveTarget string
	// splitParent is the shard whose split the fault interrupts, as it was before, or nil.
	splitParent *wire.ShardDescriptor
	// originalAddresses has, by name, the addresses of the nodes that the fault moves.
	originalAddresses map[string]string
	// logOffset is the size of the victim's log file when it was last stopped.
	logOffset int64
}

func (i *injection) describeChoice(format string, arguments ...any) {
	i.detail = fmt.Sprintf(format, arguments...)
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func excludeNames(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

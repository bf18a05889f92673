package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/topology"
)

const (
	serviceProbeInterval = 25 * time.Millisecond
	// minHoldDuration exceeds the storage nodes' peer timeout.
	minHoldDuration = 250 * time.Millisecond
)

// Options configures an Injector. Every field but KindNames, FaultedClient and NeverRestartedNames is required.
type Options struct {
	Seed uint64
	// KindNames selects the kinds. If it is empty, all that the cluster allows are used.
	KindNames []string
	// NeverRestartedNames are nodes that are the victim only of a pause.
	NeverRestartedNames []string
	// DuringMoves adds each kind during a replica move, if the cluster allows moves.
	DuringMoves bool
	// DuringSplits starts a shard split just before every second fault.
	DuringSplits bool
	// MaxHoldDuration bounds the random time for which a fault stays in force, unless its
	// confirmation or the resumption of service takes longer.
	MaxHoldDuration time.Duration
	// ServiceTimeout bounds the time without an acknowledged write on any shard.
	ServiceTimeout time.Duration
	// ReplicationTimeout bounds the time from the end of a fault to full replication.
	ReplicationTimeout time.Duration
	// ProbeClient sends the writes that measure service. ClientNetwork carries the checked clients.
	ProbeClient   *client.Client
	ClientNetwork *Network
	// FaultedClient, if set, is a client on ClientNetwork.
	FaultedClient *client.Client
	// ScratchDirectory receives copies of data directories.
	ScratchDirectory string
	// Note receives a line at the start and the end of each fault.
	Note func(string)
}

// Outcome describes one fault and the recovery from it.
type Outcome struct {
	Kind        string `json:"kind"`
	DuringMove  bool   `json:"during_move"`
	DuringSplit bool   `json:"during_split"`
	Victim      string `json:"victim"`
	Detail      string `json:"detail,omitempty"`
	// ServiceResumeMs is the longest time without an acknowledged write on one shard, from the fault
	// until full replication.
	ServiceResumeMs int64 `json:"service_resume_ms"`
	// ReplicationRestoreMs runs from the end of the fault to full replication, or from its start if
	// the node stays down.
	ReplicationRestoreMs int64 `json:"replication_restore_ms"`
}

func (o Outcome) String() string {
	description := o.Kind + " on " + o.Victim
	if o.Detail != "" {
		description += " (" + o.Detail + ")"
	}
	if o.DuringMove {
		description += " during a move"
	}
	if o.DuringSplit {
		description += " during a split"
	}
	return description
}

// Injector runs faults one at a time, in rounds that each contain every planned fault once.
type Injector struct {
	*Cluster
	options Options
	// orderRandom is separate from random, whose use depends on timing, so a seed fixes the order.
	orderRandom, random *rand.Rand
	plan                []plannedFault
	skippedNames        []string
	faultCount          int
	splitCount          int
	prober              *Prober
}

// StartInjector plans the faults that cluster allows and starts to probe it.
func StartInjector(ctx context.Context, cluster *Cluster, options Options) (*Injector, error) {
	n := &Injector{
		Cluster: cluster, options: options,
		orderRandom: rand.New(rand.NewPCG(options.Seed, 1)), random: rand.New(rand.NewPCG(options.Seed, 2)),
	}
	if n.buildPlan(); len(n.plan) == 0 {
		return nil, fmt.Errorf("this cluster allows none of the faults %v", n.skippedNames)
	}
	if slices.ContainsFunc(n.plan, func(planned plannedFault) bool { return planned.name == backupKindName }) {
		for _, name := range n.ListNames(localcluster.RoleStorage) {
			if err := n.copyDisk(ctx, name, n.getBackupPath(name)); err != nil {
				return nil, fmt.Errorf("back up %s: %w", name, err)
			}
		}
	}
	snapshot, err := n.WaitReplicated(ctx, options.ReplicationTimeout, nil)
	if err != nil {
		return nil, fmt.Errorf("the cluster is not healthy before the first fault: %w", err)
	}
	n.prober = StartProber(ctx, options.ProbeClient, snapshot.listShards(), serviceProbeInterval)
	return n, nil
}

func (n *Injector) buildPlan() {
	acceptsRules := n.controlDirectory != ""
	hasSpareNode := len(n.ListNames(localcluster.RoleStorage)) > topology.ReplicationFactor
	hasSpareGateway := len(n.ListNames(localcluster.RoleGateway)) > 1
	allowsMoves := acceptsRules && hasSpareNode
	for _, candidate := range kinds {
		if len(n.options.KindNames) > 0 && !slices.Contains(n.options.KindNames, candidate.name) {
			continue
		}
		if candidate.needsRules && !acceptsRules || candidate.isPermanent && !hasSpareNode || candidate.needsSpareGateway && !hasSpareGateway {
			n.skippedNames = append(n.skippedNames, candidate.name)
			continue
		}
		n.plan = append(n.plan, plannedFault{kind: candidate})
		if n.options.DuringMoves && allowsMoves {
			n.plan = append(n.plan, plannedFault{kind: candidate, duringMove: true})
		}
	}
	if n.options.DuringMoves && !allowsMoves {
		n.skippedNames = append(n.skippedNames, "every fault during a move")
	}
}

// ListSkippedFaults returns the selected faults that the cluster does not allow.
func (n *Injector) ListSkippedFaults() []string {
	return n.skippedNames
}

// GetRoundLength returns the number of faults after which every planned one has run.
func (n *Injector) GetRoundLength() int {
	return len(n.plan)
}

// Stop ends the probes and any fault that a failure has left in force. It returns an error if a node
// has exited by itself.
func (n *Injector) Stop(ctx context.Context) error {
	n.prober.Stop()
	return cmp.Or(n.checkProcesses(), n.endFaults(ctx))
}

func (n *Injector) endFaults(ctx context.Context) error {
	return errors.Join(n.RestoreNodes(), n.updateAllRules(ctx, func(rules *Rules) { *rules = Rules{} }))
}

// RunNextFault returns once the cluster has recovered from the next fault.
func (n *Injector) RunNextFault(ctx context.Context) (Outcome, error) {
	index := n.faultCount % len(n.plan)
	if index == 0 {
		n.orderRandom.Shuffle(len(n.plan), func(i, j int) { n.plan[i], n.plan[j] = n.plan[j], n.plan[i] })
	}
	n.faultCount++
	current := &injection{Injector: n, plannedFault: n.plan[index]}
	var outcome Outcome
	err := current.prepareFault(ctx)
	if err == nil {
		outcome, err = current.runFault(ctx)
	}
	if err != nil {
		return outcome, fmt.Errorf("fault %d, %s: %w", n.faultCount, current.buildOutcome(), err)
	}
	return outcome, nil
}

func (i *injection) buildOutcome() Outcome {
	return Outcome{Kind: i.name, DuringMove: i.duringMove, DuringSplit: i.splitParent != nil, Victim: i.victim, Detail: i.detail}
}

// listCandidates returns the nodes of role that may be the victim.
func (i *injection) listCandidates(role string) []string {
	if i.keepsProcess {
		return i.ListNames(role)
	}
	return excludeNames(i.ListNames(role), i.options.NeverRestartedNames...)
}

// prepareFault requires the controller to have spread every shard over the zones again, and selects a
// victim that leads a shard, so that the fault affects clients.
func (i *injection) prepareFault(ctx context.Context) (err error) {
	if err := errors.Join(i.prober.WaitServing(ctx, i.options.ServiceTimeout), i.recordBaselines(ctx)); err != nil {
		return err
	}
	var leaders []string
	if i.before, err = i.WaitReplicated(ctx, i.options.ReplicationTimeout, func(snapshot *Snapshot) error {
		leaders = slices.DeleteFunc(i.listCandidates(localcluster.RoleStorage), func(name string) bool { return len(snapshot.ListLedShards(name)) == 0 })
		return errors.Join(expectTrue(len(leaders) > 0, "no node leads a shard"), snapshot.checkZones())
	}); err != nil {
		return err
	}
	i.victim = chooseElement(i.random, leaders)
	if i.duringMove {
		err = i.startMove(ctx)
	}
	if err == nil && i.prepare != nil {
		err = i.prepare(i, ctx)
	}
	if err == nil && i.options.DuringSplits && i.faultCount%2 == 0 && i.splitCount < maxSplitCount {
		err = i.startSplit(ctx)
	}
	return err
}

func (i *injection) runFault(ctx context.Context) (outcome Outcome, err error) {
	i.options.Note("inject " + i.buildOutcome().String())
	i.prober.forgetAcknowledgements()
	injectedAt := time.Now()
	if err := i.holdFault(ctx, injectedAt); err != nil {
		return outcome, err
	}
	outcome = i.buildOutcome()
	restoreStartedAt := injectedAt
	if !i.isPermanent {
		if err := i.endFault(ctx); err != nil {
			return outcome, err
		}
	}
	if !i.isPermanent && !i.isMomentary {
		restoreStartedAt = time.Now()
	}
	if _, err := i.WaitReplicated(ctx, i.options.ReplicationTimeout-time.Since(restoreStartedAt), i.checkIdentities); err != nil {
		return outcome, fmt.Errorf("replication was not restored: %w", err)
	}
	outcome.ReplicationRestoreMs = time.Since(restoreStartedAt).Milliseconds()
	zoneDeadline := restoreStartedAt.Add(i.options.ReplicationTimeout)
	if i.isPermanent {
		err, zoneDeadline = i.endFault(ctx), time.Now().Add(i.options.ReplicationTimeout)
	}
	if err == nil {
		_, err = i.WaitReplicated(ctx, time.Until(zoneDeadline), (*Snapshot).checkZones)
	}
	if err == nil && i.duringMove {
		err = i.finishMove(ctx)
	}
	if err == nil && i.splitParent != nil {
		err = i.finishSplit(ctx)
	}
	if err == nil {
		err = i.prober.WaitServing(ctx, i.options.ServiceTimeout)
	}
	gap := i.prober.FindLongestGap(injectedAt)
	outcome.ServiceResumeMs = gap.Milliseconds()
	return outcome, errors.Join(err, expectTrue(gap <= i.options.ServiceTimeout, "a shard acknowledged no write for %s, above service_timeout=%s", gap, i.options.ServiceTimeout))
}

// holdFault injects and confirms the fault, and requires every shard to serve while it is in force.
func (i *injection) holdFault(ctx context.Context, injectedAt time.Time) error {
	err := i.inject(i, ctx)
	if err == nil && i.duringMove {
		err = i.releaseSnapshots(ctx)
	}
	if err == nil && i.confirm != nil {
		err = i.confirm(i, ctx)
	}
	if err != nil {
		return fmt.Errorf("the fault did not take effect: %w", err)
	}
	if !i.isMomentary {
		holdDuration := max(time.Duration(i.random.Int64N(int64(i.options.MaxHoldDuration)+1)), minHoldDuration)
		if err := Sleep(ctx, holdDuration-time.Since(injectedAt)); err != nil {
			return err
		}
	}
	if err := i.prober.WaitServing(ctx, i.options.ServiceTimeout); err != nil {
		return errors.Join(i.checkProcesses(), fmt.Errorf("service did not resume: %w", err))
	}
	return nil
}

func (i *injection) endFault(ctx context.Context) error {
	i.options.Note("end " + i.buildOutcome().String())
	return i.endFaults(ctx)
}

// checkIdentities fails if a node discarded a disk that no fault had damaged.
func (i *injection) checkIdentities(after *Snapshot) error {
	for name, report := range after.reports {
		if report.Node.Id != i.before.reports[name].Node.Id && (name != i.victim || !i.losesDisk) {
			return permanentError{fmt.Errorf("%s has a new identity although its disk was intact", name)}
		}
	}
	return nil
}

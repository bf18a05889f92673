package replica

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	maxAppendMessageBytes = 1 << 20
	maxProbeBytes         = 16 << 10
	maxInflightMessages   = 128
	maxInflightBytes      = 8 << 20
	maxApplyBytes         = 8 << 20
	// electionTicks is how many leader ticks CheckQuorum and a leadership transfer wait.
	electionTicks = 10
)

// startRaft creates a follower from the log and the applied state. It also serves to step down and
// to adopt a snapshot. The log includes writes that are still being synced, which is safe because
// every acknowledgement and vote waits for all earlier writes.
func (r *Replica) startRaft() {
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        r.ID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{r},
		Applied:                   r.GetState().GetAppliedIndex(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{r.logger},
	})
	if err != nil {
		panic(fmt.Sprintf("shard_id=%d: %v", r.ShardID, err))
	}
	r.rawNode, r.deferred = rawNode, deferredApply{}
	r.quorumReads.touches.reset(r.getLastIndex())
	// A term from the disk or from a floor can be of any age, so its votes are not awaited.
	termStartedAt := r.following.termStartedAt
	r.publishStatus()
	r.following.termStartedAt = termStartedAt
}

// reconcileLog makes the log continue from the applied state, which may be ahead of it or on
// another branch after a snapshot, a torn write or a partial restore.
func (r *Replica) reconcileLog() {
	appliedIndex, appliedTerm := r.GetState().GetAppliedIndex(), r.GetState().GetAppliedTerm()
	state := r.log.HardState()
	if state.Term < appliedTerm {
		state.Term, state.Vote = appliedTerm, r.ID
	}
	if term, err := r.log.Term(appliedIndex); err == nil && term == appliedTerm {
		state.Commit = max(state.Commit, appliedIndex)
		r.log.Append(state, nil, nil)
	} else {
		state.Commit = appliedIndex
		r.log.Reset(state, appliedIndex, appliedTerm)
	}
	r.log.SetApplied(appliedIndex)
}

// getLogPosition returns the position of the entry at index, which must not precede the applied one.
func (r *Replica) getLogPosition(index uint64) *wire.MinLogPosition {
	term, err := r.log.Term(index)
	if err != nil {
		panic(fmt.Sprintf("shard_id=%d has no entry at index=%d: %v", r.ShardID, index, err))
	}
	return &wire.MinLogPosition{Term: r.log.HardState().Term, LogTerm: term, LogIndex: index}
}

func (r *Replica) getLastIndex() uint64 {
	index, _ := r.log.LastIndex() // It cannot fail.
	return index
}

// raftStorage adapts the log and the applied state to raft.Storage.
type raftStorage struct {
	replica *Replica
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.replica.log.HardState()
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit},
		buildConfState(s.replica.GetDescriptor()), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	r := s.replica
	// A leader reads an applied entry only to send it to a follower.
	if appliedIndex := r.GetState().GetAppliedIndex(); low <= appliedIndex && r.status.RaftState == raft.StateLeader && !r.log.IsCached(low) {
		return r.getFollowerEntries(low, min(high, appliedIndex+1)), nil
	}
	entries, err := r.log.Entries(low, high, maxBytes)
	// Raft compares these two errors by identity, and panics on any other.
	if err != nil && err != raft.ErrCompacted && err != raft.ErrUnavailable { //nolint:errorlint // See above.
		panic(logFailure{err})
	}
	return entries, err
}

func (s raftStorage) Term(index uint64) (uint64, error) { return s.replica.log.Term(index) }
func (s raftStorage) FirstIndex() (uint64, error)       { return s.replica.log.FirstIndex() }
func (s raftStorage) LastIndex() (uint64, error)        { return s.replica.log.LastIndex() }

// Snapshot returns only a position. The data travels outside Raft; see sendSnapshot.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	state := s.replica.GetState()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(state.AppliedIndex), Term: new(state.AppliedTerm), ConfState: buildConfState(state.Shard),
	}}, nil
}

// logFailure carries a failed log read through Raft, which has no way to return it.
type logFailure struct {
	err error
}

// recoverLogFailure is deferred around calls into Raft. Any other panic continues.
func recoverLogFailure(err *error) {
	switch recovered := recover().(type) {
	case nil:
	case logFailure:
		*err = recovered.err
	default:
		panic(recovered)
	}
}

func toHardState(state *raftpb.HardState) raftlog.HardState {
	return raftlog.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
}

// raftLogger drops Raft's routine messages; replicas log the events that matter themselves.
type raftLogger struct {
	logger *slog.Logger
}

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any) { l.logger.Warn(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, values ...any) {
	l.logger.Warn(fmt.Sprintf(format, values...))
}
func (l raftLogger) Error(values ...any) { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...))
}
func (raftLogger) Fatal(values ...any)                 { panic(fmt.Sprint(values...)) }
func (raftLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
func (raftLogger) Panic(values ...any)                 { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

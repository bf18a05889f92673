package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/wire"
)

// replayCommitted applies the committed entries that the state machine lost with its memory. It
// runs before recovery, which needs the newest committed descriptor.
func (r *Replica) replayCommitted() error {
	if r.recovery == nil {
		return nil
	}
	return r.applyLogThrough(r.log.HardState().Commit)
}

// applyLogThrough applies committed entries outside Raft, so a rawNode is outdated afterwards.
func (r *Replica) applyLogThrough(lastIndex uint64) error {
	for !r.isDestroyed() && r.GetState().GetAppliedIndex() < lastIndex {
		entries, err := r.log.Entries(r.GetState().GetAppliedIndex()+1, lastIndex+1, maxApplyBytes)
		if err != nil {
			return err
		}
		if err := r.applyEntries(entries); err != nil {
			return err
		}
	}
	return nil
}

// applyEntries applies committed entries in as few batches as possible. The replica may be
// destroyed afterwards.
func (r *Replica) applyEntries(entries []*raftpb.Entry) error {
	for len(entries) > 0 && !r.isDestroyed() {
		count := 1
		var err error
		if entries[0].GetType() == raftpb.EntryNormal {
			count, err = r.applyCommands(entries)
		} else {
			err = r.applyConfigurationChange(entries[0])
		}
		if err != nil {
			return fmt.Errorf("apply shard_id=%d index=%d: %w", r.ShardID, entries[0].GetIndex(), err)
		}
		entries = entries[count:]
	}
	if !r.isDestroyed() {
		r.log.SetApplied(r.GetState().AppliedIndex)
	}
	return nil
}

// applyCommands applies a prefix of entries in one batch, answers their proposals, and returns the
// length of the prefix.
func (r *Replica) applyCommands(entries []*raftpb.Entry) (int, error) {
	type answer struct {
		proposal *proposal
		results  [][]*wire.Result
	}
	var answers []answer
	previousTerm := r.GetState().AppliedTerm
	batch := r.shard.Load().NewBatch()
	batch.AllowParts()
	count, computeChecksum := 0, false
	for ; count < len(entries) && entries[count].GetType() == raftpb.EntryNormal && !computeChecksum && !batch.IsFull(); count++ {
		entry := entries[count]
		if err := wire.CheckEntryVersion(getEntryVersion(entry), r.config.MaxEntryVersion); err != nil {
			return 0, err
		}
		own := r.proposals.takeInFlight(entry)
		command, err := assembleCommand(batch, entry, own)
		if err != nil {
			return 0, err
		}
		if own != nil && command == nil {
			own.fail(r.BuildNotLeader())
			own = nil
		}
		results, err := batch.Apply(entry.GetIndex(), entry.GetTerm(), command, own != nil)
		if err != nil {
			return 0, err
		}
		if r.versions.addSample(batch.GetState()); own != nil {
			answers = append(answers, answer{own, results})
		}
		computeChecksum = command.GetComputeChecksum()
	}
	if err := batch.Commit(); err != nil {
		return 0, err
	}
	// Results are released only after the commit, so that a later read sees the write.
	for _, answered := range answers {
		for index, write := range answered.proposal.writes {
			write.Finish(answered.results[index])
		}
	}
	r.config.Metrics.AppliedEntries.Add(float64(count))
	if r.GetState().AppliedTerm != previousTerm {
		r.election.reportOutdated = true
	}
	// While a restore locks the shard, its content includes dead list elements, in which replicas differ.
	if computeChecksum && !r.GetState().Restore.GetLocked() {
		r.startChecksum()
	}
	return count, nil
}

type computedChecksum struct {
	index, value uint64
}

// startChecksum computes the checksum of the applied state in the background.
func (r *Replica) startChecksum() {
	snapshot := r.shard.Load().NewSnapshot()
	started := r.config.Scope.Spawn(func() {
		defer snapshot.Close()
		value, err := snapshot.Checksum(r.config.Scope.Context())
		if err != nil {
			r.config.Snapshots.HandleReadError(err)
			return
		}
		r.checksum.Store(&computedChecksum{snapshot.State().AppliedIndex, value})
	})
	if !started {
		snapshot.Close()
	}
}

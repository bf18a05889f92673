package replica

import "go.etcd.io/raft/v3/raftpb"

// A write is an input to its leader four times, and once to each follower. Waking a worker costs more than any
// of those steps, so the goroutine that has the input runs them in an inline pass: an event loop at the end of its
// batch, or the log's writer. Such a pass never waits for the disk, so it leaves applying to a worker
// (journal/write-path.md).

// maxInlineBytes bounds the writes and entries of an inline pass, which copies them in about 50 µs.
const maxInlineBytes = 64 << 10

// canProcessInline reports whether input is a small amount of ordinary replication.
func (r *Replica) canProcessInline(input *inbox) bool {
	if r.rawNode == nil || input.tick || len(input.tasks) > 0 {
		return false
	}
	sizeBytes := 0
	for _, write := range input.writes {
		sizeBytes += write.sizeBytes
	}
	for _, message := range input.messages {
		messageType := raftpb.MessageType(message.Raft.GetType())
		if messageType != raftpb.MsgApp && messageType != raftpb.MsgAppResp || message.Raft.Reject {
			return false
		}
		for _, entry := range message.Raft.Entries {
			sizeBytes += len(entry.Data)
		}
	}
	// Raft reads the committed entries that it has not handed over yet.
	nextIndex := r.GetState().GetAppliedIndex() + uint64(len(r.deferred.entries)) + 1
	return sizeBytes <= maxInlineBytes && r.log.IsCached(nextIndex)
}

// AfterLogSync must follow the callbacks of each group of log records. It sends their acknowledgements, and
// processes the replicas' own.
func (s *Set) AfterLogSync() {
	s.config.Peers.Flush()
	s.startInlinePasses()
	s.config.Loops.RunDeferredTasks()
}

// startInlinePasses must follow scheduler.pushInline. On an event loop, the writes of one batch share a proposal.
func (s *Set) startInlinePasses() {
	if !s.config.Loops.Defer(&s.inlineTask) {
		s.runInlinePasses()
	}
}

func (s *Set) runInlinePasses() {
	var buffer [16]*Replica
	if members := s.scheduler.takeInline(buffer[:0]); len(members) > 0 {
		s.config.Scope.Run(func() {
			for _, member := range members {
				member.processInbox(true)
			}
			s.config.Peers.Flush()
		})
	}
}

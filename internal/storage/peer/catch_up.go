package peer

import "time"

const (
	// maxCatchUpReadCount bounds the reads of the log for one peer, over all shards, until their entries are enqueued.
	maxCatchUpReadCount = 16
	// maxCatchUpUnsentBytes is the amount of unsent messages at which those reads wait.
	maxCatchUpUnsentBytes = 16 << 20
	catchUpPollInterval   = 5 * time.Millisecond
)

// RunCatchUpRead runs read, which loads log entries for the peer, once the link has room for them. Raft's flow
// control is per shard, so it allows a node with many shards hundreds of MiB. If the node stops first, read does not run.
func (p *Peer) RunCatchUpRead(read func()) {
	scope := p.set.config.Scope
	select {
	case p.catchUpSlots <- struct{}{}:
	case <-scope.Done():
		return
	}
	defer func() { <-p.catchUpSlots }()
	// Enqueue drops the messages for a peer that is not live.
	for p.IsLive() && p.getUnsentBytes() >= maxCatchUpUnsentBytes {
		if !scope.Sleep(catchUpPollInterval) {
			return
		}
	}
	read()
}

func (p *Peer) getUnsentBytes() int64 {
	sizeBytes := p.outbox.bytes.Load()
	if links := p.links.Load(); links != nil {
		sizeBytes += links.raft.GetBacklogBytes()
	}
	return sizeBytes
}

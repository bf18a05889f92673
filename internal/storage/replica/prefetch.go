package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kiwave/kvgate/internal/kv"
)

// A replica applies its entries on one goroutine, so other goroutines first read what those need from the disk
// (journal/cold-reads.md). A leader does that before it proposes a write, and a follower before it applies deferred entries.
const (
	// prefetchWorkerCount is the number of disk reads that a node's leaders can have in progress for writes.
	prefetchWorkerCount = 16
	// maxQueuedPrefetches bounds the writes that wait for those workers. Further ones are proposed without a prefetch.
	maxQueuedPrefetches = 1024
)

type writePrefetch struct {
	member   *Replica
	write    *Write
	prefetch *kv.Prefetch
}

// SubmitWrite proposes write, once the rows and request records that it depends on have been read.
func (r *Replica) SubmitWrite(write *Write) {
	shard := r.shard.Load()
	if shard == nil {
		r.submitPrefetchedWrite(write)
		return
	}
	prefetch := shard.NewPrefetch()
	if prefetch.AddOpaqueIDs(write.Request); r.config.Store.ExceedsCache() {
		prefetch.AddRows(write.Request)
	}
	if !prefetch.IsEmpty() {
		write.prefetchedShard = shard
		select {
		case r.set.prefetches <- writePrefetch{r, write, prefetch}:
			return
		default:
		}
	}
	prefetch.Release()
	r.submitPrefetchedWrite(write)
}

func (s *Set) runPrefetchWorker() {
	for {
		select {
		case next := <-s.prefetches:
			var err error
			next.write.unrecordedIndex, err = next.prefetch.Run()
			if next.prefetch.Release(); err != nil {
				s.config.Scope.Fail(err)
				return
			}
			next.member.submitPrefetchedWrite(next.write)
		case <-s.config.Scope.Done():
			return
		}
	}
}

// queueBackgroundPass adds the replica to the background queue, after a prefetch for the deferred entries that have had none.
func (r *Replica) queueBackgroundPass() {
	queue, entries := r.config.Store.GetBackgroundQueue(), r.deferred.entries
	entries = entries[len(entries)-min(r.deferred.unfetchedCount, len(entries)):]
	if r.deferred.unfetchedCount = 0; len(entries) == 0 || !r.config.Store.ExceedsCache() {
		queue.Add(r.runBackgroundPass)
		return
	}
	shard := r.shard.Load()
	r.config.Scope.Spawn(func() {
		if err := prefetchEntries(shard, entries); err != nil {
			r.config.Scope.Fail(err)
			return
		}
		queue.Add(r.runBackgroundPass)
	})
}

func prefetchEntries(shard *kv.Shard, entries []*raftpb.Entry) error {
	prefetch := shard.NewPrefetch()
	defer prefetch.Release()
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 || isFragment(entry) {
			continue
		}
		// Applying the entry reports an error.
		command, _ := decodeCommand(entry.Data)
		for _, request := range command.GetRequests() {
			prefetch.AddRows(request)
		}
	}
	if prefetch.IsEmpty() {
		return nil
	}
	_, err := prefetch.Run()
	return err
}

package replica

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/kiwave/kvgate/internal/kv"
	"github.com/kiwave/kvgate/internal/wire"
)

// A replica applies its entries on one goroutine, so other goroutines first read what those need from the disk
// (journal/cold-reads.md). A leader does that before it proposes a write, and a follower before it applies deferred entries.
const (
	// prefetchWorkerCount is the number of disk reads that a node's leaders can have in progress for writes.
	prefetchWorkerCount = 16
	// maxQueuedPrefetches bounds the writes that wait for those workers. Further ones are proposed without a prefetch.
	maxQueuedPrefetches = 1024
	// maxSerialPrefetchTime is the time after which a follower's prefetch reads for several entries at once.
	maxSerialPrefetchTime = 10 * time.Millisecond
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
		prefetch.AddRows(write.Request, true)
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

// queueBackgroundPass adds the replica to the background queue, after a prefetch unless the next deferred entries have had one.
func (r *Replica) queueBackgroundPass() {
	queue := r.config.Store.GetBackgroundQueue()
	if r.deferred.fetchedCount > 0 || !r.config.Store.ExceedsCache() {
		queue.Add(r.runBackgroundPass)
		return
	}
	shard, entries := r.shard.Load(), r.deferred.entries
	r.deferred.fetchedCount = len(entries)
	r.isPrefetching.Store(true)
	r.config.Scope.Spawn(func() {
		decoded := &decodedEntries{entries, make([]*wire.Command, len(entries))}
		if err := prefetchEntries(shard, decoded); err != nil {
			r.config.Scope.Fail(err)
			return
		}
		r.prefetched.Store(decoded)
		r.isPrefetching.Store(false)
		queue.Add(r.runBackgroundPass)
	})
}

// decodedEntries saves a follower from decoding its prefetched entries again.
type decodedEntries struct {
	entries []*raftpb.Entry
	// commands is parallel to entries. An element is nil unless its entry is a whole, valid command.
	commands []*wire.Command
}

// findCommand returns the command of entry, or nil. d may be nil.
func (d *decodedEntries) findCommand(entry *raftpb.Entry) *wire.Command {
	if d == nil {
		return nil
	}
	if index := entry.GetIndex() - d.entries[0].GetIndex(); index < uint64(len(d.entries)) && d.entries[index] == entry {
		return d.commands[index]
	}
	return nil
}

// releasePrefetched frees the decoded entries once all are applied.
func (r *Replica) releasePrefetched() {
	if d := r.prefetched.Load(); d != nil && d.entries[len(d.entries)-1].GetIndex() <= r.GetState().AppliedIndex {
		r.prefetched.CompareAndSwap(d, nil)
	}
}

// prefetchEntries fills decoded.commands. It reads on one goroutine, and on more once that takes long.
func prefetchEntries(shard *kv.Shard, decoded *decodedEntries) error {
	var group errgroup.Group
	group.SetLimit(prefetchWorkerCount)
	startedAt := time.Now()
	for index, entry := range decoded.entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.Data) == 0 || isFragment(entry) {
			continue
		}
		// Applying the entry reports an error.
		command, _ := decodeCommand(entry.Data)
		decoded.commands[index] = command
		prefetch := shard.NewPrefetch()
		for _, request := range command.GetRequests() {
			prefetch.AddRows(request, false)
		}
		run := func() error {
			defer prefetch.Release()
			_, err := prefetch.Run()
			return err
		}
		if !prefetch.IsEmpty() && time.Since(startedAt) > maxSerialPrefetchTime {
			group.Go(run)
		} else if err := run(); err != nil {
			return errors.Join(err, group.Wait())
		}
	}
	return group.Wait()
}

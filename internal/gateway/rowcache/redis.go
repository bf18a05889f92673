package rowcache

import (
	"bytes"
	"sync"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxProgramBytes bounds the programs and rows that one request runs and reads in the cache, which it does on an event loop.
const maxProgramBytes = 256 << 10

var machinePool = sync.Pool{New: func() any { return new(rediscmd.Machine) }}

// runProgramLocked runs a Redis read over the cached rows, and charges budgetBytes.
func (c *Cache) runProgramLocked(owner Partition, read *Read, budgetBytes *int) {
	*budgetBytes -= len(read.Operation.Value)
	if *budgetBytes < 0 {
		return
	}
	machine := machinePool.Get().(*rediscmd.Machine)
	defer machinePool.Put(machine)
	rows := &programRows{cache: c, owner: owner, budgetBytes: *budgetBytes}
	outcome := machine.Run(read.Operation, rows, 0)
	*budgetBytes = rows.budgetBytes
	// A program without rows gains nothing.
	read.IsHit = !rows.hasMiss && len(rows.seen) > 0 && outcome.Failure == nil && !machine.HasReadClock()
	if read.IsHit && read.Operation.HasRedisFlag(wire.RedisFingerprint) {
		read.Version = computeFingerprint(owner, rows.seen)
		read.IsHit = read.Version != 0
	}
	if read.IsHit {
		read.Value = bytes.Clone(outcome.Replies)
		read.programRows = rows.seen
	}
}

// computeFingerprint returns 0 if a row is absent. Only its leader can tell that it was not created and removed between two reads.
func computeFingerprint(owner Partition, seen []*row) (fingerprint uint64) {
	for _, next := range seen {
		if next.version == 0 {
			return 0
		}
		fingerprint = wire.MixRowFingerprint(fingerprint, next.version, true)
	}
	return wire.FinishCachedFingerprint(fingerprint, owner.NamespaceID)
}

// programRows implements rediscmd.Rows for a read. Whatever the cache cannot answer sets hasMiss, which voids the outcome.
type programRows struct {
	cache       *Cache
	owner       Partition
	seen        []*row
	budgetBytes int
	hasMiss     bool
}

func (r *programRows) getRow(sortKey []byte, isListHeader bool) (rediscmd.Row, bool) {
	found := r.cache.useRowLocked(r.owner, sortKey, isListHeader)
	if r.hasMiss || found == nil || len(found.value) > r.budgetBytes {
		r.hasMiss = true
		return rediscmd.Row{}, false
	}
	r.budgetBytes -= len(found.value)
	r.seen = append(r.seen, found)
	return rediscmd.Row{Value: found.value}, found.version != 0
}

func (r *programRows) Get(sortKey []byte) (rediscmd.Row, bool) { return r.getRow(sortKey, false) }
func (r *programRows) GetEntryVersion() uint32                 { return wire.RuleCacheGrants.GetEntryVersion() }
func (r *programRows) GetListRows() rediscmd.ListRows          { return listRows{r} }

func (r *programRows) Scan(_, _ []byte, _ func([]byte, rediscmd.Row) bool) { r.hasMiss = true }
func (r *programRows) Put([]byte, rediscmd.Row)                            { r.hasMiss = true }
func (r *programRows) Delete([]byte)                                       { r.hasMiss = true }
func (r *programRows) DeletePrefix([]byte)                                 { r.hasMiss = true }
func (r *programRows) SetHashExpiry([]byte, uint64)                        { r.hasMiss = true }

func (r *programRows) EndWatch([]byte) { r.hasMiss = true }

func (r *programRows) GetWatchToken([]byte, bool) uint64 {
	r.hasMiss = true
	return 0
}

func (r *programRows) HasHashHeader([]byte) bool {
	r.hasMiss = true
	return false
}

// listRows implements rediscmd.ListRows. The cache has only absent headers.
type listRows struct{ *programRows }

func (l listRows) Get(sortKey []byte) (rediscmd.Row, bool) { return l.getRow(sortKey, true) }

func (l listRows) GetElement([]byte) ([]byte, bool) {
	l.hasMiss = true
	return nil, false
}

package rowcache

import (
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// Read is an operation on a declared partition for which IsCacheableRead is true.
type Read struct {
	Operation   *wire.Operation
	RoutingHash uint64
	// TaskIndex is the caller's.
	TaskIndex int32
	// IsHit is set by LookUp, and cleared by Validate if the rows have not lasted.
	IsHit bool
	// The result of a hit, which is valid only after Validate. Value is immutable.
	IsAbsent bool
	Value    []byte
	Version  uint64
	// row is the one that a get has hit.
	row *row
	// programRows are those that a Redis read has seen.
	programRows []*row
}

// Lookup has the cached reads of one request, all of one namespace. It must not be used concurrently.
type Lookup struct {
	NamespaceID uint32
	Reads       []Read
	// generation is that of the cache at LookUp, and nodeIDs are the nodes that it has caught up with since.
	generation uint64
	nodeIDs    []uint64
}

func (l *Lookup) getPartition(read *Read) Partition {
	return Partition{NamespaceID: l.NamespaceID, Key: read.Operation.PartitionKey, RoutingHash: read.RoutingHash}
}

// LookUp must precede the request's frames. It finds nothing in a cache from before minGeneration.
func (c *Cache) LookUp(lookup *Lookup, minGeneration uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	lookup.generation = c.GetPosition().Generation
	if lookup.generation < minGeneration || len(c.pairs) == 0 {
		return
	}
	budgetBytes := maxProgramBytes
	for index := range lookup.Reads {
		read := &lookup.Reads[index]
		if read.Operation.Type == wire.OpGet {
			c.getLocked(lookup.getPartition(read), read)
		} else {
			c.runProgramLocked(lookup.getPartition(read), read, &budgetBytes)
		}
	}
	lookup.keepOrder()
}

func (c *Cache) getLocked(owner Partition, read *Read) {
	found := c.useRowLocked(owner, read.Operation.SortKey, false)
	read.IsHit, read.row = found != nil, found
	if read.IsHit {
		read.IsAbsent = found.version == 0
		read.Value = found.value
		read.Version = found.version
	}
}

// keepOrder makes all reads of a partition miss if one does and one is a Redis read. A hit could otherwise be older than an earlier
// miss of the same row. Gets of one row always agree.
func (l *Lookup) keepOrder() {
	if !slices.ContainsFunc(l.Reads, func(read Read) bool { return read.Operation.Type != wire.OpGet }) {
		return
	}
	hasMiss, hasProgram := map[uint64]bool{}, map[uint64]bool{}
	for _, read := range l.Reads {
		hasMiss[read.RoutingHash] = hasMiss[read.RoutingHash] || !read.IsHit
		hasProgram[read.RoutingHash] = hasProgram[read.RoutingHash] || read.Operation.Type != wire.OpGet
	}
	for index := range l.Reads {
		if read := &l.Reads[index]; hasMiss[read.RoutingHash] && hasProgram[read.RoutingHash] {
			read.IsHit = false
		}
	}
}

// RecordReport applies the report of a response to one of the request's frames, which may be nil.
func (c *Cache) RecordReport(lookup *Lookup, report *wire.CacheReport) {
	if !c.Apply(report.GetUpdate()) || report.Update.Generation != lookup.generation {
		return
	}
	for _, nodeID := range [...]uint64{report.NodeId, report.ConfirmingNodeId} {
		if nodeID != 0 && !slices.Contains(lookup.nodeIDs, nodeID) {
			lookup.nodeIDs = append(lookup.nodeIDs, nodeID)
		}
	}
}

// ListNodes returns the nodes whose reports count.
func (l *Lookup) ListNodes() []uint64 { return l.nodeIDs }

// Validate reports whether the reports so far include a listed pair. If they do, the reads that are still hits have their results.
func (c *Cache) Validate(lookup *Lookup) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if lookup.generation != c.GetPosition().Generation || !c.containsPairLocked(lookup.nodeIDs) {
		return false
	}
	for index := range lookup.Reads {
		switch read := &lookup.Reads[index]; {
		case !read.IsHit:
		case read.Operation.Type == wire.OpGet:
			// A row that leaves the cache becomes invalid. A published value or a fill may have replaced it.
			if !read.row.isValid() {
				c.getLocked(lookup.getPartition(read), read)
			}
		default:
			// A program reads its rows at one moment, and a later fill could show it half of a write.
			read.IsHit = !slices.ContainsFunc(read.programRows, func(seen *row) bool { return !seen.isValid() })
		}
	}
	lookup.keepOrder()
	return true
}

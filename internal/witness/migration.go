package witness

import (
	"slices"
	"unsafe"
)

// firstLayoutMagic names the layout of release bddeed1, which has the same header.
const firstLayoutMagic = 0x6b76_7769_746e_0001

// A firstLayoutSlot has one position in each record: the later of the synced and the committed entry. As a synced position, that
// asks no less of the disk than the two positions of a Record do.
type firstLayoutSlot struct {
	shardID, replicaID, current uint64
	records                     [2]struct{ generation, term, logTerm, logIndex uint64 }
}

// migrateFirstLayout converts memory of the first layout, with its ID and generation. Memory that does not fit keeps its magic.
func (w *Witness) migrateFirstLayout() {
	slotCount := w.header.slotCount.Load()
	if w.header.magic.Load() != firstLayoutMagic || slotCount > uint64(len(w.slots)) || w.memory.Reserve(headerBytes+int(slotCount)*slotBytes) != nil {
		return
	}
	previousSlots := slices.Clone(unsafe.Slice((*firstLayoutSlot)(unsafe.Pointer(unsafe.SliceData(w.slots))), slotCount))
	// The layouts overlap, so no process may read the slots until all are converted.
	w.header.magic.Store(0)
	for index, previous := range previousSlots {
		slot := &w.slots[index]
		slot.shardID.Store(previous.shardID)
		slot.replicaID.Store(previous.replicaID)
		slot.current.Store(0)
		if previous.current == 1 || previous.current == 2 {
			record := previous.records[previous.current-1]
			slot.Store(Record{Generation: record.generation, Term: record.term, LogTerm: record.logTerm, LogIndex: record.logIndex})
		}
	}
	w.header.magic.Store(layoutMagic)
}

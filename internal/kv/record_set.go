package kv

import (
	"iter"
	"slices"

	"github.com/RaduBerinde/btreemap"
)

// A recordSet maps keys to encoded request records. Most batches never look one up, so it sorts them only
// for a lookup. A nil set is empty and read-only.
type recordSet struct {
	sorted *btreemap.BTreeMap[[]byte, []byte]
	// unsorted is more recent than sorted.
	unsorted []keyedRecord
}

type keyedRecord struct {
	key, encoded []byte
}

func (s *recordSet) setRecord(key, encoded []byte) {
	s.unsorted = append(s.unsorted, keyedRecord{key, encoded})
}

// sortRecords returns the tree, which has every record until the next setRecord.
func (s *recordSet) sortRecords() *btreemap.BTreeMap[[]byte, []byte] {
	for _, added := range s.unsorted {
		s.sorted.ReplaceOrInsert(added.key, added.encoded)
	}
	s.unsorted = slices.Delete(s.unsorted, 0, len(s.unsorted))
	return s.sorted
}

func (s *recordSet) getRecord(key []byte) (encoded []byte, found bool) {
	if s != nil {
		_, encoded, found = s.sortRecords().Get(key)
	}
	return encoded, found
}

// seekKey returns the least key at or above lower, or nil.
func (s *recordSet) seekKey(lower []byte) []byte {
	if s != nil {
		for key := range s.sortRecords().Ascend(btreemap.GE(lower), btreemap.Max[[]byte]()) {
			return key
		}
	}
	return nil
}

// listRecords may repeat a key, whose last record is then the current one.
func (s *recordSet) listRecords() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, encoded []byte) bool) {
		for key, encoded := range s.sorted.Ascend(btreemap.Min[[]byte](), btreemap.Max[[]byte]()) {
			if !yield(key, encoded) {
				return
			}
		}
		for _, added := range s.unsorted {
			if !yield(added.key, added.encoded) {
				return
			}
		}
	}
}

func (s *recordSet) reset() {
	s.sorted.Clear(true)
	s.unsorted = slices.Delete(s.unsorted, 0, len(s.unsorted))
}

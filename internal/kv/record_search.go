package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/engine"
	"github.com/kiwave/kvgate/internal/wire"
)

// findRecordOfAnySpelling chooses among several records only if wire.EntryVersion1 wrote them. It prefers
// the retried operation, then a write that was applied, then a failure to a fence, then the ID's own spelling.
func (v *view) findRecordOfAnySpelling(id requestID, key []byte, digest requestDigest) (best *record, err error) {
	own, err := decodeDataKey(key)
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	search := recordSearch{id: id, namespaceID: own.namespaceID, first: own.position, last: own.position}
	if err := search.run(v, func(found []byte, decoded dataKey) bool {
		if bytes.Equal(decoded.suffix, own.suffix) {
			keys = append(keys, bytes.Clone(found))
		}
		return true
	}); err != nil {
		return nil, err
	}
	var bestRank uint64
	for _, found := range keys {
		stored, err := v.getRecord(found)
		if err != nil {
			return nil, err
		}
		isRetried := !stored.isFence && stored.digest.matches(digest)
		rank := encodeFlag(isRetried, 1<<3) | stored.getRank()<<1 | encodeFlag(bytes.Equal(found, key), 1)
		if best == nil || rank > bestRank {
			best, bestRank = stored, rank
		}
	}
	return best, nil
}

// seekRecordKey returns the least stored or pending key at or above lower, or nil. It is valid until the
// view's next read.
func (v *view) seekRecordKey(lower []byte) ([]byte, error) {
	pending := v.pendingRecords.seekKey(lower)
	if v.hidesStoredRecords {
		return pending, nil
	}
	if err := v.drainShard(); err != nil {
		return nil, err
	}
	iterator, err := v.openIterator()
	if err != nil {
		return nil, err
	}
	if !iterator.SeekGE(lower) || pending != nil && bytes.Compare(pending, iterator.Key()) < 0 {
		return pending, iterator.Error()
	}
	return iterator.Key(), nil
}

// A recordSearch finds the legacy records of id, in all its spellings, at the positions from first to last. It
// skips from each key that it finds to the next one that could match, so it seeks about once per non-empty
// bucket, and once more for each letter that the ID shares with a neighbor.
type recordSearch struct {
	id          requestID
	namespaceID uint32
	first, last uint64
}

// run calls visit, which must not use the view, for each record until it returns false.
func (s recordSearch) run(v *view, visit func(key []byte, decoded dataKey) bool) error {
	firstSpelling := s.id.raw
	if s.id.ignoresCase {
		firstSpelling = appendUpperCase(nil, s.id.raw)
	}
	_, upper := s.id.getLegacySegment().getBounds(&wire.HashRange{First: s.first, Last: s.last})
	next := append(s.appendPrefix(nil, s.first), firstSpelling...)
	for {
		key, err := v.seekRecordKey(next)
		if err != nil || key == nil || bytes.Compare(key, upper) >= 0 {
			return err
		}
		decoded, err := decodeDataKey(key)
		if err != nil {
			return engine.MarkCorruption(err)
		}
		next = s.appendPrefix(next[:0], decoded.position)
		var spelling []byte
		switch hasPrefix := bytes.HasPrefix(key, next); {
		case hasPrefix && s.id.isSpelledAs(decoded.name):
			if !visit(key, decoded) {
				return nil
			}
			next = append(append(next[:0], key...), 0)
			continue
		case hasPrefix:
			spelling = s.id.findSpellingAbove(decoded.name)
		case bytes.Compare(key, next) < 0:
			spelling = firstSpelling
		}
		if spelling == nil {
			if decoded.position|bucketMask >= s.last {
				return nil
			}
			next, spelling = s.appendPrefix(next[:0], (decoded.position|bucketMask)+1), firstSpelling
		}
		next = append(next, spelling...)
	}
}

// appendPrefix appends a record key up to the bytes of its ID.
func (s recordSearch) appendPrefix(buffer []byte, position uint64) []byte {
	buffer = s.id.getLegacySegment().appendNamespace(buffer, position, s.namespaceID)
	return binary.AppendUvarint(buffer, uint64(len(s.id.raw)))
}

// getCases returns the two ways to write the ID's byte at index, in order. They may be equal.
func (id requestID) getCases(index int) [2]byte {
	character := id.raw[index]
	if upper := toUpperCase(character); id.ignoresCase && 'A' <= upper && upper <= 'Z' {
		return [2]byte{upper, upper + ('a' - 'A')}
	}
	return [2]byte{character, character}
}

// countSpelledBytes returns the length of the prefix of name that a spelling of the ID has too.
func (id requestID) countSpelledBytes(name []byte) (count int) {
	for ; count < min(len(name), len(id.raw)); count++ {
		if cases := id.getCases(count); !slices.Contains(cases[:], name[count]) {
			break
		}
	}
	return count
}

func (id requestID) isSpelledAs(name []byte) bool {
	return len(name) == len(id.raw) && id.countSpelledBytes(name) == len(name)
}

// findSpellingAbove returns the least spelling of the ID that is above name, which has its length, or nil.
func (id requestID) findSpellingAbove(name []byte) []byte {
	for index := min(id.countSpelledBytes(name), len(name)-1); index >= 0; index-- {
		for _, character := range id.getCases(index) {
			if character <= name[index] {
				continue
			}
			spelling := append(append(make([]byte, 0, len(name)), name[:index]...), character)
			for len(spelling) < len(name) {
				spelling = append(spelling, id.getCases(len(spelling))[0])
			}
			return spelling
		}
	}
	return nil
}

func toUpperCase(character byte) byte {
	if 'a' <= character && character <= 'z' {
		return character - ('a' - 'A')
	}
	return character
}

func appendUpperCase(buffer, text []byte) []byte {
	for _, character := range text {
		buffer = append(buffer, toUpperCase(character))
	}
	return buffer
}

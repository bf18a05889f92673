package kv

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/kiwave/kvgate/internal/kv/cache"
)

// A consumer that keeps up would drain its shard's write buffer at each poll, and seek once per bucket and level. So a replica
// that has such a consumer also keeps its latest changes in memory, in version order. See journal/change-feed.md.

const (
	// changeTailFraction bounds the part of the row cache's memory that the tails of a node take.
	changeTailFraction = 16
	// tailPageCount is about the number of pages in all tails together.
	tailPageCount = 1024
)

// changeTails has the memory of a node's tails. When that is used up, the oldest page of any tail goes.
type changeTails struct {
	capacityBytes int
	// rowCache is charged for the pages.
	rowCache *cache.Cache
	// mutex also guards each changeTail.
	mutex     sync.Mutex
	sizeBytes int
	// owners has an element for each page, the oldest first.
	owners []*changeTail
}

// A changeTail is the end of one shard's changes.
//
// Invariant: while isActive is set, pages has each change after startVersion that the shard's state includes.
type changeTail struct {
	isActive     bool
	startVersion uint64
	pages        []tailPage
	// readPageCount counts the pages that the last read has seen, and the next one. Once they have gone, no consumer keeps up.
	readPageCount int
}

type tailPage struct {
	// records has each key, followed by the value with its size. Commits only append to it.
	records     []byte
	lastVersion uint64
}

// addChanges must precede the publication of their state. previousVersion is that of the change before them.
func (s *changeTails) addChanges(tail *changeTail, changes []addedChange, previousVersion uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if tail.readPageCount == 0 {
		tail.isActive = false
		return
	}
	if !tail.isActive {
		// Reads skip its remaining pages, whose versions are lower.
		tail.isActive = true
		tail.startVersion = previousVersion
	}
	for _, change := range changes {
		sizeBytes, last := len(change.key)+binary.MaxVarintLen32+len(change.value), len(tail.pages)-1
		if last < 0 || cap(tail.pages[last].records)-len(tail.pages[last].records) < sizeBytes {
			page := tailPage{records: make([]byte, 0, max(sizeBytes, s.capacityBytes/tailPageCount))}
			tail.pages = append(tail.pages, page)
			s.owners = append(s.owners, tail)
			s.chargeLocked(cap(page.records))
			last++
		}
		tail.pages[last] = tailPage{appendSized(append(tail.pages[last].records, change.key...), change.value), change.version}
		for s.sizeBytes > s.capacityBytes {
			s.evictPageLocked()
		}
	}
}

func (s *changeTails) chargeLocked(sizeBytes int) {
	s.sizeBytes += sizeBytes
	s.rowCache.ChargeBytes(sizeBytes)
}

func (s *changeTails) evictPageLocked() {
	tail := s.owners[0]
	s.chargeLocked(-cap(tail.pages[0].records))
	tail.startVersion = max(tail.startVersion, tail.pages[0].lastVersion)
	tail.readPageCount = max(tail.readPageCount-1, 0)
	tail.pages[0] = tailPage{}
	tail.pages = tail.pages[1:]
	s.owners[0] = nil
	s.owners = s.owners[1:]
}

// findPages returns the pages with the changes after version, if the tail has them all. Otherwise it will have the next ones.
func (s *changeTails) findPages(tail *changeTail, version uint64) (pages []tailPage, isCovered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tail.readPageCount = len(tail.pages) + 1
	if !tail.isActive || version < tail.startVersion {
		return nil, false
	}
	index, _ := slices.BinarySearchFunc(tail.pages, version+1, func(page tailPage, nextVersion uint64) int {
		return cmp.Compare(page.lastVersion, nextVersion)
	})
	return slices.Clone(tail.pages[index:]), true
}

// readTail is readBucket for any hashes, from r.tailPages.
func (r *changeReader) readTail(first, last, version, targetVersion uint64) (reachedVersion uint64, err error) {
	if r.remainingBytes <= 0 {
		return version, nil
	}
	r.remainingBytes -= changeSeekBytes
	for _, page := range r.tailPages {
		for rest := page.records; len(rest) > 0 && page.lastVersion > version; {
			var value []byte
			key := rest[:changeKeyBytes]
			value, rest, _ = cutSized(rest[changeKeyBytes:])
			changeVersion, hash, _ := decodeChangeKey(key)
			if changeVersion > targetVersion {
				return targetVersion, nil
			}
			if changeVersion <= version {
				continue
			}
			if first <= hash && hash <= last && getChangeNamespaceID(key) == r.namespaceID {
				if err := r.addChange(key, value, hash, changeVersion); err != nil {
					return 0, err
				}
			}
			if r.remainingBytes -= changeStepBytes; r.remainingBytes <= 0 {
				return changeVersion, nil
			}
		}
	}
	return targetVersion, nil
}

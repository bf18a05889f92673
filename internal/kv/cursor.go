package kv

import (
	"bytes"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kiwave/kvgate/internal/kv/layout"
)

type cursorState uint8

const (
	// cursorAtRow: key and row are valid until the cursor moves.
	cursorAtRow cursorState = iota
	// cursorPaused: the key budget is spent. Every row up to and including key has been returned.
	cursorPaused
	cursorExhausted
)

// A cursorPosition is the result of advancing a cursor.
type cursorPosition struct {
	state cursorState
	key   []byte
	row   layout.Row
}

// A storedCursor iterates over the committed rows of a key range and visits a bounded number of
// keys, point tombstones included.
//
// Pebble skips tombstones inside one step, and can pause only at a limit key. It does report each
// key to IterOptions.SkipPoint, so observeKey counts them and then overwrites the limit in place.
// If Pebble ever copied the limit, scans would lose their bound but stay correct.
type storedCursor struct {
	iterator *pebble.Iterator
	// skipsOtherHashes lets a scan of one hash use filtered. That costs about a microsecond, and saves reads of blocks.
	skipsOtherHashes bool
	filtered         filteredIterator
	// active is the iterator of the current key range.
	active       *pebble.Iterator
	lower, upper []byte
	reverse      bool
	isStarted    bool
	// remainingKeyCount is positive while observeKey is counting.
	remainingKeyCount int
	isBudgetSpent     bool
	// lastKey is the most recent key within the budget, or the row that was returned after it.
	lastKey []byte
	limit   [1]byte
}

// start positions the cursor before the keys from lower up to but excluding upper.
func (c *storedCursor) start(lower, upper []byte, reverse bool, maxKeyCount int) {
	c.active = c.selectIterator(lower, upper)
	c.lower, c.upper, c.reverse = lower, upper, reverse
	c.isStarted, c.isBudgetSpent = false, false
	c.remainingKeyCount = maxKeyCount + 1
	c.lastKey = c.lastKey[:0]
	if c.limit[0] = 0; !reverse {
		c.limit[0] = math.MaxUint8
	}
}

// stop returns the iterator to unbounded seeks.
func (c *storedCursor) stop() {
	c.remainingKeyCount = 0
	c.iterator.SetBounds(nil, nil)
}

// observeKey is the iterator's SkipPoint function. It skips nothing.
func (c *storedCursor) observeKey(key []byte) bool {
	if c.remainingKeyCount == 0 || bytes.Equal(key, c.lastKey) {
		return false
	}
	if c.remainingKeyCount--; c.remainingKeyCount > 0 {
		c.lastKey = append(c.lastKey[:0], key...)
	} else {
		c.isBudgetSpent = true
		c.limit[0] = ^c.limit[0]
	}
	return false
}

func (c *storedCursor) readNext() (cursorPosition, error) {
	validity := pebble.IterAtLimit
	if !c.isBudgetSpent {
		validity = c.stepIterator()
	}
	switch validity {
	case pebble.IterValid:
		if c.isBudgetSpent {
			c.lastKey = append(c.lastKey[:0], c.active.Key()...)
		}
		stored, err := readRow(c.active)
		return cursorPosition{state: cursorAtRow, key: c.active.Key(), row: stored}, err
	case pebble.IterAtLimit:
		return cursorPosition{state: cursorPaused, key: c.lastKey}, c.active.Error()
	default:
		return cursorPosition{state: cursorExhausted}, c.active.Error()
	}
}

func (c *storedCursor) stepIterator() pebble.IterValidityState {
	wasStarted := c.isStarted
	c.isStarted = true
	switch {
	case wasStarted && c.reverse:
		return c.active.PrevWithLimit(c.limit[:])
	case wasStarted:
		return c.active.NextWithLimit(c.limit[:])
	case c.reverse:
		return c.active.SeekLTWithLimit(c.upper, c.limit[:])
	default:
		return c.active.SeekGEWithLimit(c.lower, c.limit[:])
	}
}

// A mergedCursor iterates over the committed rows as an overlay changes them. It returns a row
// that the overlay deletes as an absent row, so that the caller can count it.
type mergedCursor struct {
	stored  segmentCursor
	pending *overlay
	// lower and upper bound the overlay's rows that have not been returned.
	lower, upper []byte
	head         cursorPosition
	hasHead      bool
	reverse      bool
	advanceCount uint64
}

func (c *mergedCursor) startSegment(lower, upper []byte, reverse bool) {
	c.lower, c.upper, c.reverse, c.hasHead = lower, upper, reverse, false
	c.stored.startSegment(lower, upper, reverse)
}

func (c *mergedCursor) countSteps() uint64 {
	return c.stored.countSteps() + c.advanceCount
}

func (c *mergedCursor) readNext() (cursorPosition, error) {
	c.advanceCount++
	if !c.hasHead {
		var err error
		if c.head, err = c.stored.readNext(); err != nil {
			return cursorPosition{}, err
		}
		c.hasHead = true
	}
	key, pending := c.pending.findFirstRow(c.lower, c.upper, c.reverse)
	if key == nil || c.isHeadBefore(key) {
		c.hasHead = false
		if c.pending.hasDeletedPrefixOf(c.head.key) {
			c.head.row = layout.Row{}
		}
		return c.head, nil
	}
	if c.reverse {
		c.upper = key
	} else {
		c.lower = layout.GetSuccessor(key)
	}
	c.hasHead = c.head.state != cursorAtRow || !bytes.Equal(key, c.head.key)
	return cursorPosition{state: cursorAtRow, key: key, row: pending}, nil
}

func (c *mergedCursor) isHeadBefore(key []byte) bool {
	if c.head.state == cursorExhausted {
		return false
	}
	if c.reverse {
		return bytes.Compare(c.head.key, key) > 0
	}
	return bytes.Compare(c.head.key, key) < 0
}

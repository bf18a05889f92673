package redisscript

import (
	"fmt"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	lua "github.com/yuin/gopher-lua"
)

// A table divides its keys between an array and a chained scatter table, and resizes them at the same stores as Lua 5.1 does.
// The length of a table with holes depends on those sizes, and so do the results of table.insert and unpack.
//
// A traversal visits the array and the indexes that continue it, and then the other keys in the order of their insertion.
type table struct {
	metatable *table
	array     []lua.LValue
	// nodes has no elements or a power of two. None from freeLimit on is free.
	nodes     []hashNode
	freeLimit int
	// oldest and newest are the ends of the list of entries.
	oldest, newest *entry
	// sequenceLimit is the lowest index without a slot, or 0 if that has not been computed since the last insertion.
	sequenceLimit int
	// owner is the run that has stored into the table, or nil.
	owner      *execution
	isReadOnly bool
}

// checkCancellation accompanies each step along a collision chain, because a script can put all keys into one.
func (t *table) checkCancellation() {
	if t.owner != nil {
		t.owner.checkCancellation()
	}
}

// A hashNode is free if it has no entry. next is the following node of its collision chain.
type hashNode struct {
	*entry
	next *hashNode
}

// An entry whose value is lua.LNil stays until an insertion needs its node, so that a traversal can continue from it.
type entry struct {
	key, value   lua.LValue
	hash         uint32
	older, newer *entry
}

func (t *table) String() string       { return fmt.Sprintf("table: %p", t) }
func (t *table) Type() lua.LValueType { return lua.LTTable }

func newTable(arraySize, entryCount int) *table {
	t := &table{}
	t.resize(arraySize, entryCount)
	return t
}

var referenceSeed = maphash.MakeSeed()

func computeHash(key lua.LValue) uint32 {
	switch key := key.(type) {
	case lua.LString:
		return uint32(xxhash.Sum64String(string(key)))
	case lua.LNumber:
		if key == 0 {
			return 0
		}
		encoded := math.Float64bits(float64(key))
		return uint32(encoded) + uint32(encoded>>32)
	case lua.LBool:
		if key {
			return 1
		}
		return 0
	}
	return uint32(maphash.Comparable(referenceSeed, key))
}

// getMainNode returns the first node of the chain of key. t.nodes must not be empty.
func (t *table) getMainNode(key lua.LValue, hash uint32) *hashNode {
	mask := uint32(len(t.nodes) - 1)
	if _, isNumber := key.(lua.LNumber); isNumber {
		return &t.nodes[hash%(mask|1)]
	}
	return &t.nodes[hash&mask]
}

// getArrayIndex returns key if an array can be long enough for it, or else 0.
func getArrayIndex(key lua.LValue) int {
	if number, isNumber := key.(lua.LNumber); isNumber && number >= 1 && number <= MaxAllocatedBytes && number == lua.LNumber(int(number)) {
		return int(number)
	}
	return 0
}

func (t *table) findEntry(key lua.LValue) *entry {
	if len(t.nodes) == 0 {
		return nil
	}
	hash := computeHash(key)
	for node := t.getMainNode(key, hash); node != nil && node.entry != nil; node = node.next {
		if node.hash == hash && node.key == key {
			return node.entry
		}
		t.checkCancellation()
	}
	return nil
}

// findSlot returns the address of the value of key, or nil.
func (t *table) findSlot(key lua.LValue) *lua.LValue {
	if index := getArrayIndex(key); index > 0 && index <= len(t.array) {
		return &t.array[index-1]
	}
	if found := t.findEntry(key); found != nil {
		return &found.value
	}
	return nil
}

func (t *table) getValue(key lua.LValue) lua.LValue {
	if slot := t.findSlot(key); slot != nil {
		return *slot
	}
	return lua.LNil
}

func (t *table) getElement(index int) lua.LValue {
	if index > 0 && index <= len(t.array) {
		return t.array[index-1]
	}
	return t.getValue(lua.LNumber(index))
}

func (t *table) setValue(key, value lua.LValue) {
	*t.ensureSlot(key) = value
}

// ensureSlot is findSlot, but inserts a missing key with the value lua.LNil. key must be neither nil nor NaN.
func (t *table) ensureSlot(key lua.LValue) *lua.LValue {
	if slot := t.findSlot(key); slot != nil {
		return slot
	}
	added := &entry{key: key, value: lua.LNil, hash: computeHash(key)}
	if !t.assignNode(added) {
		t.rehash(key)
		return t.ensureSlot(key)
	}
	t.linkEntry(added)
	return &added.value
}

// assignNode reports false if added needs a free node and there is none.
func (t *table) assignNode(added *entry) bool {
	if t.sequenceLimit = 0; len(t.nodes) == 0 {
		return false
	}
	main := t.getMainNode(added.key, added.hash)
	if main.entry == nil || main.value == lua.LNil {
		if main.entry != nil {
			t.unlinkEntry(main.entry)
		}
		main.entry = added
		return true
	}
	for t.freeLimit > 0 && t.nodes[t.freeLimit-1].entry != nil {
		t.freeLimit--
	}
	if t.freeLimit == 0 {
		return false
	}
	free, previous := &t.nodes[t.freeLimit-1], t.getMainNode(main.key, main.hash)
	if previous == main {
		*free, main.next = hashNode{added, main.next}, free
		return true
	}
	// The entry in main belongs to another chain, so it moves.
	for previous.next != main {
		t.checkCancellation()
		previous = previous.next
	}
	*free, *main, previous.next = *main, hashNode{entry: added}, free
	return true
}

func (t *table) linkEntry(added *entry) {
	if added.older, t.newest = t.newest, added; added.older == nil {
		t.oldest = added
	} else {
		added.older.newer = added
	}
}

func (t *table) unlinkEntry(removed *entry) {
	if removed.older == nil {
		t.oldest = removed.newer
	} else {
		removed.older.newer = removed.newer
	}
	if removed.newer == nil {
		t.newest = removed.older
	} else {
		removed.newer.older = removed.older
	}
}

// rehash makes room for addedKey. The array gets the largest power of two of which more than half would be in use.
func (t *table) rehash(addedKey lua.LValue) {
	// indexCounts[n] is the number of indexes above 2^(n-1) and up to 2^n.
	var indexCounts [32]int
	keyCount := 0
	countKey := func(index int) {
		if keyCount++; index > 0 {
			indexCounts[bits.Len(uint(index-1))]++
		}
	}
	countKey(getArrayIndex(addedKey))
	for offset, value := range t.array {
		if value != lua.LNil {
			countKey(offset + 1)
		}
	}
	for current := t.oldest; current != nil; current = current.newer {
		if current.value != lua.LNil {
			countKey(getArrayIndex(current.key))
		}
	}
	arraySize, elementCount, cumulativeCount := 0, 0, 0
	for exponent, count := range indexCounts {
		if cumulativeCount += count; cumulativeCount > 1<<exponent/2 {
			arraySize, elementCount = 1<<exponent, cumulativeCount
		}
	}
	t.resize(arraySize, keyCount-elementCount)
}

// resize requires that entryCount covers the keys outside the new array.
func (t *table) resize(arraySize, entryCount int) {
	oldArray, oldNodes := t.array, t.nodes
	if arraySize != len(oldArray) {
		t.array = slices.Repeat([]lua.LValue{lua.LNil}, arraySize)
		copy(t.array, oldArray)
	}
	if t.nodes = nil; entryCount > 0 {
		t.nodes = make([]hashNode, 1<<bits.Len(uint(entryCount-1)))
	}
	t.freeLimit, t.sequenceLimit = len(t.nodes), 0
	for offset := arraySize; offset < len(oldArray); offset++ {
		if oldArray[offset] != lua.LNil {
			t.setValue(lua.LNumber(offset+1), oldArray[offset])
		}
	}
	for _, node := range slices.Backward(oldNodes) {
		if node.entry == nil {
			continue
		}
		switch index := getArrayIndex(node.key); {
		case node.value == lua.LNil:
			t.unlinkEntry(node.entry)
		case index > 0 && index <= arraySize:
			t.array[index-1] = node.value
			t.unlinkEntry(node.entry)
		default:
			t.assignNode(node.entry)
		}
	}
}

// getLength returns the border that Lua's binary search finds: an index that is 0 or has a value, and whose successor has none.
func (t *table) getLength() int {
	present, absent := 0, len(t.array)
	if absent == 0 || t.array[absent-1] != lua.LNil {
		for present, absent = absent, absent+1; t.getElement(absent) != lua.LNil; {
			if present, absent = absent, 2*absent; absent > math.MaxInt32-2 {
				return t.countLeadingElements()
			}
		}
	}
	for absent-present > 1 {
		if middle := (present + absent) / 2; t.getElement(middle) == lua.LNil {
			absent = middle
		} else {
			present = middle
		}
	}
	return present
}

func (t *table) countLeadingElements() (count int) {
	for t.getElement(count+1) != lua.LNil {
		count++
	}
	return count
}

// isInSequence reports whether index and all lower ones have a slot. Assigning nil during a traversal does not change that.
func (t *table) isInSequence(index int) bool {
	if index <= len(t.array) {
		return index > 0
	}
	if t.sequenceLimit == 0 {
		for t.sequenceLimit = len(t.array) + 1; t.findEntry(lua.LNumber(t.sequenceLimit)) != nil; {
			t.sequenceLimit++
		}
	}
	return index < t.sequenceLimit
}

// getNext returns the pair after key, or the first for lua.LNil. nextKey is lua.LNil at the end, and nil if t does not have key.
func (t *table) getNext(key lua.LValue) (nextKey, value lua.LValue) {
	current := t.oldest
	if index := getArrayIndex(key); key == lua.LNil || t.isInSequence(index) {
		for ; index < len(t.array); index++ {
			if t.array[index] != lua.LNil {
				return lua.LNumber(index + 1), t.array[index]
			}
		}
		for found := t.findEntry(lua.LNumber(index + 1)); found != nil; found = t.findEntry(found.key.(lua.LNumber) + 1) {
			if found.value != lua.LNil {
				return found.key, found.value
			}
		}
	} else if found := t.findEntry(key); found != nil {
		current = found.newer
	} else {
		return nil, nil
	}
	for ; current != nil; current = current.newer {
		if current.value != lua.LNil && !t.isInSequence(getArrayIndex(current.key)) {
			return current.key, current.value
		}
	}
	return lua.LNil, lua.LNil
}

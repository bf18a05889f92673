package wire

import (
	"bytes"
	"math/bits"
	"sync"
	"unsafe"
)

const (
	// Blocks have sizes that are powers of two. A SlicePool leaves a longer slice to the garbage collector.
	minBlockShift = 7
	maxBlockShift = 16
	// The blocks of AllocateResultBytes are multiples of that size, up to a response with the longest value.
	resultClassCount = MaxValueBytes>>maxBlockShift + 1
)

// An Arena owns the pooled memory of one request, so that serving it leaves little garbage
// (journal/cpu-cost.md). Its owner may call Release once nothing refers to that memory; otherwise the
// garbage collector frees it. The zero value is empty, and a nil Arena allocates on the heap. An Arena
// is not safe for concurrent use.
type Arena struct {
	blocks blockList
}

// A blockList is a linked list of blocks of any element type.
type blockList interface {
	// releaseFirst returns the first block to its pool, and returns the rest of the list.
	releaseFirst() blockList
	getLink() *blockList
}

// Release zeroes the arena's memory and returns it to the pools. The arena is empty afterwards.
func (a *Arena) Release() {
	for a != nil && a.blocks != nil {
		a.blocks = a.blocks.releaseFirst()
	}
}

// Adopt moves the memory of other to a. If a is nil, the garbage collector frees it.
func (a *Arena) Adopt(other *Arena) {
	if a == nil || other == nil {
		return
	}
	for other.blocks != nil {
		moved := other.blocks
		link := moved.getLink()
		other.blocks, *link, a.blocks = *link, a.blocks, moved
	}
}

// A SlicePool provides arenas with slices of one element type. The zero value is ready for use.
type SlicePool[Element any] struct {
	classes [maxBlockShift - minBlockShift + 1]sync.Pool
}

// A block's elements and pointers are zero while it is in its pool.
type block[Element any] struct {
	elements []Element
	// pointers is nil until a MessagePool uses the block. It then has the capacity of elements.
	pointers []*Element
	pool     *sync.Pool
	next     blockList
}

// Allocate returns count zero elements, without spare capacity, that are valid until arena is released.
func (p *SlicePool[Element]) Allocate(arena *Arena, count int) []Element {
	if acquired := p.tryAcquireBlock(arena, count); acquired != nil {
		return acquired.elements[:count:count]
	}
	return make([]Element, count)
}

// tryAcquireBlock returns nil if count elements belong on the heap.
func (p *SlicePool[Element]) tryAcquireBlock(arena *Arena, count int) *block[Element] {
	elementBytes := int(unsafe.Sizeof(*new(Element)))
	if arena == nil || count == 0 || count*elementBytes > 1<<maxBlockShift {
		return nil
	}
	shift := max(bits.Len(uint(count*elementBytes-1)), minBlockShift)
	return acquireBlock[Element](arena, &p.classes[shift-minBlockShift], count, 1<<shift/elementBytes)
}

// acquireBlock adds a block of pool with count elements to arena. All blocks of pool have capacity.
func acquireBlock[Element any](arena *Arena, pool *sync.Pool, count, capacity int) *block[Element] {
	acquired, _ := pool.Get().(*block[Element])
	if acquired == nil {
		acquired = &block[Element]{elements: make([]Element, capacity), pool: pool}
	}
	acquired.elements = acquired.elements[:count]
	acquired.next, arena.blocks = arena.blocks, acquired
	return acquired
}

func (b *block[Element]) getLink() *blockList { return &b.next }

func (b *block[Element]) releaseFirst() (rest blockList) {
	clear(b.elements)
	clear(b.pointers)
	b.pointers = b.pointers[:0]
	rest, b.next = b.next, nil
	b.pool.Put(b)
	return rest
}

// A MessagePool provides arenas with messages of one type, and with lists of them.
type MessagePool[Message any] struct {
	Structs  SlicePool[Message]
	Pointers SlicePool[*Message]
}

// Allocate returns a list of count zero messages.
func (p *MessagePool[Message]) Allocate(arena *Arena, count int) []*Message {
	var structs []Message
	var messages []*Message
	if acquired := p.Structs.tryAcquireBlock(arena, count); acquired == nil {
		structs, messages = make([]Message, count), make([]*Message, count)
	} else {
		if acquired.pointers == nil {
			acquired.pointers = make([]*Message, 0, cap(acquired.elements))
		}
		acquired.pointers = acquired.pointers[:count]
		structs, messages = acquired.elements, acquired.pointers[:count:count]
	}
	for index := range structs {
		messages[index] = &structs[index]
	}
	return messages
}

// The pools of the types that a request has one of per call or per shard.
var (
	BytePool      SlicePool[byte]
	OperationPool MessagePool[Operation]
	ResultPool    MessagePool[Result]
	ItemPool      MessagePool[Item]
	EvidencePool  MessagePool[ReadEvidence]
)

var resultClasses [resultClassCount]sync.Pool

// AllocateResultBytes is like BytePool.Allocate, but also pools large sizes. The garbage of a few large reads
// a second would otherwise grow the heap by its whole headroom (journal/limits.md).
func (a *Arena) AllocateResultBytes(sizeBytes int) []byte {
	classIndex := (sizeBytes - 1) >> maxBlockShift
	if a == nil || classIndex <= 0 || classIndex >= resultClassCount {
		return BytePool.Allocate(a, sizeBytes)
	}
	return acquireBlock[byte](a, &resultClasses[classIndex], sizeBytes, (classIndex+1)<<maxBlockShift).elements[:sizeBytes:sizeBytes]
}

// CopyBytes returns a copy of data that is valid until the arena is released.
func (a *Arena) CopyBytes(data []byte) []byte {
	if a == nil {
		return bytes.Clone(data)
	}
	copied := BytePool.Allocate(a, len(data))
	copy(copied, data)
	return copied
}

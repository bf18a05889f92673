package transport

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/quota"
)

// fragmentBuffer collects a fragmented message in pooled chunks. Its memory follows the bytes
// received, and the message is copied once, into a slice of its exact size.
type fragmentBuffer struct {
	charge quota.Charge
	chunks []*frameBuffer
	// sizeBytes also counts the bytes of a discarded message.
	sizeBytes   int
	isDiscarded bool
}

// append adds data, or discards the whole message if the budget does not cover it.
func (f *fragmentBuffer) append(data []byte) {
	f.sizeBytes += len(data)
	for len(data) > 0 && !f.isDiscarded {
		if len(f.chunks) == 0 || f.chunks[len(f.chunks)-1].size == largeBufferBytes {
			if f.isDiscarded = !f.charge.TryAdd(largeBufferBytes); f.isDiscarded {
				f.releaseChunks()
				return
			}
			f.chunks = append(f.chunks, acquireBuffer(largeBufferBytes))
		}
		chunk := f.chunks[len(f.chunks)-1]
		copiedBytes := copy(chunk.bytes[chunk.size:], data)
		chunk.size, data = chunk.size+copiedBytes, data[copiedBytes:]
	}
}

// takeMessage returns the message and empties the buffer.
func (f *fragmentBuffer) takeMessage() (payload []byte, isDiscarded bool) {
	parts := make([][]byte, len(f.chunks))
	for index, chunk := range f.chunks {
		parts[index] = chunk.bytes[:chunk.size]
	}
	payload, isDiscarded = bytes.Join(parts, nil), f.isDiscarded
	f.releaseChunks()
	f.sizeBytes, f.isDiscarded = 0, false
	return payload, isDiscarded
}

// moveMessage returns a buffer with the message and its charge, and empties f.
func (f *fragmentBuffer) moveMessage() *fragmentBuffer {
	moved := *f
	*f = fragmentBuffer{charge: quota.Charge{Pool: moved.charge.Pool, Tenant: moved.charge.Tenant, IsTransient: moved.charge.IsTransient}}
	return &moved
}

func (f *fragmentBuffer) releaseChunks() {
	for _, chunk := range f.chunks {
		releaseBuffer(chunk)
	}
	f.chunks = nil
	f.charge.Release()
}

// joiner joins and handles a connection's fragmented calls on a goroutine of their own, one at a time.
// That takes milliseconds, for which the reader would hold up every small call behind it.
type joiner struct {
	socket  *socket
	running sync.WaitGroup
	// isRunning is true whenever a wait for running could block.
	isRunning atomic.Bool
}

// startJoin waits for the previous message, and then passes this one to handle in the background.
func (j *joiner) startJoin(fragments *fragmentBuffer, handle func(payload []byte)) {
	j.waitUntilIdle()
	j.isRunning.Store(true)
	j.running.Go(func() {
		defer j.isRunning.Store(false)
		payload, _ := fragments.takeMessage()
		handle(payload)
	})
}

func (j *joiner) waitUntilIdle() {
	if j.isRunning.Load() {
		j.socket.prepareToBlock()
	}
	j.running.Wait()
}

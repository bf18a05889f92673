package transport

import (
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/wire"
)

// A FrameClass groups the methods by what their frames are for.
type FrameClass int

// The classes of frames.
const (
	// FramesData are those of the data path: operations, evidence, confirmations and Raft messages.
	FramesData FrameClass = iota
	// FramesProbe are the probes of gateways and storage nodes, and the transport's pings.
	FramesProbe
	FramesHeartbeat
	FramesControl
	FrameClassCount
)

func (c FrameClass) String() string {
	return [FrameClassCount]string{"data", "probe", "heartbeat", "control"}[c]
}

func classifyMethod(method wire.Method) FrameClass {
	switch method {
	case wire.Method_METHOD_EXECUTE, wire.Method_METHOD_PEER_BATCH, wire.Method_METHOD_CONFIRM_TERMS,
		wire.Method_METHOD_READ_CHANGES, wire.Method_METHOD_WAIT_FOR_CHANGE, wire.Method_METHOD_CACHE_LOG:
		return FramesData
	case wire.Method_METHOD_PROBE, wire.Method_METHOD_PROBE_STORAGE, pingMethod:
		return FramesProbe
	case wire.Method_METHOD_HEARTBEAT:
		return FramesHeartbeat
	default:
		return FramesControl
	}
}

// frameCounts is padded, because every event loop writes it and reads the fields beside it.
type frameCounts struct {
	_       [64]byte
	byClass [FrameClassCount]atomic.Uint64
	_       [64]byte
}

// countCall counts the response of a request in advance.
func (c *frameCounts) countCall(h header) {
	count := uint64(1)
	if h.kind == kindRequest {
		count = 2
	}
	c.byClass[classifyMethod(h.method)].Add(count)
}

// CountFrames returns the number of one-way messages, requests and their responses of a class. A message in fragments counts once.
func (s *Server) CountFrames(class FrameClass) uint64 {
	return s.frameCounts.byClass[class].Load()
}

package fault

import (
	"bufio"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// connectionLossRatio is the fraction of lost data responses that also break their connection.
const connectionLossRatio = 0.25

// relay copies frames between a dialer and a server, and applies the network's rules to them.
type relay struct {
	network        *Network
	address        string
	dialer, server net.Conn
	// interceptors maps a call ID to a func(frame) bool that sees each frame of the response and
	// reports whether to forward it.
	interceptors sync.Map
	dialedAt     time.Time
	isDropped    atomic.Bool
}

// startRelay returns the dialer's end of a relayed connection to server.
func startRelay(network *Network, address string, server net.Conn) net.Conn {
	dialerEnd, relayEnd := net.Pipe()
	r := &relay{network: network, address: address, dialer: relayEnd, server: server, dialedAt: time.Now()}
	go r.copyFrames(r.server, r.dialer, r.filterRequest, func(rules *Rules) bool { return slices.Contains(rules.BlockedTo, address) })
	go r.copyFrames(r.dialer, r.server, r.filterResponse, func(rules *Rules) bool { return slices.Contains(rules.BlockedFrom, address) })
	return dialerEnd
}

func (r *relay) closeConnections() {
	_, _ = r.dialer.Close(), r.server.Close()
}

// copyFrames runs one direction. The end of the stream is blocked like data.
func (r *relay) copyFrames(destination, source net.Conn, shouldForward func(frame) bool, isBlocked func(*Rules) bool) {
	defer func() {
		// The server's close is lost with the rest of a dropped flow.
		if source == r.dialer || !r.isDropped.Load() {
			r.closeConnections()
		}
	}()
	reader, buffer := bufio.NewReader(source), make([]byte, maxFrameBytes)
	if _, err := io.CopyN(destination, reader, prefaceBytes); err != nil {
		return
	}
	for {
		next, err := readFrame(reader, buffer)
		if r.dialedAt.Before(r.network.getRules().FlowsDroppedAt) {
			r.isDropped.Store(true)
		}
		if r.isDropped.Load() {
			if r.network.counts[droppedFrames].Add(1); err != nil {
				return
			}
			continue
		}
		r.network.waitWhile(nil, blockedFrames, isBlocked)
		if err == nil && shouldForward(next) {
			_, err = destination.Write(next)
		}
		if err != nil {
			return
		}
	}
}

func (r *relay) filterRequest(request frame) bool {
	rules, method := r.network.getRules(), request.getMethod()
	isWhole := request.getFlags() == flagsWholeMessage
	switch {
	case request.getKind() != kindRequest && request.getKind() != kindOneWay:
	case rules.HoldSnapshots && method == wire.Method_METHOD_SNAPSHOT:
		r.interceptors.Store(request.getCallID(), r.holdSnapshotResponse)
	case request.getKind() == kindRequest && rand.Float64() < rules.ResponseLossRatio:
		r.interceptors.Store(request.getCallID(), func(frame) bool { return r.loseResponse(method) })
	case isWhole && method == wire.Method_METHOD_EXECUTE && rand.Float64() < rules.LateRequestRatio:
		r.network.scheduleReplay(r.address, slices.Clone(request))
		return false
	case isWhole && rand.Float64() < rules.DuplicateRatio:
		r.duplicateRequest(slices.Clone(request))
	}
	return true
}

func (r *relay) filterResponse(response frame) bool {
	if response.getKind() < kindResponse || response.getKind() > kindDropped {
		return true
	}
	interceptor, exists := r.interceptors.Load(response.getCallID())
	if !exists {
		return true
	}
	if response.getFlags() != flagsFragment {
		r.interceptors.Delete(response.getCallID())
	}
	return interceptor.(func(frame) bool)(response)
}

// loseResponse breaks the connection of a control call, which is the only way for TCP to lose data.
// A data response can also vanish alone, inside a gateway or a proxy.
func (r *relay) loseResponse(method wire.Method) bool {
	r.network.counts[lostResponses].Add(1)
	if method != wire.Method_METHOD_EXECUTE || rand.Float64() < connectionLossRatio {
		r.closeConnections()
	}
	return false
}

func (r *relay) holdSnapshotResponse(response frame) bool {
	held := slices.Clone(response)
	go func() {
		r.network.waitWhile(nil, heldSnapshotChunks, func(rules *Rules) bool { return rules.HoldSnapshots })
		_, _ = r.dialer.Write(held) // A pipe does not interleave writes, and copyFrames handles a closed one.
	}()
	return false
}

func (r *relay) duplicateRequest(request frame) {
	switch request.getMethod() {
	case wire.Method_METHOD_EXECUTE:
		// A refusal covers the attempts that the sender knows of. A copy of a refused request is a
		// new attempt, which may apply, so only executed requests are copied.
		r.interceptors.Store(request.getCallID(), func(response frame) bool {
			if isExecuted(response) {
				r.network.scheduleReplay(r.address, request)
			}
			return true
		})
	case wire.Method_METHOD_PEER_BATCH, wire.Method_METHOD_HEARTBEAT, wire.Method_METHOD_CONFIRM_TERMS,
		wire.Method_METHOD_SNAPSHOT, wire.Method_METHOD_SHARD_ADMIN, wire.Method_METHOD_PUSH_CLUSTER_STATE,
		wire.Method_METHOD_PUSH_CLUSTER_DELTA, wire.Method_METHOD_CACHE_LOG:
		r.network.scheduleReplay(r.address, request)
	}
}

// isExecuted reports whether every operation in the response has a definite result.
func isExecuted(encoded frame) bool {
	response := &wire.Response{}
	if encoded.getKind() != kindResponse || encoded.getFlags() != flagsWholeMessage || response.UnmarshalVT(encoded.getPayload()) != nil {
		return false
	}
	return len(response.Results) > 0 && !slices.ContainsFunc(response.Results, func(result *wire.Result) bool {
		return result.Code != wire.CodeOK && result.Code != wire.CodeNotFound && result.Code != wire.CodeConditionFailed
	})
}

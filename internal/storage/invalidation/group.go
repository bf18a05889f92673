package invalidation

import (
	"sync"
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// groupTimeout is how long a node waits for the others of its group. The leader waits longer for that node.
const groupTimeout = idlePushInterval / 2

// groupPush collects the responses to a push that this node passes on.
type groupPush struct {
	mutex sync.Mutex
	// reply is nil once it has been called.
	reply        func(*wire.CacheLogResponse)
	response     *wire.CacheLogResponse
	pending      []transport.Pending
	pendingCount int
	timer        *time.Timer
}

// pushToGroup sends request to its group, and calls reply once with response, to which it adds the group's. It does not block.
func (r *router) pushToGroup(request *wire.CacheLogRequest, response *wire.CacheLogResponse, reply func(*wire.CacheLogResponse)) {
	host, nodeIDs := r.service.host, request.GroupNodeIds
	// The count includes this call, so that the push does not end before every request is sent.
	push := &groupPush{reply: reply, response: response, pendingCount: len(nodeIDs) + 1}
	state, responses := host.ClusterState(), make([]wire.CacheLogResponse, len(nodeIDs))
	request.GroupNodeIds, request.IsRelayed = nil, false
	push.mutex.Lock()
	defer push.mutex.Unlock()
	push.timer = time.AfterFunc(groupTimeout, push.expire)
	for index, nodeID := range nodeIDs {
		response.GroupResponses = append(response.GroupResponses, &responses[index])
		node := state.FindNode(nodeID)
		if node == nil {
			push.pendingCount--
			continue
		}
		request.ToNodeId = nodeID
		pending, err := r.pool.Get(host.FindAddress(node)).Start(wire.Method_METHOD_CACHE_LOG, request, func(payload []byte, err error) {
			push.recordResponse(&responses[index], payload, err)
		})
		if push.pending = append(push.pending, pending); err != nil {
			push.pendingCount--
		}
	}
	push.countResponseLocked()
}

func (p *groupPush) recordResponse(response *wire.CacheLogResponse, payload []byte, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reply == nil {
		return
	}
	if err == nil && response.UnmarshalVT(payload) != nil {
		response.Reset()
	}
	p.countResponseLocked()
}

func (p *groupPush) countResponseLocked() {
	if p.pendingCount--; p.pendingCount == 0 {
		p.timer.Stop()
		p.reply(p.response)
		p.reply = nil
	}
}

func (p *groupPush) expire() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reply == nil {
		return
	}
	for _, pending := range p.pending {
		pending.Cancel()
	}
	p.reply(p.response)
	p.reply = nil
}

package storage

import (
	"time"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// maxChangeWaiters bounds the waits of all gateways on one node. Each takes about 600 bytes, and no goroutine.
const maxChangeWaiters = 65_536

// handleWaitForChange returns no data, so it needs no confirmation of the leadership: a wrong answer only costs time.
func (n *Node) handleWaitForChange(call *transport.Call, request *wire.WaitForChangeRequest) {
	table := n.replicas.GetTable()
	position := table.FindByHash(request.Hash)
	if position < 0 || table.ByHash[position].GetLeadership() == nil {
		call.Reply(&wire.AdminResponse{Code: wire.CodeNotLeader})
		return
	}
	if n.changeWaiterCount.Add(1) > maxChangeWaiters {
		n.changeWaiterCount.Add(-1)
		call.Reply(&wire.AdminResponse{Code: wire.CodeOverloaded})
		return
	}
	reply := func() {
		n.changeWaiterCount.Add(-1)
		call.Reply(&wire.AdminResponse{})
	}
	timers := make(chan *time.Timer, 1)
	waiter := table.ByHash[position].GetShard().WaitForChange(request.NamespaceId, request.Hash, request.Version, func() {
		(<-timers).Stop()
		reply()
	})
	if waiter == nil {
		reply()
		return
	}
	timers <- time.AfterFunc(min(time.Duration(request.WaitMs)*time.Millisecond, wire.MaxChangeWait), func() {
		if waiter.Cancel() {
			reply()
		}
	})
}

package clienttest

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// A Fault is what happens to a call.
type Fault int

const (
	// NoFault lets the call run.
	NoFault Fault = iota
	// Overloaded refuses the call with client.ErrOverloaded and a retry hint.
	Overloaded
	// Unavailable refuses the call with client.ErrUnavailable.
	Unavailable
	// LostRequest does not run the call. A write gets client.ErrOutcomeUnknown, and a read the code "deadline_exceeded".
	LostRequest
	// LostResponse runs the call, and returns the same error as LostRequest.
	LostResponse
)

const (
	// controlTenant marks the Cluster's own requests, which get no fault.
	controlTenant = "clienttest-control"
	retryAfter    = 10 * time.Millisecond
	faultMessage  = "injected by clienttest"
)

// Call describes one operation of a client: a single call, an element of a Batch, or a whole AtomicBatch.
type Call struct {
	Namespace string
	// Key has no Sort for an AtomicBatch.
	Key     client.Key
	IsWrite bool
}

// InjectFaults makes selectFault decide the fault of each later call, except those that read the change feed. nil ends the faults.
// selectFault runs once before each call, concurrently if the calls are concurrent. It may block, or make calls of its own,
// to test one interleaving.
func (c *Cluster) InjectFaults(selectFault func(Call) Fault) {
	c.proxy.selectFault.Store(&selectFault)
}

// FailNextWrite replaces the injected faults with one, for the next write.
func (c *Cluster) FailNextWrite(fault Fault) {
	var isInjected atomic.Bool
	c.InjectFaults(func(call Call) Fault {
		if call.IsWrite && !isInjected.Swap(true) {
			return fault
		}
		return NoFault
	})
}

// A faultProxy serves the test's clients, which make one attempt per call. It executes their operations with a client that
// retries, so that only the injected faults reach the test, and relays their other requests to the gateway.
type faultProxy struct {
	server      *transport.Server
	upstream    *client.Client
	gateway     *transport.Channel
	goroutines  sync.WaitGroup
	selectFault atomic.Pointer[func(Call) Fault]
}

func startFaultProxy(listener net.Listener, upstream *client.Client, gateway *transport.Channel) *faultProxy {
	p := &faultProxy{upstream: upstream, gateway: gateway}
	p.server = transport.NewServer(p.handleCall, transport.ServerOptions{})
	p.goroutines.Go(func() { _ = p.server.Serve(listener) }) // An in-memory listener fails only when it is closed.
	return p
}

func (p *faultProxy) close() error {
	p.server.Close()
	defer p.goroutines.Wait()
	return p.upstream.Close()
}

func (p *faultProxy) handleCall(call *transport.Call) {
	if call.Method == wire.Method_METHOD_EXECUTE {
		p.goroutines.Go(func() { p.executeRequest(call) })
		return
	}
	_, err := p.gateway.Start(call.Method, encodedMessage(call.Payload), func(payload []byte, err error) {
		if err != nil {
			call.Fail(err)
			return
		}
		call.Reply(encodedMessage(payload))
	})
	if err != nil {
		call.Fail(err)
	}
}

func (p *faultProxy) executeRequest(call *transport.Call) {
	request := &wire.Request{}
	if err := request.UnmarshalVT(call.Payload); err != nil {
		call.Fail(err)
		return
	}
	faults := p.selectFaults(request)
	relayed := &wire.Request{Namespace: request.Namespace, TimeoutUs: request.TimeoutUs}
	for index, fault := range faults {
		if fault.runsCall() {
			relayed.Operations = append(relayed.Operations, request.Operations[index])
		}
	}
	call.Reply(applyFaults(p.upstream.Execute(call.Context(), relayed), request.Operations, faults))
}

func (p *faultProxy) selectFaults(request *wire.Request) []Fault {
	faults := make([]Fault, len(request.Operations))
	for index, operation := range request.Operations {
		selectFault := p.selectFault.Load()
		if selectFault == nil || *selectFault == nil || request.Tenant == controlTenant {
			break
		}
		key := client.Key{Partition: string(operation.PartitionKey), Sort: string(operation.SortKey)}
		faults[index] = (*selectFault)(Call{Namespace: request.Namespace, Key: key, IsWrite: operation.IsWrite()})
	}
	return faults
}

func (f Fault) runsCall() bool {
	return f == NoFault || f == LostResponse
}

// applyFaults returns the response to operations. relayed has the results of those that ran.
func applyFaults(relayed *wire.Response, operations []*wire.Operation, faults []Fault) *wire.Response {
	response, relayedCount := &wire.Response{}, 0
	for index, fault := range faults {
		result := wire.NewUnanswered(operations[index], faultMessage)
		switch fault {
		case NoFault:
			result = relayed.ResultAt(relayedCount)
		case Overloaded:
			result = wire.NewRefusal(wire.CodeOverloaded, retryAfter, faultMessage)
		case Unavailable:
			result = wire.NewRefusal(wire.CodeUnavailable, retryAfter, faultMessage)
		case LostRequest, LostResponse:
		}
		if fault.runsCall() {
			relayedCount++
		}
		response.Results = append(response.Results, result)
	}
	return response
}

// An encodedMessage is relayed without decoding.
type encodedMessage []byte

func (m encodedMessage) SizeVT() int { return len(m) }

func (m encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(m):], m), nil
}

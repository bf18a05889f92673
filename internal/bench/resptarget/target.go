// Package resptarget sends a workload's gets and puts as GET and SET to one Redis endpoint.
//
// It sends no handshake, because twemproxy closes the connection at HELLO and CLIENT, which the client
// libraries send. It never retries, so each command is applied at most once.
package resptarget

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/bench/peer"
	"github.com/kiwave/kvgate/internal/bench/target"
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// Options configures a Target.
type Options struct {
	ConnectionCount int
	// IsPipelined sends each stage as one pipeline. Otherwise its calls are spread over the connections,
	// each of which has one command in flight.
	IsPipelined bool
	// ReusesLatest sends each pipeline on the idle connection that was used last, as the pools of redis-py,
	// go-redis and Jedis do. Otherwise the connections are used in rotation. It requires IsPipelined.
	ReusesLatest bool
	// NamesActions starts each pipeline with KVGATE.ACTION, which only a sidecar accepts.
	NamesActions bool
}

// Target implements target.Target.
type Target struct {
	options       Options
	jobs          chan job
	workers       sync.WaitGroup
	pipelineCount atomic.Uint64

	// With ReusesLatest, slots has an element per connection in use, and idle has the others.
	slots chan struct{}
	mutex sync.Mutex
	idle  []*connection
}

// A job is one round trip.
type job struct {
	ctx      context.Context
	requests []peer.Request
	done     *sync.WaitGroup
	// actionID is empty unless Options.NamesActions is set.
	actionID []byte
}

// New returns a target that connects to address on demand.
func New(address string, options Options) *Target {
	t := &Target{options: options, jobs: make(chan job, options.ConnectionCount)}
	if options.ReusesLatest {
		t.slots = make(chan struct{}, options.ConnectionCount)
		for range options.ConnectionCount {
			t.idle = append(t.idle, &connection{address: address})
		}
		return t
	}
	for range options.ConnectionCount {
		t.workers.Go(func() {
			owned := &connection{address: address}
			defer owned.close()
			for next := range t.jobs {
				owned.executeJob(next)
			}
		})
	}
	return t
}

// NewExecutor implements target.Target.
func (t *Target) NewExecutor() target.Executor { return &executor{target: t} }

// FrameCount implements target.Target.
func (t *Target) FrameCount() uint64 { return t.pipelineCount.Load() }

// AddGatewayLoads implements target.Fleet. It adds nothing, because the endpoint selects the gateways.
func (t *Target) AddGatewayLoads(map[string]target.GatewayLoad) {}

// Close implements target.Target. No stage may be in progress.
func (t *Target) Close() error {
	close(t.jobs)
	t.workers.Wait()
	for _, idle := range t.idle {
		idle.close()
	}
	return nil
}

func (t *Target) submitJob(next job) {
	if !t.options.ReusesLatest {
		t.jobs <- next
		return
	}
	t.slots <- struct{}{}
	t.mutex.Lock()
	latest := t.idle[len(t.idle)-1]
	t.idle = t.idle[:len(t.idle)-1]
	t.mutex.Unlock()
	latest.executeJob(next)
	t.mutex.Lock()
	t.idle = append(t.idle, latest)
	t.mutex.Unlock()
	<-t.slots
}

type executor struct {
	target   *Target
	requests []peer.Request
	done     sync.WaitGroup
	actionID []byte
}

func (e *executor) BeginAction(ctx context.Context, _ int) context.Context {
	if e.target.options.NamesActions {
		e.actionID = strconv.AppendUint(e.actionID[:0], rand.Uint64(), 16)
	}
	return ctx
}

func (e *executor) ExecuteStage(ctx context.Context, calls []target.Call) {
	e.requests = peer.AppendRequests(e.requests[:0], calls)
	jobSize := 1
	if e.target.options.IsPipelined {
		jobSize = max(len(e.requests), 1)
	}
	for start := 0; start < len(e.requests); start += jobSize {
		e.done.Add(1)
		e.target.submitJob(job{ctx, e.requests[start : start+jobSize], &e.done, e.actionID})
	}
	e.target.pipelineCount.Add(uint64(len(e.requests) / jobSize))
	e.done.Wait()
}

type connection struct {
	address string
	socket  net.Conn
	reader  *bufio.Reader
	output  []byte
}

func (c *connection) close() {
	if c.socket != nil {
		_ = c.socket.Close()
		c.socket = nil
	}
}

func (c *connection) executeJob(next job) {
	defer next.done.Done()
	if err := next.ctx.Err(); err != nil {
		for _, request := range next.requests {
			request.Call.Result = target.Result{Status: target.Refused, Err: err}
		}
		return
	}
	err := c.sendJob(next)
	if err == nil && len(next.actionID) > 0 {
		var named target.Result
		named, err = c.readResult()
		err = errors.Join(err, named.Err)
	}
	for index := 0; index < len(next.requests) && err == nil; index++ {
		next.requests[index].Call.Result, err = c.readResult()
	}
	if err != nil {
		peer.MarkUnknown(next.requests, err)
		c.close()
	}
}

func (c *connection) sendJob(next job) (err error) {
	if c.socket == nil {
		if c.socket, err = new(net.Dialer).DialContext(next.ctx, "tcp", c.address); err != nil {
			return err
		}
		c.reader = bufio.NewReaderSize(c.socket, 64<<10)
	}
	c.output = c.output[:0]
	if len(next.actionID) > 0 {
		c.output = rediscmd.AppendBulk(append(c.output, "*2\r\n$13\r\nKVGATE.ACTION\r\n"...), next.actionID)
	}
	for _, request := range next.requests {
		if request.Call.Kind == target.Get {
			c.output = rediscmd.AppendBulk(append(c.output, "*2\r\n$3\r\nGET\r\n"...), request.Key)
		} else {
			c.output = rediscmd.AppendBulk(rediscmd.AppendBulk(append(c.output, "*3\r\n$3\r\nSET\r\n"...), request.Key), request.Call.Value)
		}
	}
	deadline, _ := next.ctx.Deadline()
	if err := c.socket.SetDeadline(deadline); err != nil {
		return err
	}
	_, err = c.socket.Write(c.output)
	return err
}

func (c *connection) readResult() (target.Result, error) {
	line, err := c.reader.ReadSlice('\n')
	if err != nil {
		return target.Result{}, err
	}
	switch {
	case string(line) == "+OK\r\n":
		return target.Result{Status: target.OK}, nil
	case string(line) == "$-1\r\n":
		return target.Result{Status: target.NotFound}, nil
	case line[0] == rediscmd.TypeError:
		message, status := strings.TrimSpace(string(line[1:])), target.Unknown
		if strings.HasPrefix(message, "OVERLOADED ") || strings.HasPrefix(message, "UNAVAILABLE ") {
			status = target.Refused
		}
		return target.Result{Status: status, Err: errors.New(message)}, nil
	}
	length, err := strconv.Atoi(string(line[1:max(len(line)-2, 1)]))
	if err != nil || line[0] != rediscmd.TypeBulk || length < 0 || length > wire.MaxValueBytes {
		return target.Result{}, fmt.Errorf("reply=%.64q is not one of GET or SET", line)
	}
	value := make([]byte, length+2)
	_, err = io.ReadFull(c.reader, value)
	return target.Result{Status: target.OK, Value: value[:length]}, err
}

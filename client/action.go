package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// An admission ends at either bound, so that a job that lives in one action is shed like any other traffic.
const (
	maxAdmissionAge   = 2 * time.Minute
	maxAdmissionCalls = wire.MaxBatchOperations
)

// action is the state that the calls of one user action share, whichever clients they use.
type action struct {
	id       uint64
	priority int32
	// isImplicit is set if the action only joins the stages of a batch outside any action.
	isImplicit bool
	// admission is nil until a gateway has admitted a request.
	admission atomic.Pointer[actionAdmission]
	// renewalCount counts the admissions that have ended. Each one gives the action another rank.
	renewalCount atomic.Uint64
	// pendingStartCount counts the executions that wait for a gateway's decision on the action.
	pendingStartCount atomic.Int32
	// refusedUntil, from monotonic.ConvertToNanos, makes a refusal hold for the concurrent calls of the action.
	refusedUntil atomic.Int64
	// isCounted is set once this or an earlier process has counted the action for monitoring.
	isCounted atomic.Bool
	// isConcurrent is set once single calls of the action have overlapped.
	isConcurrent atomic.Bool
	// groupCount counts the sealed groups of its single calls, and latestWakeGroup has those that finished last.
	groupCount      atomic.Int64
	latestWakeGroup atomic.Pointer[wakeGroup]
}

// actionStart is what the later requests of an action repeat, so that they are charged to the flow that started it.
type actionStart struct {
	// origin refers to the tenant.
	origin, partition uint64
	level             float32
}

func (s *actionStart) describeInProgress(request *wire.Request) {
	request.ActionInProgress, request.ActionOrigin, request.ActionPartition, request.ShedLevel = true, s.origin, s.partition, s.level
}

type actionAdmission struct {
	actionStart
	expiresAt time.Time
	callCount atomic.Int64
}

func (a *action) recordAdmission(now time.Time, start actionStart) {
	a.admission.CompareAndSwap(nil, &actionAdmission{actionStart: start, expiresAt: now.Add(maxAdmissionAge)})
}

// spendAdmission returns the admission that covers callCount more calls, or nil.
func (a *action) spendAdmission(now time.Time, callCount int) *actionAdmission {
	current := a.admission.Load()
	if current == nil || current.callCount.Add(int64(callCount))-int64(callCount) < maxAdmissionCalls && now.Before(current.expiresAt) {
		return current
	}
	if a.admission.CompareAndSwap(current, nil) {
		a.renewalCount.Add(1)
	}
	return nil
}

type actionContextKey struct{}

// ActionOption configures an action.
type ActionOption func(*action)

// WithPriority sets the action's priority. Lower priorities are shed first; the default is 0.
func WithPriority(priority int32) ActionOption {
	return func(a *action) { a.priority = priority }
}

// WithAction returns a context whose calls belong to one new user action. Under overload the cluster
// admits or refuses an action at its first call, and then lets it finish, for up to 10,000 calls and
// 2 minutes. The context may be used with several clients, whatever their tenants.
func WithAction(ctx context.Context, options ...ActionOption) context.Context {
	created := &action{id: max(rand.Uint64(), 1)}
	for _, option := range options {
		option(created)
	}
	return context.WithValue(ctx, actionContextKey{}, created)
}

// EncodeAction returns the action of ctx as a short URL-safe string for ResumeAction, or "" if ctx has none.
// Send it to the services that the action calls. They can then charge load to the tenant that started it.
// It is also the value of the HTTP API's Kvgate-Action header.
func EncodeAction(ctx context.Context) string {
	current := findAction(ctx)
	if current == nil {
		return ""
	}
	header := &wire.Request{ActionId: current.id + current.renewalCount.Load(), Priority: current.priority}
	if admitted := current.admission.Load(); admitted != nil {
		admitted.describeInProgress(header)
	}
	return wire.EncodeAction(header)
}

// ResumeAction returns a context whose calls continue an action of another process. encoded is a result of
// EncodeAction. If it is empty, they belong to a new action.
func ResumeAction(ctx context.Context, encoded string) (context.Context, error) {
	if encoded == "" {
		return WithAction(ctx), nil
	}
	header := wire.DecodeAction(encoded)
	if header == nil {
		return ctx, newInvalidArgument("encoded=%.100q is not a result of EncodeAction", encoded)
	}
	return context.WithValue(ctx, actionContextKey{}, convertToAction(header)), nil
}

// convertToAction returns the action that header describes.
func convertToAction(header *wire.Request) *action {
	described := &action{id: header.ActionId, priority: header.Priority}
	if header.ActionInProgress {
		described.isCounted.Store(true)
		described.recordAdmission(time.Now(), actionStart{header.ActionOrigin, header.ActionPartition, header.ShedLevel})
	}
	return described
}

// describeAdmission returns what a gateway has answered to the action's first request, or nil. a may be nil.
func (a *action) describeAdmission() *wire.Load {
	if a != nil {
		if admitted := a.admission.Load(); admitted != nil {
			return &wire.Load{ActionOrigin: admitted.origin, AdmissionLevel: admitted.level}
		}
	}
	return nil
}

// findAction returns the action of ctx, or nil.
func findAction(ctx context.Context) *action {
	found, _ := ctx.Value(actionContextKey{}).(*action)
	return found
}

package invalidation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/cachelog"
	"github.com/kiwave/kvgate/internal/contexttime"
	"github.com/kiwave/kvgate/internal/storage/lifecycle"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// idlePushInterval separates the pushes that only find silent and restarted nodes, and is the timeout of every push.
	idlePushInterval = cachelog.SilenceTimeout / 4
	// pushRetryDelay doubles with each failure, up to idlePushInterval.
	pushRetryDelay = 4 * time.Millisecond
	// ungroupedDuration is how long a node that has failed its group gets pushes of its own.
	ungroupedDuration = 5 * time.Second
)

// recipient is a node that gets pushes: with its group while it answers, and otherwise from a goroutine of its own.
type recipient struct {
	wake           lifecycle.Signal
	isGrouped      bool
	ungroupedUntil time.Time
}

// pushSource returns the next request of a pusher, which may be nil. isUrgent is false if the request only checks that its
// nodes answer. The pusher ends unless isRunning.
type pushSource func() (request *wire.CacheLogRequest, isUrgent, isRunning bool)

func (l *leader) startPushersLocked() {
	for _, nodeID := range l.sequencer.ListRecipients() {
		if l.recipients[nodeID] == nil {
			added := &recipient{wake: lifecycle.NewSignal()}
			l.recipients[nodeID] = added
			l.spawnPusher(added.wake, func() (*wire.CacheLogRequest, bool, bool) { return l.buildDirectPushLocked(nodeID) })
		}
	}
	for len(l.groupWakes) < len(l.sequencer.ListGroups()) {
		index := len(l.groupWakes)
		l.groupWakes = append(l.groupWakes, lifecycle.NewSignal())
		l.spawnPusher(l.groupWakes[index], func() (*wire.CacheLogRequest, bool, bool) {
			request, isUrgent := l.buildGroupPushLocked(index)
			return request, isUrgent, true
		})
	}
	// The groups may have changed.
	l.wakeGroupsLocked()
}

func (l *leader) spawnPusher(wake lifecycle.Signal, buildLocked pushSource) {
	l.service.config.Scope.Spawn(func() {
		l.runPusher(wake, func() (*wire.CacheLogRequest, bool, bool) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if l.sequencer == nil {
				return nil, false, false
			}
			return buildLocked()
		})
	})
}

func (l *leader) wakeGroupsLocked() {
	for _, wake := range l.groupWakes {
		wake.Notify()
	}
}

func (l *leader) wakePushersLocked() {
	l.wakeGroupsLocked()
	for _, node := range l.recipients {
		if !node.isGrouped || l.sequencer.ListGroups() == nil {
			node.wake.Notify()
		}
	}
}

// runPusher has one push in flight, so a slow node or group gets several batches at once and delays no other.
func (l *leader) runPusher(wake lifecycle.Signal, buildPush pushSource) {
	timer := time.NewTimer(idlePushInterval)
	defer timer.Stop()
	isIdlePushDue, retryDelay := false, pushRetryDelay
	for {
		request, isUrgent, isRunning := buildPush()
		switch {
		case !isRunning:
			return
		case request == nil || !isUrgent && !isIdlePushDue:
			// A wake must not restart the timer: a group gets several in each idlePushInterval.
			select {
			case <-wake:
			case <-timer.C:
				isIdlePushDue = true
				timer.Reset(idlePushInterval)
			case <-l.ctx.Done():
				return
			}
		case l.sendPush(request):
			isIdlePushDue = false
			timer.Reset(idlePushInterval)
			retryDelay = pushRetryDelay
		case contexttime.Sleep(l.ctx, retryDelay):
			retryDelay = min(2*retryDelay, idlePushInterval)
		default:
			return
		}
	}
}

func (l *leader) buildDirectPushLocked(nodeID uint64) (request *wire.CacheLogRequest, isUrgent, isRunning bool) {
	if !l.sequencer.IsRecipient(nodeID) {
		delete(l.recipients, nodeID)
		return nil, false, false
	}
	node := l.recipients[nodeID]
	wasGrouped := node.isGrouped
	node.isGrouped = l.sequencer.ListGroups() != nil && l.sequencer.HasPosition(nodeID) && !time.Now().Before(node.ungroupedUntil)
	if node.isGrouped && !wasGrouped {
		l.wakeGroupsLocked()
	}
	if !node.isGrouped {
		request, isUrgent = l.sequencer.BuildPush(nodeID)
	}
	return request, isUrgent, true
}

// buildGroupPushLocked selects a random node to pass the push on, so that all share that work.
func (l *leader) buildGroupPushLocked(index int) (request *wire.CacheLogRequest, isUrgent bool) {
	groups := l.sequencer.ListGroups()
	if index >= len(groups) {
		return nil, false
	}
	nodeIDs := slices.DeleteFunc(slices.Clone(groups[index]), func(nodeID uint64) bool {
		return l.recipients[nodeID] == nil || !l.recipients[nodeID].isGrouped || !l.sequencer.HasPosition(nodeID)
	})
	if len(nodeIDs) == 0 {
		return nil, false
	}
	selected := rand.IntN(len(nodeIDs))
	nodeIDs[0], nodeIDs[selected] = nodeIDs[selected], nodeIDs[0]
	return l.sequencer.BuildGroupPush(nodeIDs)
}

// sendPush reports whether the request's first recipient has answered.
func (l *leader) sendPush(request *wire.CacheLogRequest) bool {
	ctx, cancel := context.WithTimeout(l.ctx, idlePushInterval)
	defer cancel()
	response := l.service.router.call(ctx, request)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sequencer == nil {
		return false
	}
	now := time.Now()
	l.recordResponseLocked(now, request.ToNodeId, response)
	for index, nodeID := range request.GroupNodeIds {
		switch responses := response.GetGroupResponses(); {
		case len(responses) != len(request.GroupNodeIds):
			// The first node has failed, which says little about this one.
			l.ungroupLocked(nodeID, now.Add(idlePushInterval))
		case responses[index].Incarnation == 0:
			// The link between the two nodes may be the cause, so the node keeps its position.
			l.ungroupLocked(nodeID, now.Add(ungroupedDuration))
		default:
			l.recordResponseLocked(now, nodeID, responses[index])
		}
	}
	l.answerWaitersLocked()
	return response.GetIncarnation() != 0
}

func (l *leader) recordResponseLocked(now time.Time, nodeID uint64, response *wire.CacheLogResponse) {
	l.sequencer.RecordResponse(now, nodeID, response)
	if response.GetPosition() != 0 {
		return
	}
	l.wake.Notify()
	if response.GetIncarnation() == 0 {
		now = now.Add(ungroupedDuration)
	}
	l.ungroupLocked(nodeID, now)
}

func (l *leader) ungroupLocked(nodeID uint64, until time.Time) {
	if node := l.recipients[nodeID]; node != nil && node.isGrouped {
		node.isGrouped = false
		node.ungroupedUntil = until
		node.wake.Notify()
	}
}

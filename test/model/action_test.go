package model

import "fmt"

type actionKind uint8

const (
	actionSync actionKind = iota
	actionCampaign
	actionWrite
	actionDemote
	actionPromote
	actionSwap
	actionLeaveJoint
	actionRemove
	actionRestart
	actionBackUp
	actionRestoreBackup
	actionRestoreEmpty
	actionRefreshFloor
	actionDropDelayed
	actionDeliverDelayed
	actionRequestVote
	actionAppend
	actionHeartbeat
	actionQueryFloor
)

var actionNames = [...]string{
	"sync", "campaign", "write", "demote", "promote", "swap", "leave-joint", "remove", "restart", "back-up", "restore-backup",
	"restore-empty", "refresh-floor", "drop-delayed", "deliver-delayed", "request-vote", "append", "heartbeat", "query-floor",
}

type delivery uint8

const (
	deliverBoth delivery = iota
	dropResponse
	delayResponse
	delayRequest
)

var deliveryNames = [...]string{"", " drop-response", " delay-response", " delay-request"}

// action is one step by node. argument is the last index of an append, the node that a swap
// demotes, the host of a restart, or an index into state.delayed.
type action struct {
	kind                   actionKind
	node, target, argument uint8
	delivery               delivery
}

func (a action) String() string {
	text := fmt.Sprintf("n%d %s", a.node, actionNames[a.kind])
	switch a.kind {
	case actionDemote, actionPromote, actionRemove, actionRequestVote, actionHeartbeat, actionQueryFloor:
		text += fmt.Sprintf(" n%d", a.target)
	case actionSwap:
		text += fmt.Sprintf(" promote=n%d demote=n%d", a.target, a.argument)
	case actionAppend:
		text += fmt.Sprintf(" n%d last_index=%d", a.target, a.argument)
	case actionRestart, actionRestoreBackup, actionRestoreEmpty:
		text += hostNames[a.argument]
	case actionDropDelayed, actionDeliverDelayed:
		text += fmt.Sprintf(" n%d slot=%d", a.target, a.argument)
	default:
	}
	return text + deliveryNames[a.delivery]
}

// listActions appends the enabled actions to actions.
func (s *system) listActions(actions []action) []action {
	for id := range s.scope.nodeCount {
		actions = s.listLocalActions(actions, id)
		actions = s.listProposals(actions, id)
		actions = s.listRequests(actions, id)
	}
	for index := range s.countDelayed() {
		m := &s.delayed[index]
		actions = append(actions, action{kind: actionDropDelayed, node: m.from, target: m.to, argument: index})
		for mode := deliverBoth; mode < delayRequest && !m.isOvertaken; mode++ {
			actions = append(actions, action{actionDeliverDelayed, m.from, m.to, index, mode})
		}
	}
	return actions
}

func (s *system) listLocalActions(actions []action, id uint8) []action {
	r, limit := &s.replicas[id], s.scope.limit
	addIf := func(isEnabled bool, kind actionKind) {
		if isEnabled {
			actions = append(actions, action{kind: kind, node: id})
		}
	}
	addRestartsIf := func(isEnabled bool, kind actionKind) {
		for where := hostRebooted; isEnabled && where <= s.getLastHost(); where++ {
			actions = append(actions, action{kind: kind, node: id, argument: uint8(where)})
		}
	}
	hasRollback := s.used.rollbacks < limit.rollbacks
	addIf(r.disk != r.durableState, actionSync)
	addIf(s.used.elections < limit.elections && s.mayCampaign(id), actionCampaign)
	addIf(s.mayRefreshFloor(id), actionRefreshFloor)
	addRestartsIf(s.used.restarts < limit.restarts, actionRestart)
	addIf(hasRollback && s.backupOwner == 0, actionBackUp)
	addRestartsIf(hasRollback && s.backupOwner == id+1 && s.mayRollBack(id), actionRestoreBackup)
	addRestartsIf(hasRollback && s.backupOwner == 0 && s.mayRollBack(id), actionRestoreEmpty)
	return actions
}

func (s *system) listProposals(actions []action, id uint8) []action {
	r := &s.replicas[id]
	if !r.isServing() || r.length+s.scope.limit.elections-s.used.elections >= maxLogLength-reservedLogLength {
		return actions
	}
	current, isChanging := r.getCommitted(), r.getPending().index != 0
	if s.used.writes < s.scope.limit.writes && (!isChanging || s.hasMutation(writeDuringChange)) {
		actions = append(actions, action{kind: actionWrite, node: id})
	}
	if !isChanging && current.isJoint() && current.getVoters().has(id) {
		actions = append(actions, action{kind: actionLeaveJoint, node: id})
	}
	if isChanging || current.isJoint() || s.used.changes == s.scope.limit.changes {
		return actions
	}
	isFull := current.getVoters().count() == 3
	for target := range s.scope.nodeCount {
		if isFull && target != id && current.getVoters().has(target) {
			actions = append(actions, action{kind: actionDemote, node: id, target: target})
		}
		if current.getVoters().has(target) || !current.getMembers().has(target) {
			continue
		}
		actions = append(actions, action{kind: actionRemove, node: id, target: target})
		if !isFull {
			actions = append(actions, action{kind: actionPromote, node: id, target: target})
		}
		for demoted := range s.scope.nodeCount {
			if demoted != id && current.getVoters().has(demoted) {
				actions = append(actions, action{kind: actionSwap, node: id, target: target, argument: demoted})
			}
		}
	}
	return actions
}

func (s *system) listRequests(actions []action, id uint8) []action {
	r := &s.replicas[id]
	lastMode := dropResponse
	if s.countDelayed() < s.scope.delayedCount {
		lastMode = delayRequest
	}
	current := r.getCommitted()
	for target := range s.scope.nodeCount {
		add := func(kind actionKind, argument uint8) {
			for mode := range lastMode + 1 {
				actions = append(actions, action{kind, id, target, argument, mode})
			}
		}
		if target != id && (r.role == roleRecovering || s.needsCommitIndex(id)) {
			add(actionQueryFloor, 0)
		}
		switch {
		case target == id:
		case r.role == roleCandidate && current.allVoters().has(target) && !r.responders.has(target):
			add(actionRequestVote, 0)
		case r.role == roleLeader && current.getMembers().has(target):
			add(actionHeartbeat, 0)
			for lastIndex := max(r.match[target], 1); lastIndex <= r.length; lastIndex++ {
				add(actionAppend, lastIndex)
			}
		}
	}
	return actions
}

func (s *system) applyAction(a action) {
	r := &s.replicas[a.node]
	switch a.kind {
	case actionSync:
		s.syncDisk(a.node)
	case actionCampaign:
		s.used.elections++
		s.startCampaign(a.node, r.term+1)
	case actionWrite:
		s.used.writes++
		r.appendEntry(newEntry(r.term, nodeSet(s.used.writes), 0, 0))
	case actionDemote, actionPromote, actionSwap, actionLeaveJoint, actionRemove:
		s.proposeChange(a)
	case actionRestart:
		s.used.restarts++
		s.restartNode(a.node, r.disk, false)
		s.openWitness(a.node, host(a.argument))
	case actionBackUp:
		s.backup, s.backupOwner = r.disk, a.node+1
	case actionRestoreBackup, actionRestoreEmpty:
		s.used.rollbacks++
		s.restartNode(a.node, s.backup, true)
		s.openWitness(a.node, host(a.argument))
		s.backup, s.backupOwner = durableState{}, 0
	case actionRefreshFloor:
		s.refreshFloor(a.node)
	case actionDropDelayed:
		s.takeDelayed(a.argument)
	case actionDeliverDelayed:
		s.exchangeMessages(s.takeDelayed(a.argument), a.argument, a.delivery)
	case actionRequestVote:
		s.sendRequest(s.buildVoteRequest(a.node, a.target), a.delivery)
	case actionAppend:
		s.sendRequest(s.buildAppend(a.node, a.target, a.argument), a.delivery)
	case actionHeartbeat:
		s.applyAtLeader(a.node)
		s.sendRequest(s.buildHeartbeat(a.node, a.target), a.delivery)
	case actionQueryFloor:
		s.sendRequest(message{kind: messageFloorQuery, from: a.node, to: a.target}, a.delivery)
	}
	s.checkReads()
}

func (s *system) proposeChange(a action) {
	r := &s.replicas[a.node]
	current := r.getCommitted()
	voters, outgoing, members := current.getVoters(), nodeSet(0), current.getMembers()
	switch a.kind {
	case actionDemote:
		if !s.hasMutation(demoteDirectly) {
			outgoing = voters
		}
		voters &^= 1 << a.target
	case actionPromote:
		voters |= 1 << a.target
	case actionSwap:
		voters, outgoing = voters&^(1<<a.argument)|1<<a.target, voters
	case actionRemove:
		members &^= 1 << a.target
	default:
	}
	if a.kind != actionLeaveJoint {
		s.used.changes++
	}
	r.appendEntry(newEntry(r.term, voters, outgoing, members))
}

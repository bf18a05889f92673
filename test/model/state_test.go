package model

import "math/bits"

const (
	maxNodeCount    = 4
	maxDelayedCount = 2
	maxLogLength    = 12
	maxTerm         = 15
	// reservedLogLength leaves room for the elections of checkProgress.
	reservedLogLength = 3
)

// nodeSet has one bit per node.
type nodeSet uint8

func (s nodeSet) has(id uint8) bool { return s&(1<<id) != 0 }
func (s nodeSet) count() int        { return bits.OnesCount8(uint8(s)) }

// entry packs four fields of 4 bits: term, voters, outgoing voters and members. A configuration has
// members, a write has only its number in the voters field, and a leader's first entry has neither.
type entry uint16

func newEntry(term uint8, voters, outgoing, members nodeSet) entry {
	return entry(term) | entry(voters)<<4 | entry(outgoing)<<8 | entry(members)<<12
}

func (e entry) getTerm() uint8             { return uint8(e & 15) }
func (e entry) getVoters() nodeSet         { return nodeSet(e >> 4 & 15) }
func (e entry) getOutgoingVoters() nodeSet { return nodeSet(e >> 8 & 15) }
func (e entry) getMembers() nodeSet        { return nodeSet(e >> 12) }
func (e entry) allVoters() nodeSet         { return e.getVoters() | e.getOutgoingVoters() }
func (e entry) isJoint() bool              { return e.getOutgoingVoters() != 0 }
func (e entry) isConfiguration() bool      { return e.getMembers() != 0 }
func (e entry) isWrite() bool              { return !e.isConfiguration() && e.getVoters() != 0 }

func (e entry) provesRemoval(id uint8) bool { return e.isConfiguration() && !e.getMembers().has(id) }

func (e entry) hasQuorum(nodes nodeSet) bool {
	hasMajority := func(half nodeSet) bool { return 2*(half&nodes).count() > half.count() }
	return hasMajority(e.getVoters()) && (!e.isJoint() || hasMajority(e.getOutgoingVoters()))
}

// position is term<<8 | index, so that a more up-to-date log has a greater position.
type position uint16

// descriptor is a configuration and its log index. The zero value means none.
type descriptor struct {
	entry
	index uint16
}

// raftLog starts at index 1, with the bootstrap configuration. Unused elements are zero.
type raftLog struct {
	entries        [maxLogLength + 1]entry
	length, commit uint8
}

func (l *raftLog) getPosition(index uint8) position {
	return position(l.entries[index].getTerm())<<8 | position(index)
}

func (l *raftLog) appendEntry(next entry) {
	l.length++
	l.entries[l.length] = next
}

func (l *raftLog) truncateAfter(index uint8) {
	clear(l.entries[index+1:])
	l.length, l.commit = index, min(l.commit, index)
}

// findDescriptor returns the last configuration at or before index.
func (l *raftLog) findDescriptor(index uint8) descriptor {
	for index > 0 && !l.entries[index].isConfiguration() {
		index--
	}
	return descriptor{l.entries[index], uint16(index)}
}

func (l *raftLog) getCommitted() descriptor { return l.findDescriptor(l.commit) }

// getPending returns the uncommitted configuration. A log has at most one, because the message that
// carries a change also carries the commit index of the previous one.
func (l *raftLog) getPending() descriptor {
	if last := l.findDescriptor(l.length); last.index > uint16(l.commit) {
		return last
	}
	return descriptor{}
}

// durableState is what a sync writes.
type durableState struct {
	raftLog
	// tombstone is the proof of this replica's removal.
	tombstone descriptor
	// vote is the node ID plus 1, or 0.
	term, vote uint8
}

func (d *durableState) isRemoved() bool { return d.tombstone.index != 0 }

type floorAnswer struct {
	committed, pending              descriptor
	floor, logFloor, committedFloor position
	term                            uint16
	// witnessGeneration is that of the responder's sighting of the asker.
	witnessGeneration uint16
}

type role uint8

const (
	roleFollower role = iota
	roleCandidate
	roleLeader
	roleRecovering
)

type replica struct {
	durableState
	disk    durableState
	answers [maxNodeCount]floorAnswer
	// committedFloor is the part of floor that is known to be committed. It outlasts a refresh.
	floor, committedFloor position
	// witnessedFloor equals floor if that came from the witness, and is otherwise 0.
	witnessedFloor position
	match          [maxNodeCount]uint8
	role           role
	// responders have granted a candidate their vote, or answered a recovering replica.
	responders nodeSet
	// staleConfirmers confirmed this leader's term while it lacked a committed write.
	staleConfirmers nodeSet
	// hasLoss is true from a rollback until the log reaches its floor. Only the fault model reads it.
	hasLoss bool
	// isRefreshing makes a recovery ignore the responders' own floors.
	isRefreshing bool
	isElsewhere  bool
	sightings    [maxNodeCount]sighting
	quorumReads
}

func (r *replica) setRole(next role) {
	r.role, r.responders, r.staleConfirmers, r.isRefreshing = next, 0, 0, false
	r.match, r.answers = [maxNodeCount]uint8{}, [maxNodeCount]floorAnswer{}
}

func (r *replica) isServing() bool {
	return r.role == roleLeader && r.entries[r.commit].getTerm() == r.term
}

type messageKind uint8

const (
	messageNone messageKind = iota
	messageVote
	messageVoteGranted
	messageAppend
	messageHeartbeat
	messageAppendAccepted
	messageAppendRejected
	messageFloorQuery
	messageFloorAnswer
	messageRemovalProof
)

type message struct {
	log                         raftLog
	answer                      floorAnswer
	position                    position
	kind                        messageKind
	from, to, term, index, hint uint8
	leaderApplied               uint8
	// hasOldSender and hasOldNonce mark a restart of the sender or of the asker since it was sent.
	hasOldSender, hasOldNonce bool
	// hasReusedIncarnation means that the restarted sender has the incarnation of this message again.
	hasReusedIncarnation bool
	// isOvertaken means that the recipient refuses the sequence number, until it restarts.
	isOvertaken bool
}

// state is comparable and has no pointers, so that it can be copied and hashed as memory.
type state struct {
	replicas  [maxNodeCount]replica
	witnesses [maxNodeCount]witness
	// delayed is in sending order.
	delayed [maxDelayedCount]message
	backup  durableState
	// committed and electedTerms are history variables for the properties.
	committed    raftLog
	electedTerms uint16
	violations   property
	// staleEvidence has the answers to a quorum read that started when the write at readWrite committed.
	staleEvidence [maxNodeCount]evidence
	readWrite     uint8
	// backupOwner is the node ID plus 1, or 0.
	backupOwner uint8
	used        budget
}

// budget counts the steps that would make the state space infinite.
type budget struct {
	elections, writes, changes, restarts, rollbacks uint8
}

type property uint8

const (
	singleLeader property = 1 << iota
	durability
	freshRead
	progress

	safety        = singleLeader | durability | freshRead
	allProperties = safety | progress
)

// faultModel says when a disk may be rolled back. A restart with an intact disk is always allowed.
type faultModel uint8

const (
	// singleLoss allows it while every other rolled-back replica has reached its floor.
	singleLoss faultModel = iota
	// concurrentLoss allows it at any time.
	concurrentLoss
)

// mutation is a set of differences from the implementation. Most of them turn one rule off.
type mutation uint64

const (
	skipRecovery mutation = 1 << iota
	keepVoteUnused
	skipNonce
	skipFencing
	answerFromDisk
	omitOwnFloor
	omitDescriptors
	omitPendingDescriptor
	skipTombstoneAnswer
	skipRecoveringAnswer
	campaignBelowFloor
	voteBelowFloor
	confirmWhileRecovering
	keepStaleMatch
	answerBeforeSync
	countNonVoterLog
	askIntersectingVoters
	writeDuringChange
	demoteDirectly
	skipCampaignWhenDemoted
	trustHeartbeatCommit
	countIncarnations
	detectLossByHintOnly
	skipCommitQuery
	skipFloorRefresh
	forgetCommittedFloor
	ignoreWitnessedEntry
	ignoreWitnessedTerm
	ignoreWitnessedDescriptor
	ignoreOtherHosts
	witnessBelowFloor
	keepTermWhenWitnessed
	skipWitnessOfCommit
	forgetWitnessedCommit
	touchOnlyWhenApplied
	forgetTouchesAtRestart
	witnessReadBelowFloor
	witnessReadWithoutQuorum
	ignoreConfigurations
	serveBeforeLeaderApplies
)

// scope bounds a search. Node 0 starts as the leader of term 1. Nodes from voterCount on are learners.
type scope struct {
	nodeCount, voterCount, delayedCount uint8
	limit                               budget
	faults                              faultModel
	properties                          property
	mutations                           mutation
	// hasWitnesses adds the restarts that are not reboots.
	hasWitnesses   bool
	hasQuorumReads bool
}

// system is a state and the scope that gives its transitions.
type system struct {
	state
	scope *scope
}

func newSystem(bounds *scope) system {
	s := system{scope: bounds}
	s.committed.appendEntry(newEntry(1, 1<<bounds.voterCount-1, 0, 1<<bounds.nodeCount-1))
	s.electedTerms = 1 << 1
	for id := range bounds.nodeCount {
		r := &s.replicas[id]
		r.raftLog, r.term, r.vote = s.committed, 1, 1
		r.commit = 1
		r.disk = r.durableState
		s.replicas[0].match[id] = 1
	}
	s.replicas[0].role = roleLeader
	if bounds.hasWitnesses {
		s.initializeWitnesses()
	}
	return s
}

func (s *system) hasMutation(selected mutation) bool { return s.scope.mutations&selected != 0 }

package cachelog

import (
	"cmp"
	"math"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// maxUngroupedCount is the number of recipients up to which the leader pushes to each itself, which saves a round trip.
const maxUngroupedCount = 12

// buildGroups divides nodeIDs into groups, each of which gets one push that one of its nodes passes on. No group has both nodes of a
// pair, so a batch becomes effective while one slow node holds up its group.
//
// A group has up to twice the square root of the nodes. That favors the leader, because the nodes of a group share their work.
func buildGroups(nodeIDs []uint64, state *wire.ClusterState, pairSets ...PairSet) (groups [][]uint64) {
	if len(nodeIDs) <= maxUngroupedCount {
		return nil
	}
	partners, zones := map[uint64][]uint64{}, map[uint64]string{}
	for _, pairs := range pairSets {
		for pair := range pairs {
			partners[pair[0]] = append(partners[pair[0]], pair[1])
			partners[pair[1]] = append(partners[pair[1]], pair[0])
		}
	}
	for _, node := range state.Nodes {
		zones[node.Id] = node.Zone
	}
	// The nodes of one zone share no shard, so this order fills the groups.
	slices.SortFunc(nodeIDs, func(left, right uint64) int {
		return cmp.Or(cmp.Compare(zones[left], zones[right]), cmp.Compare(left, right))
	})
	maxSize, groupNumbers := int(2*math.Sqrt(float64(len(nodeIDs)))), map[uint64]int{}
	for _, nodeID := range nodeIDs {
		index := 0
		isInGroup := func(partnerID uint64) bool { return groupNumbers[partnerID] == index+1 }
		for index < len(groups) && (len(groups[index]) == maxSize || slices.ContainsFunc(partners[nodeID], isInGroup)) {
			index++
		}
		if index == len(groups) {
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], nodeID)
		groupNumbers[nodeID] = index + 1
	}
	return groups
}

// ListGroups returns the recipients in groups, or nil if they are few. The caller must not modify the result.
func (s *Sequencer) ListGroups() [][]uint64 { return s.groups }

// HasPosition reports whether the recipient's last response had a position, which BuildGroupPush needs.
func (s *Sequencer) HasPosition(nodeID uint64) bool { return s.members[nodeID].position != 0 }

// BuildGroupPush is BuildPush for recipients that have a position, of which the first passes the request on.
func (s *Sequencer) BuildGroupPush(nodeIDs []uint64) (request *wire.CacheLogRequest, isUrgent bool) {
	request, isUrgent = s.BuildPush(slices.MinFunc(nodeIDs, func(left, right uint64) int {
		return cmp.Compare(s.members[left].position, s.members[right].position)
	}))
	if request != nil {
		request.ToNodeId, request.GroupNodeIds = nodeIDs[0], nodeIDs[1:]
	}
	return request, isUrgent
}

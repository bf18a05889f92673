package resp

import (
	"bytes"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// A group is the calls of one partition that a round sends as one operation.
type group struct {
	first, last, count int
	sizeBytes          int
	flags              wire.RedisFlags
	// isClosed is set once a call of the partition has been left out, so that none can overtake it.
	isClosed bool
	// fenceID is set if the operation resolves an earlier write instead of running the calls.
	fenceID []byte
}

func (p *pipeline) getMaxGroupCount() int {
	if p.isHoldingTooMuch() {
		return 1
	}
	return maxRoundOperations
}

func (p *pipeline) planGroups(calls []call) {
	p.groups = p.groups[:0]
	clear(p.groupIndexes)
	maxGroupCount, roundBytes := p.getMaxGroupCount(), 0
	for index := 0; index < len(calls) && roundBytes < maxRoundBytes; index++ {
		next := &calls[index]
		if next.reply != nil {
			continue
		}
		roundBytes += len(next.partitionKey) + len(next.commands)
		if len(calls) > 1 {
			hash := wire.HashKey(next.partitionKey)
			if groupIndex, found := p.groupIndexes[hash]; found {
				p.groups[groupIndex].tryAdd(calls, index)
				continue
			}
			if len(p.groups) == maxGroupCount {
				return
			}
			p.groupIndexes[hash] = len(p.groups)
		}
		planned := newGroup(next, index)
		if planned.fenceID = p.findFenceID(next.partitionKey, next); planned.fenceID != nil {
			planned.isClosed = true
		}
		p.groups = append(p.groups, planned)
	}
}

func newGroup(first *call, index int) group {
	return group{first: index, last: index, count: 1, sizeBytes: len(first.commands), flags: first.flags, isClosed: first.isExclusive()}
}

// tryAdd adds the call at index, whose partition has the same hash as the group's, or closes the group.
func (g *group) tryAdd(calls []call, index int) bool {
	first, next := &calls[g.first], &calls[index]
	g.isClosed = g.isClosed || next.isExclusive() || g.count == maxProgramCommands || g.sizeBytes+len(next.commands) > maxProgramBytes ||
		first.needsReadProgram && next.isWrite() || !bytes.Equal(first.partitionKey, next.partitionKey)
	if !g.isClosed {
		calls[g.last].next = index
		g.last, g.count, g.sizeBytes, g.flags = index, g.count+1, g.sizeBytes+len(next.commands), g.flags|next.flags
	}
	return !g.isClosed
}

func (p *pipeline) buildOperations(calls []call) []*wire.Operation {
	for len(p.operations) < len(p.groups) {
		p.operations = append(p.operations, &wire.Operation{})
	}
	p.programs = p.programs[:0]
	for groupIndex := range p.groups {
		planned, operation := &p.groups[groupIndex], p.operations[groupIndex]
		first := &calls[planned.first]
		operation.PartitionKey = first.partitionKey
		if planned.fenceID != nil {
			operation.Type, operation.RequestId = wire.OpResolve, planned.fenceID
			continue
		}
		if first.isPurge {
			setPurge(operation, first.requestID)
			continue
		}
		start := len(p.programs)
		p.programs = rediscmd.AppendProgramHeader(p.programs, planned.flags)
		for index, remaining := planned.first, planned.count; remaining > 0; index, remaining = calls[index].next, remaining-1 {
			p.programs = append(p.programs, calls[index].commands...)
		}
		operation.Type, operation.Value = wire.OpRedisRead, p.programs[start:]
		if planned.flags&wire.RedisWrites != 0 {
			operation.Type, operation.RequestId = wire.OpRedisWrite, first.requestID
		}
	}
	return p.operations[:len(p.groups)]
}

package kv

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

var determinismSeedCount = flag.Int("determinism.seeds", 12, "number of logs in TestApplyDependsOnlyOnLog")

// A replicaPair applies one log to two stores. The reference applies each entry alone and reclaims nothing. The subject
// does at random everything that a replica decides for itself.
type replicaPair struct {
	// logGenerator draws the subject's decisions. The time of a flush affects those, so the log has a generator of its own.
	*logGenerator
	commands           *logGenerator
	t                  *testing.T
	reference, subject *fixture
	log                []*wire.Command
	expected           [][][]*wire.Result
}

func (p *replicaPair) extendLog() {
	for range 1 + p.commands.IntN(8) {
		command := p.commands.drawCommand(p.reference)
		results, err := p.reference.commitCommand(command)
		requireNoError(p.t, err)
		p.log, p.expected = append(p.log, command), append(p.expected, results)
	}
}

// applyBatch applies the next entries to the subject, or crashes it inside one of them.
func (p *replicaPair) applyBatch() {
	store, batch, first := p.subject.store, p.subject.shard.NewBatch(), int(p.subject.shard.State().AppliedIndex)
	partBytes := chooseFrom(p.logGenerator, 1, 50_000, fullPartBytes, fullPartBytes)
	interruption := partInterruption{
		isPartFull: func(memoryBytes int) bool { return memoryBytes >= partBytes },
		isLastPart: func() bool { return p.IntN(30) == 0 },
	}
	batch.AllowParts(interruption.shouldCommit)
	for offset, command := range p.log[first:min(first+1+p.IntN(12), len(p.log))] {
		results, err := batch.Apply(uint64(first+offset+1), 1, command, p.IntN(2) == 0)
		requireNoError(p.t, err)
		if interruption.hasOccurred {
			if p.IntN(4) > 0 {
				requireNoError(p.t, store.Flush())
			}
			p.subject = p.subject.crash()
			return
		}
		p.compareResults(first+offset, results)
	}
	requireNoError(p.t, batch.Commit())
}

func (p *replicaPair) compareResults(logOffset int, results [][]*wire.Result) {
	for requestIndex, request := range results {
		for index, result := range request {
			operation, expected := p.log[logOffset].Requests[requestIndex].Operations[index], p.expected[logOffset][requestIndex][index]
			// The budget of a resolve is the leader's own, and a part before a crash has no results.
			isLocal := operation.Type == wire.OpResolve && (result.GetCode() == wire.CodeResponseFull || expected.Code == wire.CodeResponseFull)
			if operation.IsWrite() && result != nil && !isLocal && !result.EqualVT(expected) {
				p.t.Fatalf("index=%d, operation=%.400s: result=%.200s, expected %.200s", logOffset+1, operation, result, expected)
			}
		}
	}
}

func (p *replicaPair) catchUp() {
	for p.subject.shard.State().AppliedIndex < uint64(len(p.log)) {
		if p.applyBatch(); p.IntN(2) == 0 {
			p.subject.deleteExpired()
			p.subject.addRowChecksums(1)
		}
		for range p.IntN(6) {
			p.subject.timeMs = 0
			requireNoError(p.t, p.subject.store.Read(nil, testNamespaceID, p.subject.newCalls(p.drawRead(), p.drawRead()), wire.MaxResponseBytes))
		}
	}
	if actual, expected := p.subject.computeChecksum(), p.reference.computeChecksum(); actual != expected {
		p.t.Fatalf("checksum=%x at index=%d, expected %x", actual, len(p.log), expected)
	}
	switch p.IntN(12) {
	case 0:
		requireNoError(p.t, p.subject.installChunks(p.reference.shard.State(), p.reference.readChunks(1<<20)))
	case 1:
		p.subject = p.subject.crash()
	case 2, 3:
		requireNoError(p.t, p.subject.store.Flush())
	}
}

func TestApplyDependsOnlyOnLog(t *testing.T) {
	seedCount, fullRoundCount := *determinismSeedCount, 40
	if testing.Short() {
		seedCount, fullRoundCount = 1, 6
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			generator, roundCount := &logGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 1)), entryVersion: wire.MaxEntryVersion, timeMs: startTimeMs}, fullRoundCount
			if seed%4 == 3 {
				generator.heavyPeriod, roundCount = 4, 6
			}
			pair := &replicaPair{logGenerator: &logGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 2))}, commands: generator, t: t, reference: newFixture(t), subject: newFixture(t)}
			for round := range roundCount {
				if generator.entryVersion = wire.MaxEntryVersion; seed%3 == 1 && round < roundCount/2 {
					generator.entryVersion = wire.EntryVersion4
				}
				pair.extendLog()
				pair.catchUp()
			}
		})
	}
}

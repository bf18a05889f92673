package kv

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

var hashModelSeedCount = flag.Int("hashmodel.seeds", 20, "number of logs in TestHashHeaderMatchesRewriteOfEveryField")

var hashTemplates = []string{
	"hset K * F V", "hset K * F V", "hset K F V", "hincrby K F 1", "hdel K * F", "hdel K F",
	"pexpire K T", "pexpire K T", "pexpire K T", "pexpire K 5000", "pexpire K T gt", "pexpireat K A", "persist K",
	"pttl K", "hgetall K", "hget K F", "hlen K", "type K", "kvgate.row P",
}

var rareHashTemplates = []string{
	"del K", "set K V keepttl", "rpush K * V", "kvgate.lrestore K 0 V 0", "kvgate.lrestore K 0 V 1", "ltrim K 1 0",
}

// A hashModel applies one log to two shards. The reference has entry version 4, under which EXPIRE rewrites every field.
// The subject has headers, and reclaims, caches, restarts and installs snapshots at random.
type hashModel struct {
	*logGenerator
	t                  *testing.T
	reference, subject *fixture
	// fieldCount is the number of fields per hash. Only long runs of dead ones become dead ranges.
	fieldCount int
}

func (m *hashModel) drawCommands(partitionKey string, isWrite bool) (encoded []byte) {
	for count := 1 + m.IntN(4); count > 0; {
		template, firstField := chooseFrom(m.logGenerator, hashTemplates...), m.IntN(m.fieldCount)
		if m.IntN(25) == 0 {
			template = chooseFrom(m.logGenerator, rareHashTemplates...)
		}
		if isWrite || !isWriteTemplate(template) {
			repeatCount := chooseFrom(m.logGenerator, 1, 2, m.fieldCount)
			encoded = append(encoded, encodeCommands(expandTemplate(template, repeatCount, func(placeholder string, repetition int) string {
				return m.drawArgument(placeholder, partitionKey, (firstField+repetition)%m.fieldCount)
			}))...)
			count--
		}
	}
	return encoded
}

func (m *hashModel) drawField(partitionKey string) string {
	prefix := rediscmd.AppendSortKeyPrefix(nil, []byte(m.drawArgument("K", partitionKey, 0)))
	return string(prefix) + m.drawArgument("F", partitionKey, m.IntN(min(m.fieldCount, 5)))
}

func (m *hashModel) drawReads() []*wire.Operation {
	partitionKey := m.drawPartitionKey()
	switch m.IntN(4) {
	case 0:
		return generateOperations(1+m.IntN(4), func(int) *wire.Operation {
			return newOperation(wire.OpGet, partitionKey, m.drawField(partitionKey))
		})
	case 1:
		options := &wire.OperationOptions{Reverse: m.IntN(2) == 0, Limit: chooseFrom[uint32](m.logGenerator, 2, 500)}
		return []*wire.Operation{withOptions(newOperation(wire.OpScan, partitionKey, ""), options)}
	}
	return []*wire.Operation{newRawProgram(partitionKey, 0, m.drawCommands(partitionKey, false))}
}

func (m *hashModel) drawWrite() *wire.Operation {
	partitionKey := m.drawPartitionKey()
	switch m.IntN(12) {
	case 0:
		return m.drawReads()[0]
	case 1, 2, 3:
		mutation := m.drawMutation(partitionKey)
		if m.IntN(8) > 0 {
			mutation.SortKey = []byte(m.drawField(partitionKey))
		}
		if mutation.Type == wire.OpPut && m.IntN(4) == 0 {
			expiresAtMs := m.timeMs + chooseFrom[uint64](m.logGenerator, 0, 20, 5000)
			mutation.Options = &wire.OperationOptions{TtlMs: 1, ExpiresAtMs: expiresAtMs, IsHashExpiry: true}
		}
		return mutation
	case 4:
		// The last command undoes the transaction.
		commands := append(m.drawCommands(partitionKey, true), encodeCommands([]string{"hset", partitionKey, "", "v"})...)
		return newRawProgram(partitionKey, allWriteFlags|wire.RedisTransaction, commands)
	case 5, 6:
		commit := &rediscmd.Commit{Commands: m.drawCommands(partitionKey, true), Flags: allWriteFlags}
		commit.TimeMs = chooseFrom(m.logGenerator, 0, m.timeMs-100)
		return newCommitProgram(partitionKey, commit)
	}
	return newRawProgram(partitionKey, allWriteFlags, m.drawCommands(partitionKey, true))
}

// requireSameResult ignores versions, of which a header uses one and a rewrite one per field.
func (m *hashModel) requireSameResult(operation *wire.Operation, actual, expected *wire.Result) {
	m.t.Helper()
	for _, result := range []*wire.Result{actual, expected} {
		if result.Version = 0; result.Detail != nil {
			result.Detail.Message = ""
		}
		for _, item := range result.GetDetail().GetItems() {
			item.Version = 0
		}
	}
	if !actual.EqualVT(expected) {
		m.t.Fatalf("time_ms=%d, operation=%.400s: result=%.600s, expected %.600s", m.timeMs, operation, actual, expected)
	}
}

func (m *hashModel) applyBatch() {
	batch := m.subject.shard.NewBatch()
	for range 1 + m.IntN(4) {
		m.timeMs += chooseFrom[uint64](m.logGenerator, 0, 0, 1, 10, 10, 100)
		m.reference.timeMs = m.timeMs
		operations := generateOperations(1+m.IntN(3), func(int) *wire.Operation { return m.drawWrite() })
		expected := m.reference.apply(operations...)
		actual, err := batch.Apply(batch.GetState().AppliedIndex+1, 1, m.reference.newCommand(operations...), true)
		requireNoError(m.t, err)
		for index, operation := range operations {
			m.requireSameResult(operation, actual[0][index], expected[index])
		}
	}
	requireNoError(m.t, batch.Commit())
}

func (m *hashModel) compareReads(operations ...*wire.Operation) {
	m.subject.timeMs = m.timeMs
	actual, expected := m.subject.newCalls(operations...), m.reference.newCalls(operations...)
	requireNoError(m.t, m.subject.store.Read(nil, testNamespaceID, actual, wire.MaxResponseBytes))
	requireNoError(m.t, m.reference.store.Read(nil, testNamespaceID, expected, wire.MaxResponseBytes))
	for index, operation := range operations {
		m.requireSameResult(operation, actual[index].Result, expected[index].Result)
		if actual[index].ExpiresAtMs != expected[index].ExpiresAtMs {
			m.t.Fatalf("operation=%.400s: expires_at_ms=%d, expected %d", operation, actual[index].ExpiresAtMs, expected[index].ExpiresAtMs)
		}
	}
}

func (m *hashModel) compareBackups() {
	allHashes := &wire.HashRange{First: 1, Last: math.MaxUint64}
	actual, expected := m.subject.readRange(allHashes), m.reference.readRange(allHashes)
	for _, row := range slices.Concat(actual.Rows, expected.Rows) {
		row.Version = 0
	}
	if !actual.EqualVT(expected) {
		m.t.Fatalf("backup=%.2000s, expected %.2000s", actual, expected)
	}
}

// listKeys returns each key with its type.
func (m *hashModel) listKeys(f *fixture) (keys []string) {
	f.timeMs = m.timeMs
	for position := encodeListingHash(1); position != nil; {
		page := f.read(wire.NewKeyListing(position, 0)).Detail
		for _, item := range page.Items {
			keys = append(keys, fmt.Sprintf("%s=%s", item.SortKey, item.Value))
		}
		position = page.ResumeAfter
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (m *hashModel) disturbSubject() {
	switch m.IntN(20) {
	case 0:
		requireNoError(m.t, m.subject.installChunks(m.subject.shard.State(), m.subject.readChunks(1<<20)))
	case 1:
		requireNoError(m.t, m.subject.store.Flush())
		m.subject = m.subject.crash()
	case 2, 3:
		m.subject.deleteExpired()
	case 4, 5:
		requireNoError(m.t, m.subject.findExpired().DeleteExpired(1+m.IntN(4)))
	case 6:
		m.compareBackups()
	case 7:
		if actual, expected := m.listKeys(m.subject), m.listKeys(m.reference); !slices.Equal(actual, expected) {
			m.t.Fatalf("keys=%q, expected %q", actual, expected)
		}
	}
}

func TestHashHeaderMatchesRewriteOfEveryField(t *testing.T) {
	const roundCount, upgradeRound = 200, 20
	for seed := range *hashModelSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &hashModel{
				logGenerator: &logGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 3)), timeMs: startTimeMs},
				t:            t, reference: newVersionedFixture(t, wire.EntryVersion4), subject: newVersionedFixture(t, wire.EntryVersion4),
				fieldCount: []int{3, 100}[seed%2],
			}
			for round := range roundCount {
				if round == upgradeRound {
					_, err := m.subject.commitCommand(&wire.Command{EntryVersion: wire.RuleHashHeader.GetEntryVersion(), TimeMs: m.timeMs})
					requireNoError(t, err)
				}
				m.applyBatch()
				for range m.IntN(4) {
					m.disturbSubject()
					reads := m.drawReads()
					// A Redis scan is cached by its second read.
					for range 3 {
						m.compareReads(reads...)
					}
				}
			}
		})
	}
}

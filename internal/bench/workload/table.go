package workload

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/bench/check"
	"github.com/kiwave/kvgate/internal/bench/target"
)

type tableID uint8

const (
	settingsTable tableID = iota
	sessionsTable
	countersTable
	absentTable
	messagesTable
	sharedTable
	flagsTable
	tableCount
)

// table is a family of keys with one checker class and one size distribution.
type table struct {
	id   tableID
	name string
	// partitionName is shared by the tables that live in the same partition of a user.
	partitionName string
	class         check.Class
	// keyCount is per user, unless the table isGlobal.
	keyCount int
	size     SizeSpec
	ttl      time.Duration
	// firstIndex is the checker's index of the table's first key.
	firstIndex int

	// partitions is indexed by user, or by key in sharedTable.
	partitions keyList
	sortKeys   []string
}

// keyList holds a prefix followed by consecutive numbers, at a fixed stride in one string. So the garbage collector
// has nothing to scan, and finding a key reads no memory.
type keyList struct {
	text                     string
	prefixBytes, strideBytes int
	firstNumber              int
	// isFixedWidth is true if every key fills its stride.
	isFixedWidth bool
}

func newKeyList(prefix string, firstNumber, count int) keyList {
	strideBytes := len(prefix) + len(strconv.Itoa(firstNumber+count))
	var text strings.Builder
	text.Grow(count * strideBytes)
	for index := range count {
		fmt.Fprintf(&text, "%s%-*d", prefix, strideBytes-len(prefix), firstNumber+index)
	}
	return keyList{text: text.String(), prefixBytes: len(prefix), strideBytes: strideBytes, firstNumber: firstNumber}
}

// newFilteredKeyList returns the first count keys with prefix that accept returns true for.
func newFilteredKeyList(prefix string, count int, accept func(string) bool) keyList {
	const digitCount = 12
	var text strings.Builder
	for number, acceptedCount := 0, 0; acceptedCount < count; number++ {
		if key := fmt.Sprintf("%s%0*d", prefix, digitCount, number); accept(key) {
			text.WriteString(key)
			acceptedCount++
		}
	}
	return keyList{text: text.String(), strideBytes: len(prefix) + digitCount, isFixedWidth: true}
}

func (l *keyList) getKey(index int) string {
	if l.isFixedWidth {
		return l.text[index*l.strideBytes:][:l.strideBytes]
	}
	sizeBytes := l.prefixBytes + 1
	for limit := 10; limit <= l.firstNumber+index; limit *= 10 {
		sizeBytes++
	}
	return l.text[index*l.strideBytes:][:sizeBytes]
}

// operation is one entry of a mix.
type operation struct {
	name      string
	weight    float64
	table     tableID
	kind      target.Kind
	condition check.Condition
}

func (s *Spec) describeTables() [tableCount]table {
	sessionsIndex := s.Users * s.Settings.Keys
	sharedIndex := sessionsIndex + s.Users*s.Sessions.Keys
	return [tableCount]table{
		{id: settingsTable, name: "settings", partitionName: "settings", class: check.Register, keyCount: s.Settings.Keys, size: s.Settings.Size},
		{
			id: sessionsTable, name: "sessions", partitionName: "session", class: check.Register, keyCount: s.Sessions.Keys,
			size: s.Sessions.Size, ttl: s.Sessions.TTL, firstIndex: sessionsIndex,
		},
		{id: countersTable, name: "counters", partitionName: "session", class: check.Counter, keyCount: s.Counters.Keys},
		{id: absentTable, name: "absent", partitionName: "settings", class: check.Absent, keyCount: s.Absent.Keys},
		{id: messagesTable, name: "messages", partitionName: "conversation", class: check.Log, keyCount: s.Messages.Keys, size: s.Messages.Size},
		{
			id: sharedTable, name: "shared", partitionName: "shared", class: check.Register, keyCount: s.Shared.Keys,
			size: s.Shared.Size, firstIndex: sharedIndex,
		},
		{
			id: flagsTable, name: "flags", partitionName: "flags", class: check.Register, keyCount: s.Flags.Keys,
			size: s.Flags.Size, firstIndex: sharedIndex + s.Shared.Keys,
		},
	}
}

func (s *Spec) listGets() []operation {
	return []operation{
		{name: "settings", weight: s.GetMix.Settings, table: settingsTable},
		{name: "sessions", weight: s.GetMix.Sessions, table: sessionsTable},
		{name: "counters", weight: s.GetMix.Counters, table: countersTable},
		{name: "absent", weight: s.GetMix.Absent, table: absentTable},
		{name: "shared", weight: s.GetMix.Shared, table: sharedTable},
		{name: "flags", weight: s.GetMix.Flags, table: flagsTable},
	}
}

func (s *Spec) listWrites() []operation {
	mix, outdated := s.WriteMix, s.OutdatedConditionFraction
	return []operation{
		{name: "append", weight: mix.Append, table: messagesTable, kind: target.Put},
		{name: "ttl_overwrite", weight: mix.TTLOverwrite, table: sessionsTable, kind: target.Put},
		{name: "conditional", weight: mix.Conditional * (1 - outdated), table: settingsTable, kind: target.Put, condition: check.IfLatest},
		{name: "conditional", weight: mix.Conditional * outdated, table: settingsTable, kind: target.Put, condition: check.IfOutdated},
		{name: "increment", weight: mix.Increment, table: countersTable, kind: target.Increment},
		{name: "delete", weight: mix.Delete, table: sessionsTable, kind: target.Delete},
		{name: "shared_put", weight: mix.SharedPut, table: sharedTable, kind: target.Put},
	}
}

// formatKeys builds every key string once, so that generating a call formats nothing.
func (t *table) formatKeys(keyPrefix string, firstUser, userCount int, acceptPartition func(string) bool) {
	partitionCount, sortKeyCount := userCount, t.keyCount
	switch t.id {
	case sharedTable:
		partitionCount, sortKeyCount = t.keyCount, 1
	case flagsTable:
		partitionCount = 1
	}
	prefix := keyPrefix + "/" + t.partitionName + "/"
	if t.isGlobal() {
		// A cached prefix then covers the table in every run.
		prefix = t.partitionName + "/" + keyPrefix + "/"
	}
	if acceptPartition == nil {
		t.partitions = newKeyList(prefix, firstUser, partitionCount)
	} else {
		t.partitions = newFilteredKeyList(prefix, partitionCount, acceptPartition)
	}
	// The number comes first so that absent keys lie between present ones, where a store cannot
	// exclude them by key range.
	t.sortKeys = make([]string, sortKeyCount)
	for index := range t.sortKeys {
		t.sortKeys[index] = fmt.Sprintf("%04d/%s", index, t.name)
	}
}

// addressCall points call and ticket at a key. The checker chooses the sort key of a message.
func (t *table) addressCall(call *target.Call, ticket *check.Ticket, user, key int) {
	ticket.Class, ticket.TTL = t.class, t.ttl
	switch t.id {
	case sharedTable:
		call.Partition, call.Sort, ticket.Index = t.partitions.getKey(key), t.sortKeys[0], uint32(t.firstIndex+key)
	case flagsTable:
		call.Partition, call.Sort, ticket.Index = t.partitions.getKey(0), t.sortKeys[key], uint32(t.firstIndex+key)
	case messagesTable:
		call.Partition, ticket.Index = t.partitions.getKey(user), uint32(user)
	default:
		call.Partition, call.Sort, ticket.Index = t.partitions.getKey(user), t.sortKeys[key], uint32(t.firstIndex+user*t.keyCount+key)
	}
}

// isGlobal reports whether the table's keys belong to no user, so that all parts of a workload read the same ones.
func (t *table) isGlobal() bool { return t.id == sharedTable || t.id == flagsTable }

package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// The outcomes of a write.
const applied, refused, notApplied, unknown, unexpected = "applied", "refused", "not_applied", "unknown", "unexpected"

// The kinds of event. The last three are comparisons of Values.
const (
	kindRead, kindWrite, kindExpiry, kindUnknown = "read", "write", "expiry", "first_reply_unknown"
	kindEqual, kindAscending, kindRepeated       = "equal", "ascending", "repeated"
)

// event is one entry of a history. Every write of a key has a distinct Order, which a read of it returns:
// a counter's value, a register's version or a single writer's sequence number. So no search is needed.
type event struct {
	Kind, Key, Protocol, Outcome, RequestID, Promise, Detail string
	Start, End                                               time.Duration
	Order                                                    int64
	Version, IfVersion                                       uint64
	IsAbsent, KeepsValue                                     bool
	Values                                                   []int64
}

type verdict struct {
	violations     map[string][]string
	counts         map[string]int
	maxExpiryDelay time.Duration
}

func isRegister(key string) bool { return strings.HasSuffix(key, "/register") }

func (v *verdict) addViolation(promise, description string, evidence ...*event) {
	for _, e := range evidence {
		description += fmt.Sprintf("\n    %+v", e)
	}
	v.violations[promise] = append(v.violations[promise], description)
}

func checkHistory(events []event) *verdict {
	v, eventsByKey := &verdict{violations: map[string][]string{}, counts: map[string]int{}}, map[string][]*event{}
	for index := range events {
		e := &events[index]
		v.counts[strings.TrimSpace(e.Kind+" "+e.Protocol+e.Promise+" "+e.Outcome)]++
		if e.Outcome == applied && e.KeepsValue {
			v.counts["ttl changes"]++
		} else if _, sortKey, _ := strings.Cut(e.Key, "/"); e.Outcome == applied && (sortKey == "list" || sortKey == "queue") {
			v.counts[sortKey+" writes"]++
		}
		switch {
		case e.Outcome == unexpected:
			v.addViolation("documented-errors", "the reply is not a documented one", e)
		case e.Kind == kindEqual && slices.Min(e.Values) != slices.Max(e.Values),
			e.Kind == kindAscending && !slices.IsSorted(e.Values),
			e.Kind == kindRepeated && !slices.Equal(e.Values[:3], e.Values[3:]):
			v.addViolation(e.Promise, "the comparison failed", e)
		case e.Kind == kindRead || e.Kind == kindWrite || e.Kind == kindExpiry:
			eventsByKey[e.Key] = append(eventsByKey[e.Key], e)
		}
	}
	for key, keyEvents := range eventsByKey {
		v.checkKey(key, keyEvents)
	}
	return v
}

func (v *verdict) checkKey(key string, events []*event) {
	writes := map[int64]*event{}
	var effective, sortedWrites []*event
	var undecidedStarts []time.Duration
	for _, e := range events {
		switch {
		case e.Outcome == unknown:
			undecidedStarts = append(undecidedStarts, e.Start)
		case e.Kind == kindRead:
			effective = append(effective, e)
		case e.Kind == kindExpiry || e.Outcome == applied:
			if writes[e.Order] != nil {
				v.addViolation("durability", "two applied writes have one order", writes[e.Order], e)
			}
			writes[e.Order], effective, sortedWrites = e, append(effective, e), append(sortedWrites, e)
		}
	}
	slices.SortFunc(sortedWrites, func(a, b *event) int { return cmp.Compare(a.Order, b.Order) })
	previous, highestVersion := &event{}, uint64(0)
	for _, e := range sortedWrites {
		if e.IfVersion != 0 && e.IfVersion != previous.Version || e.Version != 0 && e.Version <= highestVersion {
			v.addViolation("versions", "a condition was ignored or a version did not increase", previous, e)
		}
		if e.KeepsValue {
			e.Detail = previous.Detail
		}
		previous, highestVersion = e, max(highestVersion, e.Version)
	}
	if strings.HasSuffix(key, "/list") {
		v.checkElements(effective, writes)
	}
	v.checkRealTimeOrder(key, effective, writes)
	v.checkSurplus(key, effective, sortedWrites, undecidedStarts)
}

// checkSurplus requires one undecided write, which started before the event ended, for each Order that an event
// shows and no applied write has. An Order of a key that is not a register shows all lower ones too.
func (v *verdict) checkSurplus(key string, events, sortedWrites []*event, undecidedStarts []time.Duration) {
	slices.Sort(undecidedStarts)
	slices.SortFunc(events, func(a, b *event) int { return cmp.Compare(a.End, b.End) })
	firstReads := map[int64]*event{}
	for _, e := range events {
		appliedCount, isApplied := slices.BinarySearchFunc(sortedWrites, e.Order, func(write *event, order int64) int { return cmp.Compare(write.Order, order) })
		if isApplied {
			appliedCount++
		} else if e.Order < 0 {
			v.addViolation("refusal-or-at-most-once", "no write has this result", e)
		} else if first := firstReads[e.Order]; first == nil && e.Order != 0 {
			firstReads[e.Order] = e
		} else if first != nil && isRegister(key) && first.Detail != e.Detail {
			v.addViolation("linearizability", "two reads of one version differ", first, e)
		}
		surplus := e.Order - int64(appliedCount)
		if isRegister(key) {
			surplus = int64(len(firstReads))
		}
		if undecidedCount, _ := slices.BinarySearch(undecidedStarts, e.End+1); surplus > int64(undecidedCount) {
			v.addViolation("refusal-or-at-most-once", fmt.Sprintf("%d results have no applied write, with undecided=%d", surplus, undecidedCount), e)
			return
		}
	}
}

// checkElements requires each element that was read to be at the index that its push returned.
func (v *verdict) checkElements(events []*event, pushes map[int64]*event) {
	for _, e := range events {
		for index, element := range e.Values {
			if push := pushes[e.Order-int64(len(e.Values)-1-index)]; push != nil && parseOrder(push.Detail) != element {
				v.addViolation("list", fmt.Sprintf("a read at %v returned element=%d at the index of this push", e.End, element), push)
				break
			}
		}
	}
}

// checkRealTimeOrder requires that no event has a lower Order than one that ended before its start.
func (v *verdict) checkRealTimeOrder(key string, byStart []*event, writes map[int64]*event) {
	// An expiry may be late by -max-expiry-delay, so it has a check of its own.
	byEnd := slices.DeleteFunc(slices.Clone(byStart), func(e *event) bool { return e.Kind == kindExpiry })
	slices.SortFunc(byStart, func(a, b *event) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(byEnd, func(a, b *event) int { return cmp.Compare(a.End, b.End) })
	floor := &event{}
	for _, e := range byStart {
		for ; len(byEnd) > 0 && byEnd[0].End < e.Start; byEnd = byEnd[1:] {
			if byEnd[0].Order > floor.Order {
				floor = byEnd[0]
			}
		}
		if e.Kind == kindRead && e.IsAbsent && strings.HasSuffix(key, "/toggle") {
			// Removals have even orders. The earliest one that is still possible constrains later reads least.
			e.Order = floor.Order + floor.Order%2
		}
		source := writes[e.Order]
		switch {
		case e.Kind == kindExpiry:
		case e.Order < floor.Order || e.Kind == kindWrite && e.Order == floor.Order:
			promise := "linearizability"
			if floor.IsAbsent && writes[floor.Order] != nil && writes[floor.Order].Kind == kindExpiry {
				promise = "ttl"
			}
			v.addViolation(promise, "the second event starts after the first and precedes it", floor, e)
		case e.Kind != kindRead || e.Order == 0 || source == nil:
		case source.Kind == kindExpiry && source.Start > e.End:
			v.addViolation("ttl", "the key was absent before its expiry", source, e)
		case source.Detail != e.Detail || source.IsAbsent != e.IsAbsent || e.Version != 0 && source.Version != 0 && e.Version != source.Version:
			v.addViolation("linearizability", "the read differs from its write", source, e)
		case writes[e.Order+1] != nil && writes[e.Order+1].Kind == kindExpiry:
			delay := e.Start - writes[e.Order+1].End
			if v.maxExpiryDelay = max(v.maxExpiryDelay, delay); delay > *expiryDelayLimit {
				v.addViolation("ttl", fmt.Sprintf("the key was present %v after its expiry", delay), writes[e.Order+1], e)
			}
		}
	}
}

// listOutages returns the merged periods of at least minimum in which some counter had no acknowledged write.
func listOutages(events []event, minimum time.Duration) (outages [][2]time.Duration) {
	endsByKey := map[string][]time.Duration{}
	for _, e := range events {
		if e.Outcome == applied && strings.Contains(e.Key, ":counter:") {
			endsByKey[e.Key] = append(endsByKey[e.Key], e.End)
		}
	}
	var gaps [][2]time.Duration
	for _, ends := range endsByKey {
		slices.Sort(ends)
		for index := 1; index < len(ends); index++ {
			if ends[index]-ends[index-1] >= minimum {
				gaps = append(gaps, [2]time.Duration{ends[index-1], ends[index]})
			}
		}
	}
	slices.SortFunc(gaps, func(a, b [2]time.Duration) int { return cmp.Compare(a[0], b[0]) })
	for _, gap := range gaps {
		if last := len(outages) - 1; last >= 0 && gap[0] <= outages[last][1] {
			outages[last][1] = max(outages[last][1], gap[1])
		} else {
			outages = append(outages, gap)
		}
	}
	return outages
}

// plantedViolations each change one event of a correct history, or all if isTarget is nil,
// and name the promise that must then be violated.
var plantedViolations = []struct {
	name, promise string
	isTarget      func(*event) bool
	change        func(*event)
}{
	{"stale read", "linearizability", func(e *event) bool { return e.Kind == kindRead && strings.HasSuffix(e.Key, ":hot:0/0") && e.Order > 4 }, func(e *event) { e.Order, e.Version, e.IsAbsent = 1, 0, false }},
	{"lost write", "linearizability", func(e *event) bool { return e.Kind == kindRead && strings.Contains(e.Key, ":ledger:") && e.Order > 20 }, func(e *event) { e.Order = 0 }},
	{"applied refusal", "refusal-or-at-most-once", isAppliedIncrement, func(e *event) { e.Outcome = refused }},
	{"two writes with one result", "durability", isAppliedIncrement, func(e *event) { e.Order-- }},
	{"wrong value", "linearizability", func(e *event) bool { return e.Kind == kindRead && isRegister(e.Key) && e.Order > 0 }, func(e *event) { e.Detail += "x" }},
	{"ignored condition", "versions", func(e *event) bool { return e.IfVersion > 1 }, func(e *event) { e.IfVersion-- }},
	{"early expiry", "ttl", func(e *event) bool {
		return e.Kind == kindRead && e.Order%2 == 1 && strings.HasSuffix(e.Key, "/toggle")
	}, nil},
	{"partial atomic batch", "atomicity", matchPromise("atomicity"), incrementFirstValue},
	{"gap in a scan", "scan", matchPromise("scan"), incrementFirstValue},
	{"reordered batch", "batch-order", matchPromise("batch-order"), incrementFirstValue},
	{"reordered pipeline", "connection-order", matchPromise("connection-order"), incrementFirstValue},
	{"different reply to a retry", "at-most-once", matchPromise("at-most-once"), incrementFirstValue},
	{"stale read in a pipeline", "guarded-pipeline", matchPromise("guarded-pipeline"), incrementFirstValue},
	{"torn MGET", "atomic-mget", matchPromise("atomic-mget"), incrementFirstValue},
	{"wrong lookup", "lookup", matchPromise("lookup"), incrementFirstValue},
	{"foreign namespace", "tenant-separation", matchPromise("tenant-separation"), incrementFirstValue},
	{"reordered list", "list", isListRead, func(e *event) { e.Values = append([]int64{e.Values[1], e.Values[0]}, e.Values[2:]...) }},
	{"repeated push", "list", isListRead, func(e *event) { e.Values = append([]int64{e.Values[1]}, e.Values[1:]...) }},
	{"lost push", "durability", matchAppliedWrite("redis", ":list:"), func(e *event) { e.Order-- }},
	{"element popped twice", "durability", matchAppliedWrite("redis", ":queue:"), func(e *event) { e.Order-- }},
	{"element never popped", "queue", matchPromise("queue"), incrementFirstValue},
	{"lost update of a script", "durability", matchAppliedWrite("script", ":shared:"), func(e *event) { e.Order-- }},
	{"applied refusal of a script", "refusal-or-at-most-once", matchAppliedWrite("script", ":optimistic:"), func(e *event) { e.Outcome = refused }},
	{"lost update after WATCH", "durability", matchAppliedWrite("watch", ":optimistic:"), func(e *event) { e.Order-- }},
	{"applied abort after WATCH", "refusal-or-at-most-once", matchAppliedWrite("watch", ":optimistic:"), func(e *event) { e.Outcome = refused }},
	{"TTL change with another value", "linearizability", nil, func(e *event) { e.KeepsValue = e.KeepsValue || isRegister(e.Key) && e.Protocol == "http" }},
	{"renewed initial TTL", "initial-ttl", matchPromise("initial-ttl"), incrementFirstValue},
	{"incomplete range", "scan-range", matchPromise("scan-range"), incrementFirstValue},
	{"key missing from SCAN", "key-listing", matchPromise("key-listing"), incrementFirstValue},
	{"torn HMGET", "atomic-hmget", matchPromise("atomic-hmget"), incrementFirstValue},
	{"torn LRANGE", "atomic-lrange", matchPromise("atomic-lrange"), incrementFirstValue},
	{"older field later in a pipeline", "read-pipeline", matchPromise("read-pipeline"), incrementFirstValue},
	{"torn transaction of reads", "read-transaction", matchPromise("read-transaction"), incrementFirstValue},
	{"missing WRONGTYPE", "key-type", matchPromise("key-type"), incrementFirstValue},
	{"stale hash", "linearizability", func(e *event) bool { return e.Kind == kindRead && e.Protocol == "profile" && e.Order > 4 }, func(e *event) { e.Order = 1 }},
}

func isListRead(e *event) bool { return e.Protocol == "list" && len(e.Values) > 2 }

func matchAppliedWrite(protocolName, keyPart string) func(*event) bool {
	return func(e *event) bool {
		return e.Outcome == applied && e.Protocol == protocolName && strings.Contains(e.Key, keyPart) && e.Order > 2
	}
}

func isAppliedIncrement(e *event) bool {
	return e.Outcome == applied && strings.Contains(e.Key, ":counter:") && e.Order > 2
}

func matchPromise(promise string) func(*event) bool {
	return func(e *event) bool { return e.Promise == promise && len(e.Values) > 1 }
}

func incrementFirstValue(e *event) { e.Values = append([]int64{e.Values[1] + 1e9}, e.Values[1:]...) }

// checkPlantedViolations returns the number of planted violations that checkHistory misses.
func checkPlantedViolations(events []event) (missedCount int) {
	for _, planted := range plantedViolations {
		changed := slices.Clone(events)
		for index := range changed {
			if e := &changed[index]; planted.change == nil && e.Kind == kindExpiry {
				e.Start += 100 * time.Millisecond
			} else if planted.isTarget == nil {
				planted.change(e)
			} else if planted.change != nil && planted.isTarget(e) {
				planted.change(e)
				break
			}
		}
		isDetected := len(checkHistory(changed).violations[planted.promise]) > 0
		if fmt.Printf("planted %q: detected=%v\n", planted.name, isDetected); !isDetected {
			missedCount++
		}
	}
	return missedCount
}

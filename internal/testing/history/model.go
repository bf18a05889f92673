package history

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxClockRounding is how early a key may expire with accurate clocks, which are read in whole milliseconds.
const maxClockRounding = 2 * time.Millisecond

// row is one key of the model. A row with a TTL expires from earliestExpiry to latestExpiry.
type row struct {
	Item
	hasTTL                       bool
	earliestExpiry, latestExpiry time.Duration
}

// table is the state of a partition. rows is sorted by key, and is shared, so it is never modified
// in place.
type table struct {
	rows        []row
	lastVersion uint64
}

// model is the sequential specification of a partition. It shares no code with the product.
type model struct {
	clockSlack     time.Duration
	accurateClocks bool
	clockFaults    []Period
	// ignoresExpiryRules lets each operation see a row with a TTL as present or absent. It serves
	// only to classify a violation.
	ignoresExpiryRules bool
}

func (m model) hasAccurateClocks(start, end time.Duration) bool {
	return m.accurateClocks && !slices.ContainsFunc(m.clockFaults, func(fault Period) bool { return fault.Start <= end && start <= fault.End })
}

// applyOperation returns the state after operation, and whether its result is possible in before.
// deadline is the latest time at which operation can take effect.
//
// A row expires in the model when an operation first shows that it has. Subsets of the rows that may
// have expired are tried in an order that puts each before its supersets, so no row expires without
// evidence.
func (m model) applyOperation(before table, operation *step, deadline time.Duration) (table, bool) {
	isExpiryDue := !m.ignoresExpiryRules && (m.hasAccurateClocks(operation.Start, operation.End) || operation.Request.IsReadBack)
	var overdueKeys, candidateKeys []string
	for _, current := range before.rows {
		switch {
		case !current.hasTTL || !operation.Request.coversKey(current.Key):
		case isExpiryDue && current.latestExpiry < operation.Start:
			overdueKeys = append(overdueKeys, current.Key)
		case m.ignoresExpiryRules || current.earliestExpiry <= deadline:
			candidateKeys = append(candidateKeys, current.Key)
		}
	}
	for mask := range 1 << len(candidateKeys) {
		after := before
		after.deleteRows(func(key string) bool {
			index := slices.Index(candidateKeys, key)
			return slices.Contains(overdueKeys, key) || (index >= 0 && mask&(1<<index) != 0)
		})
		if !m.matchResult(&after, operation) {
			continue
		}
		if m.ignoresExpiryRules && (operation.Request.Kind.isRead() || operation.Result.Code != CodeOK) {
			return before, true
		}
		return after, true
	}
	return before, false
}

// matchResult executes operation on state, and reports whether that gives the observed result.
func (m model) matchResult(state *table, operation *step) bool {
	request, observed := operation.Request, operation.Result
	if request.isRedis() {
		return isSameResult(observed, Result{Code: CodeOK, Value: applyRedisCommand(state, request)})
	}
	switch request.Kind {
	case KindGet:
		current := state.getRow(request.Key)
		if current.Version == 0 {
			return observed.Code == CodeNotFound
		}
		return isSameResult(observed, Result{Code: CodeOK, Value: current.Value, Version: current.Version})
	case KindScan:
		return state.matchPage(request, observed)
	case KindAtomic:
		return isSameResult(observed, m.applyAtomicBatch(state, operation))
	default:
		return isSameResult(observed, m.applyWrite(state, operation, request, observed.Version))
	}
}

func (m model) applyAtomicBatch(state *table, operation *step) Result {
	after, expected := *state, Result{Code: CodeOK}
	for index, write := range operation.Request.Writes {
		var observedVersion uint64
		if index < len(operation.Result.Results) {
			observedVersion = operation.Result.Results[index].Version
		}
		result := m.applyWrite(&after, operation, write, observedVersion)
		if result.Code != CodeOK {
			return result
		}
		expected.Results = append(expected.Results, result)
	}
	*state = after
	return expected
}

// applyWrite returns the expected result of write, which is operation's request or an element of
// it. The new version is observedVersion if that exceeds all earlier ones of the partition.
func (m model) applyWrite(state *table, operation *step, write *Request, observedVersion uint64) Result {
	if write.Kind == KindDeleteRange {
		state.deleteRows(write.coversKey)
		return Result{Code: CodeOK}
	}
	previous := state.getRow(write.Key)
	if (write.IfAbsent && previous.Version != 0) || (write.IfPresent && previous.Version == 0) ||
		(write.IfVersion != 0 && write.IfVersion != previous.Version) {
		return Result{Code: CodeConditionFailed}
	}
	updated, expected := row{Item: Item{Value: write.Value}}, Result{Code: CodeOK}
	switch write.Kind {
	case KindDelete:
		state.deleteRows(write.coversKey)
		return Result{Code: CodeOK, Version: previous.Version}
	case KindIncrement:
		integer, err := strconv.ParseInt(cmp.Or(previous.Value, "0"), 10, 64)
		if err != nil {
			return Result{Code: CodeNotAnInteger}
		}
		updated = previous
		updated.Value = strconv.FormatInt(integer+write.Delta, 10)
		expected.Value = updated.Value
	}
	if write.TTL != 0 {
		updated.hasTTL = true
		updated.latestExpiry = operation.End + write.TTL + m.clockSlack
		earlySlack := m.clockSlack
		if m.hasAccurateClocks(operation.sentAt, updated.latestExpiry) {
			earlySlack = min(earlySlack, maxClockRounding)
		}
		updated.earliestExpiry = operation.sentAt + write.TTL - earlySlack
	}
	state.lastVersion = max(observedVersion, state.lastVersion+1)
	updated.Key, updated.Version, expected.Version = write.Key, state.lastVersion, state.lastVersion
	state.setRow(updated)
	return expected
}

// coversKey reports whether the request reads or writes key.
func (r *Request) coversKey(key string) bool {
	switch r.Kind {
	case KindAtomic:
		return slices.ContainsFunc(r.Writes, func(write *Request) bool { return write.coversKey(key) })
	case KindScan, KindDeleteRange:
		isAfterCursor := r.After == "" || (r.Reverse && key < r.After) || (!r.Reverse && key > r.After)
		return isAfterCursor && strings.HasPrefix(key, r.Key)
	default:
		return key == r.Key
	}
}

// matchPage accepts any prefix of the matching rows from a page with a cursor, and only all of them
// from the last page.
func (t *table) matchPage(scan *Request, page Result) bool {
	var expected []Item
	for _, current := range t.rows {
		if scan.coversKey(current.Key) {
			expected = append(expected, current.Item)
		}
	}
	if scan.Reverse {
		slices.Reverse(expected)
	}
	if page.Cursor != "" {
		expected = expected[:min(len(expected), len(page.Items))]
	}
	return len(page.Items) <= scan.Limit && slices.Equal(page.Items, expected)
}

func (t *table) findRow(key string) (index int, found bool) {
	return slices.BinarySearchFunc(t.rows, key, func(current row, key string) int { return cmp.Compare(current.Key, key) })
}

// getRow returns the zero row for an absent key.
func (t *table) getRow(key string) row {
	if index, found := t.findRow(key); found {
		return t.rows[index]
	}
	return row{}
}

func (t *table) setRow(updated row) {
	index, found := t.findRow(updated.Key)
	following := t.rows[index:]
	if found {
		following = following[1:]
	}
	t.rows = slices.Concat(t.rows[:index], []row{updated}, following)
}

func (t *table) deleteRows(isSelected func(key string) bool) {
	isDeleted := func(current row) bool { return isSelected(current.Key) }
	if slices.ContainsFunc(t.rows, isDeleted) {
		t.rows = slices.DeleteFunc(slices.Clone(t.rows), isDeleted)
	}
}

package kv

import (
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/wire"
)

type modelKey struct {
	namespaceID uint32
	partition   string
	// name is a sort key or a request ID.
	name string
}

type modelRow struct {
	value                string
	version, expiresAtMs uint64
}

type modelRecord struct {
	// operation is nil for a fence.
	operation *wire.Operation
	result    *wire.Result
	timeMs    uint64
}

// A model is the specification of a shard, on maps. Its failures have no message.
type model struct {
	hashRange           *wire.HashRange
	rows                map[modelKey]modelRow
	records             map[modelKey]modelRecord
	lastVersion, timeMs uint64
	entryVersion        uint32
	// defaultTTLMs is that of the current request.
	defaultTTLMs uint64
}

func newModel(hashRange *wire.HashRange) *model {
	return &model{hashRange: hashRange, rows: map[modelKey]modelRow{}, records: map[modelKey]modelRecord{}}
}

func (m *model) advanceTime(timeMs uint64) {
	m.timeMs = max(m.timeMs, timeMs)
	for key, stored := range m.records {
		isOpaque := wire.ParseRequestID([]byte(key.name)).Kind == wire.RequestIDOpaque
		if m.entryVersion == 0 || !isOpaque || stored.result == nil || stored.timeMs/hourMs+24 >= m.timeMs/hourMs {
			continue
		}
		m.redactRecord(key)
	}
	maps.DeleteFunc(m.rows, func(_ modelKey, stored modelRow) bool {
		return stored.expiresAtMs != 0 && stored.expiresAtMs <= m.timeMs
	})
}

func (m *model) redactRecord(key modelKey) {
	stored, hasValue := m.records[key], func(result *wire.Result) bool { return len(result.GetValue()) > 0 }
	if hasValue(stored.result) || slices.ContainsFunc(stored.result.GetDetail().GetResults(), hasValue) {
		stored.result = &wire.Result{Code: wire.CodeResultExpired}
		m.records[key] = stored
	}
}

func (m *model) purgeRecords(partitionPrefix modelKey) {
	m.lastVersion++
	for key := range m.records {
		if key.hasPrefix(partitionPrefix) {
			m.redactRecord(key)
		}
	}
}

func (m *model) execute(namespaceID uint32, operation *wire.Operation) *wire.Result {
	key := modelKey{namespaceID, string(operation.PartitionKey), string(operation.SortKey)}
	switch {
	case !m.hashRange.Contains(operation.RoutingHash(nil)):
		return &wire.Result{Code: wire.CodeNotLeader}
	case len(operation.RequestId) > 0:
		return m.executeWithRequestID(key, operation)
	case operation.Type == wire.OpScan:
		return m.scanRows(key, operation.Options)
	case operation.Type != wire.OpGet:
		return m.mutateRows(key, operation)
	}
	if stored, found := m.rows[key]; found {
		return &wire.Result{Value: []byte(stored.value), Version: stored.version, ExpiresAtMs: stored.expiresAtMs}
	}
	return &wire.Result{Code: wire.CodeNotFound}
}

func (m *model) executeWithRequestID(key modelKey, operation *wire.Operation) *wire.Result {
	if info := wire.ParseRequestID(operation.RequestId); info.Kind != wire.RequestIDOpaque {
		if info.TimeMs/hourMs+24 < m.timeMs/hourMs {
			return &wire.Result{Code: wire.CodeRequestIDExpired}
		}
		if operation.IsWrite() && info.TimeMs > m.timeMs+2*hourMs {
			return &wire.Result{Code: wire.CodeInvalidArgument}
		}
	}
	recordKey := modelKey{key.namespaceID, key.partition, string(operation.RequestId)}
	if m.entryVersion != 0 && wire.ParseRequestID(operation.RequestId).Kind == wire.RequestIDTimed {
		recordKey.name = strings.ToLower(recordKey.name)
	}
	operation = operation.CloneVT()
	operation.RequestId = nil
	stored, found := m.records[recordKey]
	switch {
	case operation.Type == wire.OpResolve:
		m.records[recordKey] = stored
		return m.lookUpOutcome(recordKey)
	case operation.Type == wire.OpLookup:
		return m.lookUpOutcome(recordKey)
	case !found:
		m.records[recordKey] = modelRecord{operation, m.mutateRows(key, operation), m.timeMs}
		return m.records[recordKey].result
	case stored.operation == nil:
		return &wire.Result{Code: wire.CodeRequestFenced}
	case !stored.operation.EqualVT(operation):
		return &wire.Result{Code: wire.CodeRequestIDConflict}
	}
	return stored.result
}

func (m *model) lookUpOutcome(key modelKey) *wire.Result {
	outcome := &wire.RequestOutcome{}
	for other, stored := range m.records {
		if other.namespaceID != key.namespaceID || other.name != key.name || key.partition != "" && other.partition != key.partition {
			continue
		}
		if outcome.Final {
			return &wire.Result{Code: wire.CodeInvalidArgument}
		}
		outcome = &wire.RequestOutcome{
			Final: true, Applied: stored.result != nil && (stored.result.Code == wire.CodeOK || stored.result.Code == wire.CodeResultExpired),
			Result: stored.result, OperationType: stored.operation.GetType(),
		}
	}
	return &wire.Result{Detail: &wire.ResultDetail{Outcome: outcome}}
}

func (k modelKey) hasPrefix(prefix modelKey) bool {
	return k.namespaceID == prefix.namespaceID && k.partition == prefix.partition && strings.HasPrefix(k.name, prefix.name)
}

func (m *model) scanRows(prefix modelKey, options *wire.OperationOptions) *wire.Result {
	direction := 1
	if options.Reverse {
		direction = -1
	}
	detail := &wire.ResultDetail{}
	for key, stored := range m.rows {
		isInRange := key.name >= string(options.StartKey) && (len(options.EndKey) == 0 || key.name < string(options.EndKey))
		if key.hasPrefix(prefix) && isInRange && (options.ResumeAfter == nil || strings.Compare(key.name, string(options.ResumeAfter)) == direction) {
			detail.Items = append(detail.Items, &wire.Item{SortKey: []byte(key.name), Value: []byte(stored.value), Version: stored.version, ExpiresAtMs: stored.expiresAtMs})
		}
	}
	slices.SortFunc(detail.Items, func(left, right *wire.Item) int { return direction * slices.Compare(left.SortKey, right.SortKey) })
	if limit := int(options.Limit); limit != 0 && len(detail.Items) > limit {
		detail.Items, detail.ResumeAfter = detail.Items[:limit], detail.Items[limit-1].SortKey
	}
	return &wire.Result{Detail: detail}
}

func (m *model) mutateRows(key modelKey, operation *wire.Operation) *wire.Result {
	options := operation.Options
	previous, found := m.rows[key]
	switch {
	case operation.Type == wire.OpAtomicBatch:
		return m.applyAtomicBatch(key, options.Operations)
	case operation.Type == wire.OpDeleteRange:
		maps.DeleteFunc(m.rows, func(other modelKey, _ modelRow) bool { return other.hasPrefix(key) })
		if options.GetPurge() {
			m.purgeRecords(key)
		}
		return &wire.Result{}
	case options.IfAbsent && found, options.IfPresent && !found, options.IfVersion != 0 && options.IfVersion != previous.version:
		return &wire.Result{Code: wire.CodeConditionFailed}
	case operation.Type == wire.OpCheck:
		return &wire.Result{Version: previous.version, ExpiresAtMs: previous.expiresAtMs}
	case operation.Type == wire.OpDelete:
		delete(m.rows, key)
		return &wire.Result{Version: previous.version}
	case operation.Type == wire.OpSetTTL && !found:
		return &wire.Result{Code: wire.CodeNotFound}
	}
	updated, result := modelRow{value: string(operation.Value)}, &wire.Result{}
	if operation.Type == wire.OpIncrement {
		sum := new(big.Int)
		if found {
			if _, ok := sum.SetString(previous.value, 10); !ok || sum.String() != previous.value || !sum.IsInt64() {
				return &wire.Result{Code: wire.CodeNotAnInteger}
			}
		}
		if !sum.Add(sum, big.NewInt(options.Delta)).IsInt64() {
			return &wire.Result{Code: wire.CodeIntegerOverflow}
		}
		if options.Minimum != nil && sum.Int64() < *options.Minimum {
			return &wire.Result{Code: wire.CodeConditionFailed}
		}
		updated, result.Value = modelRow{value: sum.String(), expiresAtMs: previous.expiresAtMs}, []byte(sum.String())
	}
	if operation.Type == wire.OpSetTTL {
		updated.value = previous.value
	}
	if options.InitialTtlMs != 0 && !found {
		updated.expiresAtMs = m.timeMs + options.InitialTtlMs
	}
	if options.TtlMs != 0 {
		updated.expiresAtMs = m.timeMs + options.TtlMs
	}
	if updated.expiresAtMs == 0 && m.defaultTTLMs != 0 {
		updated.expiresAtMs = m.timeMs + m.defaultTTLMs
	}
	if m.entryVersion >= wire.EntryVersion3 {
		result.ExpiresAtMs = updated.expiresAtMs
	}
	m.lastVersion++
	updated.version, result.Version = m.lastVersion, m.lastVersion
	m.rows[key] = updated
	return result
}

func (m *model) applyAtomicBatch(key modelKey, operations []*wire.Operation) *wire.Result {
	rows, lastVersion, detail := maps.Clone(m.rows), m.lastVersion, &wire.ResultDetail{}
	for _, operation := range operations {
		key.name = string(operation.SortKey)
		result := m.mutateRows(key, operation)
		if result.Code != wire.CodeOK {
			m.rows, m.lastVersion = rows, lastVersion
			return result
		}
		detail.Results = append(detail.Results, result)
	}
	return &wire.Result{Detail: detail}
}

package backup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// partitionEffects has those effects of a log on one partition that reach many rows. It applies them to one row at a time.
type partitionEffects struct {
	store  *effectStore
	prefix []byte
	// deletions has the number of the last deletion of each prefix, and prefixLengths the distinct lengths of those.
	deletions     map[deletedPrefix]uint64
	prefixLengths []int
	// expiries has those of each hash, by the prefix of its fields.
	expiries map[string]*hashExpiries
	// listHeader is the last effect on the row with listHeaderKey.
	listHeaderKey []byte
	listHeader    effect
}

type deletedPrefix struct {
	isList bool
	prefix string
}

// hashExpiries are the EXPIRE and PERSIST commands of one hash.
type hashExpiries struct {
	// commands are in order, and only last has its mutation.
	commands []effect
	last     *wire.Mutation
	// lapseNumber is that of the last command whose expiry time passed before the next one, or 0.
	lapseNumber uint64
}

func newPartitionEffects(store *effectStore, prefix []byte) *partitionEffects {
	return &partitionEffects{store: store, prefix: prefix}
}

func isExpired(expiresAtMs, timeMs uint64) bool { return expiresAtMs != 0 && expiresAtMs <= timeMs }

// addPrefixEffect takes the effects in order.
func (p *partitionEffects) addPrefixEffect(isList bool, added effect) {
	if p.deletions == nil {
		p.deletions = map[deletedPrefix]uint64{}
		p.expiries = map[string]*hashExpiries{}
	}
	prefix := string(added.mutation.SortKey)
	if added.mutation.Type == wire.MutationDeletePrefix {
		if p.deletions[deletedPrefix{isList, prefix}] = added.number; !slices.Contains(p.prefixLengths, len(prefix)) {
			p.prefixLengths = append(p.prefixLengths, len(prefix))
		}
		return
	}
	hash := p.expiries[prefix]
	if hash == nil {
		hash = &hashExpiries{}
		p.expiries[prefix] = hash
	} else if isExpired(hash.last.ExpiresAtMs, added.commitTimeMs) {
		hash.lapseNumber = hash.commands[len(hash.commands)-1].number
	}
	hash.commands = append(hash.commands, effect{number: added.number, commitTimeMs: added.commitTimeMs})
	hash.last = added.mutation
}

// updateRow applies the effects after number to row, and reports whether the row remains.
func (p *partitionEffects) updateRow(row *wire.BackupRow, number uint64) (bool, error) {
	isList := wire.IsListNamespace(row.NamespaceId)
	for _, length := range p.prefixLengths {
		if length <= len(row.SortKey) && p.deletions[deletedPrefix{isList, string(row.SortKey[:length])}] > number {
			return false, nil
		}
	}
	if isList {
		return p.isInList(row)
	}
	key, prefixBytes := rediscmd.FindKeyOfRow(row.PartitionKey, row.SortKey)
	hash := p.expiries[string(row.SortKey[:prefixBytes])]
	if key == nil || hash == nil || prefixBytes == len(row.SortKey) {
		return true, nil
	}
	index, _ := slices.BinarySearchFunc(hash.commands, number, func(command effect, number uint64) int {
		return cmp.Compare(command.number, number)
	})
	if index == len(hash.commands) {
		return true, nil
	}
	// The field must be live at each command.
	if first := hash.commands[index]; isExpired(row.ExpiresAtMs, first.commitTimeMs) || first.number <= hash.lapseNumber {
		return false, nil
	}
	row.Version = hash.last.Version
	row.ExpiresAtMs = hash.last.ExpiresAtMs
	row.IsHashExpiry = row.ExpiresAtMs != 0
	return true, nil
}

// isInList is false for an element that the list's header no longer contains. Replicas delete those without a change.
func (p *partitionEffects) isInList(row *wire.BackupRow) (_ bool, err error) {
	decoded := rediscmd.DecodeListRowKey(row.PartitionKey, row.SortKey)
	if !decoded.IsElement {
		return true, nil
	}
	if key := encodeEffectKey(p.prefix, kindListRow, decoded.HeaderSortKey); !bytes.Equal(key, p.listHeaderKey) {
		if p.listHeader, err = p.store.getRowEffect(key); err != nil {
			return false, err
		}
		p.listHeaderKey = key
	}
	header := p.listHeader.mutation
	return header == nil || header.Type == wire.MutationPut && rediscmd.DecodeListExtent(header.Value).Contains(decoded.Position), nil
}

// addEntry takes the partition's values in the order of their keys, and adds what remains of them to entries.
func (p *partitionEffects) addEntry(entries *wire.BackupEntries, kind byte, value []byte) error {
	if kind == kindRecord {
		record := &wire.BackupRecord{}
		entries.Records = append(entries.Records, record)
		return record.UnmarshalVT(getEffectMessage(value))
	}
	decoded, err := decodeEffect(value)
	if err != nil {
		return err
	}
	mutation := decoded.mutation
	if kind < kindRow {
		p.addPrefixEffect(kind == kindListPrefixEffect, decoded)
	}
	if mutation.Type != wire.MutationPut {
		return nil
	}
	row := &wire.BackupRow{
		NamespaceId: p.store.namespaceID, PartitionKey: p.prefix[partitionHeaderBytes:], SortKey: mutation.SortKey, Value: mutation.Value,
		Version: mutation.Version, ExpiresAtMs: mutation.ExpiresAtMs, IsHashExpiry: mutation.IsHashExpiry,
	}
	if kind == kindListRow {
		row.NamespaceId |= wire.ListNamespaceBit
	}
	row.SetHash(binary.BigEndian.Uint64(p.prefix))
	isKept, err := p.updateRow(row, decoded.number)
	if isKept {
		entries.Rows = append(entries.Rows, row)
	}
	return err
}

package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kiwave/kvgate/internal/kv/layout"
	"github.com/kiwave/kvgate/internal/wire"
)

// checkNamespace returns nil if the shard serves namespaceID to clients. A dropped namespace gets a refusal, not
// CodeNamespaceNotFound: its name can have a new ID that the gateway does not know yet.
func checkNamespace(state *wire.ShardState, namespaceID uint32) *wire.Result {
	if state.Namespaces == nil {
		return nil
	}
	return findNamespaceRefusal(state, namespaceID)
}

func findNamespaceRefusal(state *wire.ShardState, namespaceID uint32) *wire.Result {
	namespaces := state.Namespaces
	if namespaces.Dropped.Contains(namespaceID) {
		return wire.NewRefusal(wire.CodeUnavailable, restoreRetryAfter, fmt.Sprintf("namespace_id=%d is dropped", namespaceID))
	}
	if namespaces.FindBlockingRestore(namespaceID) != nil || state.FindRole(namespaceID).GetIsSeeding() {
		return wire.NewRefusal(wire.CodeUnavailable, restoreRetryAfter, "the restore of the namespace has not finished")
	}
	return nil
}

// withdrawRefusedReads must follow the reads. One that started before a drop or a restore can have seen the keys after it.
func withdrawRefusedReads(calls []ReadCall, namespaceID uint32) {
	for index := range calls {
		call := &calls[index]
		if refusal := checkNamespace(call.Shard.State(), namespaceID); refusal != nil {
			call.resetResult()
			setResult(call.Result, refusal)
		}
	}
}

// dropNamespaces makes the keys of the namespaces absent. Each replica deletes them later; see FindDroppedKeys.
func (b *Batch) dropNamespaces(added *wire.NamespaceSet) {
	// Gateways would go on returning the rows of a granted namespace. The leader withdraws its grant first.
	if b.state.Namespaces.GetDropped().Covers(added) || b.state.CacheGrants.Intersects(added) {
		return
	}
	next := &wire.ShardNamespaces{Dropped: b.state.Namespaces.GetDropped().Union(added)}
	// A namespace that a restore replaces has no live row, so its drop need not scan the rows that the restore has loaded.
	withoutRows := b.state.Namespaces.GetDropped()
	for _, restore := range b.state.Namespaces.GetRestores() {
		withoutRows = withoutRows.Union(restore.ReplacedNamespaces)
		if !next.Dropped.Covers(restore.LoadedNamespaces) {
			next.Restores = append(next.Restores, restore)
		}
	}
	b.state.Namespaces = next
	b.dropRoles(next.Dropped)
	b.state.Intents = slices.DeleteFunc(slices.Clone(b.state.Intents), func(intent *wire.Intent) bool {
		return next.Dropped.Contains(intent.NamespaceId)
	})
	start := []byte{tableRows}
	if withoutRows.Covers(added) {
		start = layout.GetPrefixEnd(start)
	}
	if len(b.state.DropCursor) == 0 || bytes.Compare(start, b.state.DropCursor) < 0 {
		b.state.DropCursor = start
	}
}

// setRestore replaces state.Namespaces and never modifies it, because published states share it.
func (b *Batch) setRestore(restore *wire.ShardRestore) {
	restores := slices.DeleteFunc(slices.Clone(b.state.Namespaces.GetRestores()), func(other *wire.ShardRestore) bool {
		return other.RestoreId == restore.RestoreId
	})
	b.state.Namespaces = &wire.ShardNamespaces{Dropped: b.state.Namespaces.GetDropped(), Restores: append(restores, restore)}
}

// isDroppedKey reports whether the key of a row or a record belongs to a dropped namespace.
func isDroppedKey(state *wire.ShardState, key []byte) bool {
	if state.Namespaces.GetDropped() == nil {
		return false
	}
	decoded, err := decodeDataKey(key)
	return err == nil && state.Namespaces.Dropped.Contains(decoded.namespaceID)
}

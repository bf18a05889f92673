package kv

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

// applyWithChange applies operations in the fixture's term, which is 1.
func (f *fixture) applyWithChange(change *wire.CacheChange, operations ...*wire.Operation) []*wire.Result {
	command := f.newCommand(operations...)
	command.EntryVersion = wire.MaxEntryVersion
	command.Requests[0].CacheChange = change
	results, err := f.commitCommand(command)
	requireNoError(f.t, err)
	return results[0]
}

func (f *fixture) newGrants(revision uint64, prefixes ...string) *wire.CacheGrants {
	namespace := &wire.Namespace{Id: f.namespace.id, CachedPrefixes: prefixes}
	return (&wire.ClusterConfig{Revision: revision, Namespaces: []*wire.Namespace{namespace}}).BuildCacheGrants()
}

func newGrantedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.applyWithChange(&wire.CacheChange{Term: 1, Grants: f.newGrants(5, "flags")})
	return f
}

func TestGrantedPartitionChangesOnlyUnderMarkOfTheEntrysTerm(t *testing.T) {
	f := newGrantedFixture(t)
	put, get := withRequestID(newPut("flags:1", "a", "new"), "id"), newOperation(wire.OpGet, "flags:1", "a")
	for _, change := range []*wire.CacheChange{nil, {Term: 1}, {Term: 2, IsMarked: true}} {
		results := f.applyWithChange(change, get, put, get, newPut("other", "a", ""))
		if results[0].Code != wire.CodeNotFound || !results[1].HasCause(wire.CauseUnmarked) || !results[2].HasCause(wire.CauseUnmarked) ||
			results[3].Code != wire.CodeOK {
			t.Fatalf("stale read: change=%v has results=%v, expected refusals of the put and the get after it", change, results)
		}
	}
	// No refusal has left a record.
	requireCode(t, f.applyWithChange(&wire.CacheChange{Term: 1, IsMarked: true}, put)[0], wire.CodeOK)
	requireCode(t, f.read(get), wire.CodeOK)
}

func TestIntentEndsWithoutMarkAndPreventsFills(t *testing.T) {
	f := newGrantedFixture(t)
	prepare, get := newPreparedSet("flags", "id"), newOperation(wire.OpGet, "flags", "")
	requireCode(t, f.applyWithChange(nil, prepare)[0], wire.CodeUnavailable)
	requireCode(t, f.applyWithChange(&wire.CacheChange{Term: 1, IsMarked: true}, prepare)[0], wire.CodeOK)
	if MayFill(f.shard.State(), f.namespace.id, get) {
		t.Error("a partition with a write intent may be cached")
	}
	requireCode(t, f.applyWithChange(nil, f.shard.State().Intents[0].BuildCompletion(true))[0], wire.CodeOK)
	if !MayFill(f.shard.State(), f.namespace.id, get) {
		t.Error("the partition may not be cached after its intent")
	}
}

func TestGrantEndsOnlyUnderMarkAndBeforeDrop(t *testing.T) {
	f := newGrantedFixture(t)
	isDropped := func() bool {
		command := &wire.Command{EntryVersion: wire.MaxEntryVersion, DroppedNamespaces: wire.NewNamespaceSet(f.namespace.id)}
		_, err := f.commitCommand(command)
		requireNoError(t, err)
		return f.shard.State().Namespaces.GetDropped().Contains(f.namespace.id)
	}
	for _, change := range []*wire.CacheChange{
		{Term: 1, Grants: f.newGrants(6, "flags:")}, {Term: 1, IsMarked: true, Grants: f.newGrants(4)},
	} {
		f.applyWithChange(change)
		if !f.shard.State().CacheGrants.Contains(f.namespace.id, []byte("flags")) || isDropped() {
			t.Fatalf("after change=%v the state is %v, expected the grant and no drop", change, f.shard.State())
		}
	}
	f.applyWithChange(&wire.CacheChange{Term: 1, IsMarked: true, Grants: f.newGrants(6)})
	if !isDropped() {
		t.Errorf("state=%v, expected the drop after the withdrawal", f.shard.State())
	}
}

package kv

import (
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/kiwave/kvgate/internal/wire"
)

// localStateFields are the fields of a ShardState in which replicas may differ at one applied index.
var localStateFields = []protoreflect.Name{
	"request_id_end_ms", "is_corrupt", "pending_reconfiguration", "row_checksum_cursor", "drop_cursor",
}

// changeField gives the field of message another value.
func changeField(t *testing.T, message protoreflect.Message, field protoreflect.FieldDescriptor) {
	t.Helper()
	switch kind := field.Kind(); {
	case field.IsMap():
		t.Fatalf("field=%s is a map, whose encoding is not deterministic", field.FullName())
	case field.IsList():
		list := message.Mutable(field).List()
		list.Append(list.NewElement())
	case kind == protoreflect.MessageKind:
		changeField(t, message.Mutable(field).Message(), field.Message().Fields().Get(0))
	case kind == protoreflect.BoolKind:
		message.Set(field, protoreflect.ValueOfBool(true))
	case kind == protoreflect.BytesKind:
		message.Set(field, protoreflect.ValueOfBytes([]byte{1}))
	case kind == protoreflect.StringKind:
		message.Set(field, protoreflect.ValueOfString("a"))
	case kind == protoreflect.EnumKind:
		message.Set(field, protoreflect.ValueOfEnum(1))
	case kind == protoreflect.Uint32Kind || kind == protoreflect.Fixed32Kind:
		message.Set(field, protoreflect.ValueOfUint32(uint32(message.Get(field).Uint())+1))
	default:
		message.Set(field, protoreflect.ValueOfUint64(message.Get(field).Uint()+1))
	}
}

func newInitialState() *wire.ShardState {
	return &wire.ShardState{Shard: &wire.ShardDescriptor{}, EntryVersion: wire.MaxEntryVersion}
}

// visitChangedStates calls visit for each field, with a state that differs from newInitialState only in that field.
func visitChangedStates(t *testing.T, visit func(name protoreflect.Name, state *wire.ShardState)) {
	fields := newInitialState().ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		state := newInitialState()
		changeField(t, state.ProtoReflect(), fields.Get(index))
		visit(fields.Get(index).Name(), state)
	}
}

func TestCopyStateKeepsEveryField(t *testing.T) {
	visitChangedStates(t, func(name protoreflect.Name, state *wire.ShardState) {
		if !copyState(state).EqualVT(state) {
			t.Errorf("copyState drops field=%s", name)
		}
	})
}

func TestChecksumCoversEveryReplicatedField(t *testing.T) {
	computeChecksum := func(state *wire.ShardState) uint64 {
		digest := xxhash.New()
		requireNoError(t, addStateToChecksum(digest, state))
		return digest.Sum64()
	}
	visitChangedStates(t, func(name protoreflect.Name, state *wire.ShardState) {
		isCovered := computeChecksum(state) != computeChecksum(newInitialState())
		if isLocal := slices.Contains(localStateFields, name); isCovered == isLocal {
			t.Errorf("field=%s has is_covered=%t and is_local=%t, expected exactly one", name, isCovered, isLocal)
		}
	})
}

package topology

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestDeltaKeepsTheFieldsOfALaterRelease(t *testing.T) {
	known := &wire.ClusterState{ClusterId: 1, Version: 1, Shards: []*wire.ShardDescriptor{{ShardId: 1}}}
	next := known.CloneVT()
	next.Version++
	next.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 7))
	if applied := ApplyDelta(known, NewDelta(known, next)); !applied.EqualVT(next) {
		t.Errorf("state={%v}, expected {%v}", applied, next)
	}
}

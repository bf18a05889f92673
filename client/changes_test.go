package client_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestMergeCursorsInvertsSplit(t *testing.T) {
	positions := wire.AppendPosition(nil, wire.MetadataHash+1, math.MaxUint64, 7)
	cursor := client.ChangeCursor((&wire.ChangeCursor{ClusterID: 1, NamespaceID: 3, Namespace: "chat", Positions: positions}).Encode())
	parts, err := cursor.Split(3)
	if err != nil || len(parts) != 3 {
		t.Fatalf("parts=%v and error=%v, expected 3 parts", parts, err)
	}
	slices.Reverse(parts)
	if merged, err := client.MergeCursors(parts...); err != nil || merged != cursor {
		t.Errorf("merged=%q and error=%v, expected %q", merged, err, cursor)
	}
	for name, invalid := range map[string][]client.ChangeCursor{"overlap": {cursor, parts[0]}, "malformed": {parts[0], "x"}, "none": nil} {
		if _, err := client.MergeCursors(invalid...); !errors.Is(err, client.ErrInvalidArgument) {
			t.Errorf("%s: error=%v, expected ErrInvalidArgument", name, err)
		}
	}
}

package kv

import (
	"math"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func newStandbyPositions(version uint64) []*wire.StandbyPosition {
	return []*wire.StandbyPosition{{First: 1, Last: math.MaxUint64, Version: version, ResolvedTimeMs: startTimeMs}}
}

func (f *fixture) applyStandbyStep(step *wire.StandbyStep) *wire.Result {
	step.NamespaceId = testNamespaceID
	operation := f.newRestoreStep(testBackupID, &wire.RestoreStep{Action: &wire.RestoreStep_StandbyStep{StandbyStep: step}})
	return f.applyIn(testNamespaceID, operation)[0]
}

func (f *fixture) changeRole(mode wire.RoleMode, epoch uint64) *wire.Result {
	change := &wire.RoleChange{Mode: mode, Epoch: epoch, PeerClusterId: 7, Positions: newStandbyPositions(1)}
	return f.applyStandbyStep(&wire.StandbyStep{Action: &wire.StandbyStep_ChangeRole{ChangeRole: change}})
}

func TestRoleChangesApplyOnlyInOrder(t *testing.T) {
	f := newFixture(t)
	for index, step := range []struct {
		mode         wire.RoleMode
		epoch        uint64
		expectedCode wire.Code
		expectedMode wire.RoleMode
	}{
		{wire.RoleFrozen, 1, wire.CodeConditionFailed, wire.RolePrimary},
		{wire.RoleDraining, 1, wire.CodeOK, wire.RoleDraining},
		{wire.RoleStandby, 1, wire.CodeConditionFailed, wire.RoleDraining},
		{wire.RoleFrozen, 1, wire.CodeOK, wire.RoleFrozen},
		{wire.RolePrimary, 2, wire.CodeConditionFailed, wire.RoleFrozen},
		{wire.RoleStandby, 1, wire.CodeOK, wire.RoleStandby},
		// A killed command can leave each of the remaining steps in the network.
		{wire.RoleDraining, 1, wire.CodeOK, wire.RoleStandby},
		{wire.RolePrimary, 1, wire.CodeConditionFailed, wire.RoleStandby},
		{wire.RolePrimary, 2, wire.CodeOK, wire.RolePrimary},
		{wire.RoleDraining, 1, wire.CodeConditionFailed, wire.RolePrimary},
		{wire.RoleDraining, 2, wire.CodeConditionFailed, wire.RolePrimary},
	} {
		code := f.changeRole(step.mode, step.epoch).Code
		mode := f.shard.State().FindRole(testNamespaceID).GetMode()
		isWritable := f.applyIn(testNamespaceID, newPut("p", "", ""))[0].Code != wire.CodeReadOnly
		if code != step.expectedCode || mode != step.expectedMode || isWritable != (mode == wire.RolePrimary) {
			t.Errorf("step %d has code=%s, mode=%s and is_writable=%t, expected %+v", index, code, mode, isWritable, step)
		}
		requireCode(t, f.applyIn(otherNamespaceID, newPut("p", "", ""))[0], wire.CodeOK)
	}
}

// Any changes apply or fail whole, and leave a shard that can be copied.
func FuzzStandbyChanges(f *testing.F) {
	put := &wire.Mutation{Type: wire.MutationPut, SortKey: []byte("f"), Value: []byte("v"), Version: 2}
	expire := &wire.Mutation{Type: wire.MutationExpireHash, Version: 3, ExpiresAtMs: startTimeMs + 1}
	fence := &wire.BackupRecord{NamespaceId: 1, Fence: true, Keyed: &wire.KeyedRecord{
		HashRange: &wire.HashRange{First: 9, Last: 9}, Name: make([]byte, recordNameBytes),
	}}
	encoded, err := (&wire.ChangeLog{Changes: []*wire.LoggedChange{{
		Hash: 9, Change: &wire.Change{PartitionKey: []byte("p"), Version: 3, Mutations: []*wire.Mutation{put, expire}},
		Details: &wire.ChangeDetails{
			ListMutations: []*wire.Mutation{{Type: wire.MutationDeletePrefix}}, Records: []*wire.BackupRecord{fence},
		},
	}}}).MarshalVT()
	requireNoError(f, err)
	f.Add(encoded)
	f.Add(encoded[:len(encoded)/2])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		standby := newFixture(t).setFeeds(testNamespaceID)
		for _, mode := range []wire.RoleMode{wire.RoleDraining, wire.RoleFrozen, wire.RoleStandby} {
			requireCode(t, standby.changeRole(mode, 1), wire.CodeOK)
		}
		changes := &wire.StandbyChanges{
			Epoch: 1, FromPositions: newStandbyPositions(1), ToPositions: newStandbyPositions(3), Changes: encoded,
		}
		step := &wire.StandbyStep{Action: &wire.StandbyStep_ApplyChanges{ApplyChanges: changes}}
		if standby.applyStandbyStep(step).Code == wire.CodeOK {
			requireCode(t, standby.applyStandbyStep(step), wire.CodeConditionFailed)
		} else if count := standby.countStoredKeys(); count > 0 {
			t.Errorf("the failed step has stored %d keys, expected none", count)
		}
		standby.computeChecksum()
	})
}

package wire

import (
	"cmp"
	"math"
	"slices"
)

// CodeReadOnly is the short name of the code of a write to a namespace that is not primary.
const CodeReadOnly = Code_CODE_READ_ONLY

// Short names of the modes of a role.
const (
	RolePrimary  = RoleMode_ROLE_MODE_PRIMARY
	RoleDraining = RoleMode_ROLE_MODE_DRAINING
	RoleFrozen   = RoleMode_ROLE_MODE_FROZEN
	RoleStandby  = RoleMode_ROLE_MODE_STANDBY
)

// FindRole returns the role of a namespace or of its list namespace. It is nil for one that has always been primary.
func (x *ShardState) FindRole(namespaceID uint32) *ShardRole {
	for _, role := range x.GetRoles() {
		if role.NamespaceId == namespaceID&^ListNamespaceBit {
			return role
		}
	}
	return nil
}

// GetFinalTimeMs returns the time up to which the expiry of the namespace's rows is final. It is behind the shard's time while a
// peer's renewal of a hash or a list can still arrive. Reads hide a row by the shard's time, but nothing may discard it before this one.
func (x *ShardState) GetFinalTimeMs(namespaceID uint32) uint64 {
	if role := x.FindRole(namespaceID); role.GetMode() >= RoleFrozen {
		return min(x.TimeMs, role.MinCommitTimeMs)
	}
	return x.TimeMs
}

// GetResolvedTimeMs returns the time by which a standby shard has every acknowledged write of the namespace, or math.MaxUint64 if
// the namespace is no standby.
func (x *ShardState) GetResolvedTimeMs(namespaceID uint32) uint64 {
	role := x.FindRole(namespaceID)
	if role.GetMode() != RoleStandby {
		return math.MaxUint64
	}
	resolvedTimeMs, _ := FindEarliestTimes(ClipStandbyPositions(role.Positions, x.Shard.HashRange))
	return resolvedTimeMs
}

// ClipStandbyPositions returns copies of the parts of positions that are in hashRange.
func ClipStandbyPositions(positions []*StandbyPosition, hashRange *HashRange) (clipped []*StandbyPosition) {
	for _, position := range positions {
		if first, last := max(position.First, hashRange.First), min(position.Last, hashRange.Last); first <= last {
			part := position.CloneVT()
			part.First = first
			part.Last = last
			clipped = append(clipped, part)
		}
	}
	return clipped
}

// ReplaceStandbyPositions returns positions with replacement, which tiles one range, in place of their part of that range.
func ReplaceStandbyPositions(positions, replacement []*StandbyPosition) []*StandbyPosition {
	first, last := replacement[0].First, replacement[len(replacement)-1].Last
	replaced := append(ClipStandbyPositions(positions, &HashRange{Last: first - 1}), replacement...)
	if last < math.MaxUint64 {
		replaced = append(replaced, ClipStandbyPositions(positions, &HashRange{First: last + 1, Last: math.MaxUint64})...)
	}
	return replaced
}

// TilesRange reports whether positions are ascending and cover exactly hashRange.
func TilesRange(positions []*StandbyPosition, hashRange *HashRange) bool {
	nextHash := hashRange.First
	for index, position := range positions {
		if position.First != nextHash || position.First > position.Last || index > 0 && nextHash == 0 {
			return false
		}
		nextHash = position.Last + 1
	}
	return len(positions) > 0 && nextHash == hashRange.Last+1
}

// ConvertToChangePositions returns the versions of positions, in which equal neighbors are merged.
func ConvertToChangePositions(positions []*StandbyPosition) (converted []*ChangePosition) {
	for _, position := range positions {
		converted = AppendPosition(converted, position.First, position.Last, position.Version)
	}
	return converted
}

// FindEarliestTimes returns the least of each time of positions.
func FindEarliestTimes(positions []*StandbyPosition) (resolvedTimeMs, minCommitTimeMs uint64) {
	resolvedTimeMs, minCommitTimeMs = math.MaxUint64, math.MaxUint64
	for _, position := range positions {
		resolvedTimeMs = min(resolvedTimeMs, position.ResolvedTimeMs)
		minCommitTimeMs = min(minCommitTimeMs, position.MinCommitTimeMs)
	}
	return resolvedTimeMs, minCommitTimeMs
}

// FindHighestVersion takes positions that are not empty.
func FindHighestVersion(positions []*StandbyPosition) uint64 {
	return slices.MaxFunc(positions, func(a, b *StandbyPosition) int { return cmp.Compare(a.Version, b.Version) }).Version
}

// HasReachedVersions reports whether each of positions has at least the versions of those of required that overlap it.
func HasReachedVersions(positions, required []*StandbyPosition) bool {
	return !slices.ContainsFunc(positions, func(position *StandbyPosition) bool {
		overlapping := ClipStandbyPositions(required, &HashRange{First: position.First, Last: position.Last})
		return len(overlapping) > 0 && position.Version < FindHighestVersion(overlapping)
	})
}

// DecodeStandbyStep returns the standby step of an operation, which aliases it, or nil.
func (x *Operation) DecodeStandbyStep() *StandbyStep {
	var step RestoreStep
	if x.Type != OpRestore || step.UnmarshalVTUnsafe(x.Value) != nil {
		return nil
	}
	return step.GetStandbyStep()
}

// HasWriteIntents reports whether a Redis pipeline has prepared a write of the namespace in the shard.
func (x *ShardState) HasWriteIntents(namespaceID uint32) bool {
	return slices.ContainsFunc(x.Intents, func(intent *Intent) bool { return intent.NamespaceId == namespaceID && intent.IsWrite() })
}

package kv

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kiwave/kvgate/internal/wire"
)

// appendToLog extends an encoded wire.ChangeLog with the record, which belongs to target. purgeVersion is 0 unless a purge hides it.
func (r changeRecord) appendToLog(log []byte, target partition, purgeVersion uint64) ([]byte, error) {
	logged := &wire.LoggedChange{Change: &wire.Change{}, Details: &wire.ChangeDetails{}, Hash: target.hash, PurgeVersion: purgeVersion}
	if err := errors.Join(logged.Change.UnmarshalVTUnsafe(r.change), logged.Details.UnmarshalVTUnsafe(r.details)); err != nil {
		return nil, err
	}
	if purgeVersion != 0 {
		logged.Change.Mutations = nil
		logged.Details.ListMutations = nil
	}
	for _, entry := range logged.Details.Records {
		entry.NamespaceId = target.namespaceID
		entry.Keyed.HashRange = &wire.HashRange{First: target.hash, Last: target.hash}
		stored := record{isFence: entry.Fence, operationType: entry.OperationType, result: entry.Result}
		if purgeVersion != 0 {
			stored.redact()
			entry.Result = stored.result
		} else if stored.setOwner(target, 0); stored.owner.isSet {
			entry.Keyed.PartitionTag = stored.owner.tag[:]
			entry.ResultEndMs = getKeyedResultSegment(getHour(logged.Change.CommitTimeMs)).getEndMs()
		}
	}
	sizeBytes := logged.SizeVT()
	log = protowire.AppendVarint(protowire.AppendTag(log, changeListFieldNumber, protowire.BytesType), uint64(sizeBytes))
	log = slices.Grow(log, sizeBytes)[:len(log)+sizeBytes]
	_, err := logged.MarshalToSizedBufferVT(log)
	return log, err
}

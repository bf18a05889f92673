package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kiwave/kvgate/internal/wire"
)

// minPartsPerWorker lets the parts of a cluster with few shards be read in parallel.
const minPartsPerWorker = 32

// A liveSource presents a namespace of a running cluster as the parts of a backup, so that a restore seeds a standby. A part that
// is read again mixes two snapshots. The changes from positions on, which precede every snapshot, correct that.
type liveSource struct {
	*site
	positions []*wire.StandbyPosition
}

// computeStandbyID returns the backup ID of the restore that seeds a standby of the site.
func (s *site) computeStandbyID() uint64 {
	return max(xxhash.Sum64(fmt.Append(nil, s.cluster.ID(), s.namespace.Id)), 1)
}

// openLiveSource enables the feed of the namespace. The caller must Close the result.
func (s *site) openLiveSource(ctx context.Context, workerCount int) (*Reader, error) {
	if err := s.cluster.SetFeed(ctx, s.namespace.Name, true); err != nil {
		return nil, err
	}
	if err := s.updateSurvey(ctx); err != nil {
		return nil, err
	}
	identity := Identity{BackupID: Hex(s.computeStandbyID()), StartedAt: time.Now(), Namespace: s.namespace.Name}
	described := manifest{Summary: Summary{Identity: identity}}
	var err error
	if described.Config, err = protojson.Marshal(&wire.ClusterConfig{Namespaces: []*wire.Namespace{s.namespace}}); err != nil {
		return nil, err
	}
	for number := 1; number <= workerCount; number++ {
		for _, hashRange := range s.cluster.splitByShard(divideRange(wire.GetWorkerRange(number, workerCount), minPartsPerWorker)) {
			described.Parts = append(described.Parts, &part{First: Hex(hashRange.First), Last: Hex(hashRange.Last)})
		}
	}
	// A restore uses only the highest counters of the parts.
	first := described.Parts[0]
	for _, shard := range s.survey.shards {
		first.LastVersion = max(first.LastVersion, shard.State.LastVersion)
		first.RequestWatermarkMs = max(first.RequestWatermarkMs, shard.State.RequestWatermarkMs)
	}
	reader, err := newReader(nil, described)
	if err == nil {
		reader.live = &liveSource{site: s, positions: s.listCurrentPositions()}
	}
	return reader, err
}

// divideRange cuts hashRange at the ends of buckets, into at most count ranges.
func divideRange(hashRange *wire.HashRange, count uint64) (ranges []*wire.HashRange) {
	width := (hashRange.Last - hashRange.First) / count
	for rest := hashRange; rest != nil; {
		last := min((rest.First+min(width, rest.Last-rest.First))|(wire.BucketSize-1), rest.Last)
		ranges = append(ranges, &wire.HashRange{First: rest.First, Last: last})
		rest = cutRange(rest, last)
	}
	return ranges
}

// selectParts returns the worker's share of the parts.
func (r *Reader) selectParts(worker Worker) []*part {
	if r.live == nil {
		return selectShare(worker, r.manifest.Parts)
	}
	// Two workers can see different shards.
	share := worker.getHashRange()
	return slices.DeleteFunc(slices.Clone(r.manifest.Parts), func(listed *part) bool { return !share.Contains(uint64(listed.First)) })
}

// buildRole returns the first role of a shard of the standby.
func (l *liveSource) buildRole(namespaceID uint32, hashRange *wire.HashRange) *wire.ShardRole {
	return &wire.ShardRole{
		NamespaceId: namespaceID, Mode: wire.RoleStandby, PeerClusterId: l.cluster.ID(), PeerNamespaceId: l.namespace.Id,
		Positions: wire.ClipStandbyPositions(l.positions, hashRange), IsSeeding: true,
	}
}

// readPart is Reader.readPart. It holds one snapshot at a time.
func (l *liveSource) readPart(ctx context.Context, listed *part, progress *Progress, visit func(*wire.BackupEntries) error) error {
	namespaces := wire.NewNamespaceSet(l.namespace.Id)
	copyEntries := func(ctx context.Context, source *snapshot) error {
		if source.State.Namespaces.GetDropped().Contains(l.namespace.Id) {
			return l.newDroppedError()
		}
		if err := source.checkRestored(namespaces); err != nil {
			return err
		}
		for !source.isRead {
			response, err := source.readEntries(ctx, messageBytes)
			if err != nil {
				return err
			}
			entries, err := source.decodeEntries(response)
			if err == nil {
				err = visit(entries)
			}
			if err != nil {
				return err
			}
			progress.AddCounts(Counts{int64(response.RowCount), int64(response.RecordCount), int64(len(response.Entries))})
		}
		return nil
	}
	reads := traversal{targetBytes: partBytes, namespaces: namespaces, visit: copyEntries}
	for rest := listed.getHashRange(); rest != nil; {
		current := rest
		rest = nil
		if err := l.cluster.traversePrefix(ctx, reads, current, func(following *wire.HashRange) {
			rest = &wire.HashRange{First: following.First, Last: current.Last}
		}); err != nil {
			return err
		}
	}
	return nil
}

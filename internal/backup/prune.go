package backup

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
)

// Prune deletes the files of worker's share that no restore from before on needs. It returns their size.
func (c *Continuous) Prune(ctx context.Context, before time.Time, worker Worker, parallelism int, progress *Progress) (int64, error) {
	progress.StartPhase("prune")
	var totalBytes int64
	for _, pruned := range selectShare(worker, c.listStreams()) {
		sizeBytes, err := pruned.prune(ctx, before, parallelism, progress)
		if totalBytes += sizeBytes; err != nil {
			return totalBytes, err
		}
	}
	return totalBytes, nil
}

// prune deletes the manifests first, so that an interruption leaves no base that seems complete.
func (s *stream) prune(ctx context.Context, before time.Time, parallelism int, progress *Progress) (sizeBytes int64, err error) {
	bases, err := s.readBases(ctx)
	if err != nil {
		return 0, err
	}
	var kept uint64
	// An earlier base may lack files, if a duplicate worker finished it after they were pruned.
	for _, base := range slices.Backward(bases) {
		// A base that the log has not passed yet restores nothing.
		index, err := s.findIndex(ctx, base, base.TimeMs)
		if err != nil {
			return 0, err
		}
		if !convertTime(base.TimeMs).After(before) && index.ResolvedTimeMs >= base.TimeMs {
			kept = base.Sequence
			break
		}
	}
	for _, directory := range []string{baseListDirectory, baseDirectory, logDirectory, changeDirectory, erasureDirectory} {
		var objects []objectstore.Object
		for object, err := range s.store.List(ctx, directory) {
			if err != nil {
				return sizeBytes, err
			}
			// The base already has the changes of its own index.
			sequence := parseSequence(directory, object.Name)
			if sequence != 0 && (sequence < kept || sequence == kept && directory == changeDirectory) {
				objects = append(objects, object)
				sizeBytes += object.SizeBytes
			}
		}
		err := runConcurrently(ctx, len(objects), parallelism, func(ctx context.Context, index int) error {
			progress.AddCounts(Counts{StoredBytes: objects[index].SizeBytes})
			if err := s.store.Delete(ctx, objects[index].Name); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
		if err != nil {
			return sizeBytes, err
		}
	}
	return sizeBytes, nil
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/kiwave/kvgate/internal/wire"
)

// findMissingRanges keeps the complete parts of earlier runs, and returns the worker's hashes that they leave out.
func (c *creation) findMissingRanges(ctx context.Context) ([]*wire.HashRange, error) {
	rest := c.Worker.getHashRange()
	stored, err := c.readIntactParts(ctx, rest)
	if err != nil {
		return nil, err
	}
	var missing []*wire.HashRange
	for _, index := range stored {
		kept := &index.Part
		if !rest.Covers(kept.getHashRange()) {
			continue
		}
		if first := uint64(kept.First); first > rest.First {
			missing = append(missing, &wire.HashRange{First: rest.First, Last: first - 1})
		}
		c.addPart(index)
		rest = cutRange(rest, uint64(kept.Last))
	}
	if rest != nil {
		missing = append(missing, rest)
	}
	return missing, nil
}

// readIntactParts returns, in hash order and without their file lists, the indexes that start in hashRange and have all their files.
func (c *creation) readIntactParts(ctx context.Context, hashRange *wire.HashRange) ([]*partIndex, error) {
	var names []string
	for object, err := range c.store.List(ctx, indexDirectory) {
		if err != nil {
			return nil, err
		}
		if hashRange.Contains(parseFirstHash(path.Base(object.Name))) {
			names = append(names, object.Name)
		}
	}
	stored := make([]*partIndex, len(names))
	err := runConcurrently(ctx, len(names), c.cluster.options.Parallelism, func(ctx context.Context, position int) error {
		var index partIndex
		err := readDocument(ctx, c.store, names[position], &index)
		if err == nil && index.BackupID == c.header.BackupID && index.Part.getIndexName() == names[position] {
			if err = c.checkDataFiles(ctx, &index.Part); err == nil {
				index.Files = nil
				stored[position] = &index
			}
		}
		if errors.As(err, new(*DamageError)) {
			return nil
		}
		return err
	})
	stored = slices.DeleteFunc(stored, func(index *partIndex) bool { return index == nil })
	slices.SortFunc(stored, func(a, b *partIndex) int { return cmp.Compare(a.Part.First, b.Part.First) })
	return stored, err
}

// checkDataFiles returns a *DamageError unless the files of listed have the expected size in total.
func (c *creation) checkDataFiles(ctx context.Context, listed *part) error {
	var sizeBytes int64
	for object, err := range c.store.List(ctx, listed.getDataDirectory()) {
		if err != nil {
			return err
		}
		sizeBytes += object.SizeBytes
	}
	if sizeBytes != listed.StoredBytes {
		return newDamageError(c.store, listed.getDataDirectory(), "the files have %d bytes, expected %d", sizeBytes, listed.StoredBytes)
	}
	return nil
}

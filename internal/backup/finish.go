package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kiwave/kvgate/internal/wire"
)

// collectShares publishes the worker's share, and returns the shares of all workers in hash order, or nil if one is missing.
// Every worker looks after it has written, so at least the last one finds them all.
func (c *creation) collectShares(ctx context.Context) ([]*share, error) {
	c.share.BackupID = c.header.BackupID
	slices.SortFunc(c.share.Parts, func(a, b *part) int { return cmp.Compare(a.First, b.First) })
	err := runConcurrently(ctx, len(c.share.Parts), c.cluster.options.Parallelism, func(ctx context.Context, index int) error {
		return c.checkDataFiles(ctx, c.share.Parts[index])
	})
	if err != nil {
		return nil, err
	}
	// A service that ignores the condition of a put lets a late process replace the header.
	var current header
	if err := readDocument(ctx, c.store, headerName, &current); err != nil {
		return nil, err
	}
	if current.BackupID != c.header.BackupID {
		return nil, c.newTakeoverError()
	}
	if c.Worker.Count <= 1 {
		return []*share{&c.share}, nil
	}
	if err := writeDocument(ctx, c.store, getShareName(c.Worker), &c.share); err != nil {
		return nil, err
	}
	return c.readShares(ctx)
}

func (c *creation) readShares(ctx context.Context) ([]*share, error) {
	missing, err := listMissingWorkers(ctx, c.store)
	if err != nil || len(missing[c.Worker.Count]) > 0 {
		return nil, err
	}
	shares := make([]*share, c.Worker.Count)
	return shares, runConcurrently(ctx, len(shares), c.cluster.options.Parallelism, func(ctx context.Context, index int) error {
		shares[index] = &share{}
		err := readDocument(ctx, c.store, getShareName(Worker{Number: index + 1, Count: len(shares)}), shares[index])
		if err == nil && shares[index].BackupID != c.header.BackupID {
			return c.newTakeoverError()
		}
		return err
	})
}

func (c *creation) summarize(parts []*part) Summary {
	summary := Summary{Identity: c.header.Identity, FinishedAt: time.Now().UTC(), AbandonedShardIDs: listAbandonedShardIDs(parts)}
	for _, listed := range parts {
		summary.add(listed.Counts)
	}
	return summary
}

func (c *creation) writeManifest(ctx context.Context, shares []*share) error {
	finished := &manifest{}
	for _, written := range shares {
		finished.Parts = append(finished.Parts, written.Parts...)
		finished.formatVersion = max(finished.formatVersion, written.formatVersion)
	}
	if err := checkTiling(finished.Parts, newFullRange()); err != nil {
		return newDamageError(c.store, shareDirectory, "%v", err)
	}
	finished.Summary = c.summarize(finished.Parts)
	// A configuration that is read last has the latest revocations, and every drop that has affected a part.
	config, err := c.cluster.FetchConfig(ctx)
	if err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	if config, err = c.namespaces.restrictConfig(config, c.Namespace); err != nil {
		return err
	}
	hasShardKey := func(namespace *wire.Namespace) bool { return namespace.ShardKey != nil }
	if config.DroppedNamespaces != nil || slices.ContainsFunc(config.Namespaces, hasShardKey) {
		finished.formatVersion = formatVersion
	}
	if finished.Config, err = (protojson.MarshalOptions{UseProtoNames: true}).Marshal(config); err != nil {
		return err
	}
	if err := createDocument(ctx, c.store, manifestName, finished); err != nil {
		return err
	}
	return c.deletePartialFiles(ctx)
}

// deletePartialFiles deletes what lost snapshots and interrupted runs have left. It keeps every part that has an index,
// because a duplicate of this process may have listed that one in its manifest.
func (c *creation) deletePartialFiles(ctx context.Context) error {
	isComplete := map[string]bool{}
	for _, directory := range []string{indexDirectory, dataDirectory} {
		for object, err := range c.store.List(ctx, directory) {
			if err != nil {
				return err
			}
			partName, isIndex := strings.CutSuffix(path.Base(object.Name), indexSuffix)
			if isIndex {
				isComplete[partName] = true
			} else if !isComplete[path.Base(path.Dir(object.Name))] {
				if err := c.store.Delete(ctx, object.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
		}
	}
	return nil
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/kiwave/kvgate/internal/atomicfile"
	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/wire"
)

// compressionWindowBytes keeps the matches in a core's cache; see journal/backup.md.
const compressionWindowBytes = 512 << 10

// CreateOptions modifies Create.
type CreateOptions struct {
	// Namespace selects one namespace instead of the whole cluster.
	Namespace string
	// Resume accepts an unfinished backup in the store, and keeps its complete parts. A Worker implies it.
	Resume bool
	Worker Worker
}

// CreateResult is the outcome of a successful Create.
type CreateResult struct {
	// Summary covers only the worker's share unless IsComplete is set.
	Summary
	// IsComplete is false if the shares of other workers are missing.
	IsComplete bool
}

// creation is one run of Create.
type creation struct {
	CreateOptions
	cluster    *Cluster
	store      objectstore.Store
	progress   *Progress
	header     header
	encoder    *zstd.Encoder
	namespaces *namespaceFilter
	// buffers holds *fileBuffers.
	buffers sync.Pool

	mutex sync.Mutex
	share share
}

type fileBuffers struct {
	entries, compressed []byte
}

func newEncoder(concurrency int) (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(compressionWindowBytes),
		zstd.WithEncoderConcurrency(concurrency))
}

func newCreation(cluster *Cluster, store objectstore.Store, options CreateOptions, encoder *zstd.Encoder, progress *Progress) *creation {
	c := &creation{CreateOptions: options, cluster: cluster, store: store, progress: progress, encoder: encoder}
	c.buffers.New = func() any { return &fileBuffers{} }
	progress.startRange("backup", c.Worker.getHashRange())
	return c
}

// Create writes a backup of cluster to store, which must be empty unless the options continue a backup.
func Create(
	ctx context.Context, cluster *Cluster, store objectstore.Store, options CreateOptions, progress *Progress,
) (*CreateResult, error) {
	if err := cluster.checkReadable(); err != nil {
		return nil, err
	}
	encoder, err := newEncoder(cluster.options.Parallelism)
	if err != nil {
		return nil, err
	}
	defer encoder.Close()
	c := newCreation(cluster, store, options, encoder, progress)
	if err := c.claimStore(ctx); err != nil {
		return nil, err
	}
	// The process that finishes the backup deletes the partial files of the others, which can make them fail.
	runErr := c.writeShare(ctx)
	var finished manifest
	switch err := readDocument(ctx, store, manifestName, &finished); {
	case err == nil && finished.BackupID == c.header.BackupID:
		return &CreateResult{Summary: finished.Summary, IsComplete: true}, c.recordBackup(ctx, &finished.Summary)
	case runErr != nil:
		return nil, runErr
	case err == nil:
		return nil, c.newTakeoverError()
	case !errors.Is(err, fs.ErrNotExist) || c.Worker.Count <= 1:
		return nil, err
	}
	return &CreateResult{Summary: c.summarize(c.share.Parts)}, nil
}

func (c *creation) newTakeoverError() error {
	return fmt.Errorf("%w: another process has started a different backup in %s", ErrConflict, c.store.FormatPath(""))
}

// claimStore writes the header, or adopts the one that another process has written.
func (c *creation) claimStore(ctx context.Context) error {
	proposed := header{Identity: Identity{BackupID: Hex(max(rand.Uint64(), 1)), ClusterID: Hex(c.cluster.ID()),
		StartedAt: time.Now().UTC()}}
	config, err := c.cluster.FetchConfig(ctx)
	if err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	if proposed.Namespace = c.Namespace; c.Namespace != "" && config.FindNamespace(c.Namespace) == nil {
		return fmt.Errorf("namespace=%.128q: %w", c.Namespace, ErrNamespaceNotFound)
	}
	proposed.Namespaces = newNamespaceFilter(config, c.Namespace)
	isStarted, err := c.checkLocation(ctx)
	if err == nil && !isStarted {
		err = createDocument(ctx, c.store, headerName, proposed)
	}
	if err == nil {
		err = readDocument(ctx, c.store, headerName, &c.header)
	}
	switch location := c.store.FormatPath(""); {
	case err != nil:
		return err
	case c.header.BackupID != proposed.BackupID && !c.Resume && !c.Worker.isSet():
		return fmt.Errorf("%w: %s holds an unfinished backup; continue it with --resume, or choose another location", ErrConflict, location)
	case c.header.ClusterID != proposed.ClusterID:
		return fmt.Errorf("%w: %s is a backup of cluster_id=%s, but this is cluster_id=%s", ErrConflict, location, c.header.ClusterID,
			proposed.ClusterID)
	case c.header.Namespace != c.Namespace:
		return fmt.Errorf("%w: %s is a backup with --namespace=%q, not %q", ErrConflict, location, c.header.Namespace, c.Namespace)
	}
	// The header of an earlier release lists no namespaces.
	c.namespaces = cmp.Or(c.header.Namespaces, proposed.Namespaces)
	return nil
}

// findAnyObject returns the name of an object, or "" if the store is empty.
func findAnyObject(ctx context.Context, store objectstore.Store) (string, error) {
	for object, err := range store.List(ctx, "") {
		return object.Name, err
	}
	return "", nil
}

// checkLocation reports whether the store has a header, and refuses one with other content.
func (c *creation) checkLocation(ctx context.Context) (isStarted bool, err error) {
	existingName, err := findAnyObject(ctx, c.store)
	if existingName == "" || err != nil {
		return false, err
	}
	isStarted, startErr := hasFile(ctx, c.store, headerName)
	isFinished, finishErr := hasFile(ctx, c.store, manifestName)
	switch location := c.store.FormatPath(""); {
	case startErr != nil || finishErr != nil:
		return false, cmp.Or(startErr, finishErr)
	case isFinished && (!isStarted || !c.Worker.isSet()):
		return false, fmt.Errorf("%w: %s already holds a finished backup; choose another location", ErrConflict, location)
	case !isStarted && !atomicfile.IsTemporaryName(existingName, headerName):
		return false, fmt.Errorf("%w: %s is not empty: it has %q", ErrConflict, location, existingName)
	}
	return isStarted, nil
}

// writeShare writes the missing parts of the worker's hashes, and the manifest if no other share is missing.
func (c *creation) writeShare(ctx context.Context) error {
	if isFinished, err := hasFile(ctx, c.store, manifestName); isFinished || err != nil {
		return err
	}
	if err := c.writeMissingParts(ctx); err != nil {
		return err
	}
	shares, err := c.collectShares(ctx)
	if err != nil || shares == nil {
		return err
	}
	return c.writeManifest(ctx, shares)
}

func (c *creation) writeMissingParts(ctx context.Context) error {
	missing, err := c.findMissingRanges(ctx)
	if err != nil {
		return err
	}
	missing, skipped := c.cluster.excludeAbandonedShards(missing)
	for _, empty := range skipped {
		if err := c.writeIndex(ctx, &partIndex{Part: *empty, Files: []dataFile{}}); err != nil {
			return err
		}
	}
	parts := traversal{targetBytes: partBytes, visit: c.writePart}
	if c.Namespace != "" {
		parts.namespaces = c.namespaces.Included
	}
	return c.cluster.traverseRanges(ctx, missing, parts)
}

func (c *creation) addPart(index *partIndex) {
	complete := index.Part // A copy does not retain the file list.
	c.progress.finishRange(complete.getHashRange())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.share.Parts = append(c.share.Parts, &complete)
	c.share.formatVersion = max(c.share.formatVersion, index.formatVersion)
}

func (c *creation) writePart(ctx context.Context, source *snapshot) error {
	if err := source.checkRestored(c.namespaces.Included); err != nil {
		return err
	}
	written := &part{
		First: Hex(source.HashRange.First), Last: Hex(source.HashRange.Last), SnapshotID: Hex(source.SnapshotId),
		LastVersion: source.State.LastVersion, RequestWatermarkMs: source.State.RequestWatermarkMs,
		TimeMs: max(source.NowMs, source.State.TimeMs),
	}
	files := []dataFile{}
	for !source.isRead {
		file, err := c.writeDataFile(ctx, source, written.getFileName(len(files)))
		if err != nil {
			return err
		}
		if file.StoredBytes > 0 {
			files = append(files, file)
			written.add(file.Counts)
			c.progress.AddCounts(file.Counts)
		}
	}
	index := &partIndex{Part: *written, Files: files}
	// The release that the shard follows can then restore the backup, which a rollback needs.
	index.formatVersion = getFormatVersion(source.State.EntryVersion)
	return c.writeIndex(ctx, index)
}

func (c *creation) writeIndex(ctx context.Context, index *partIndex) error {
	index.BackupID = c.header.BackupID
	if err := writeDocument(ctx, c.store, index.Part.getIndexName(), index); err != nil {
		return err
	}
	c.addPart(index)
	return nil
}

// writeDataFile writes no file if source has no further entry.
func (c *creation) writeDataFile(ctx context.Context, source *snapshot, name string) (file dataFile, err error) {
	buffers := c.buffers.Get().(*fileBuffers)
	defer c.buffers.Put(buffers)
	for buffers.entries = buffers.entries[:0]; len(buffers.entries) < fileBytes && !source.isRead; {
		response, err := source.readEntries(ctx, messageBytes)
		if err != nil {
			return file, err
		}
		entries, err := source.decodeEntries(response)
		if err != nil {
			return file, err
		}
		deletedCount, lostCount := c.namespaces.deleteExcluded(entries)
		if c.progress.addOmitted(lostCount); deletedCount > 0 {
			if response.Entries, err = entries.MarshalVT(); err != nil {
				return file, err
			}
		}
		buffers.entries = append(buffers.entries, response.Entries...)
		file.add(Counts{RowCount: int64(len(entries.Rows)), RecordCount: int64(len(entries.Records))})
	}
	if len(buffers.entries) == 0 {
		return file, nil
	}
	buffers.compressed = c.encoder.EncodeAll(buffers.entries, buffers.compressed[:0])
	file.StoredBytes, file.SHA256 = int64(len(buffers.compressed)), computeChecksum(buffers.compressed)
	return file, c.store.Put(ctx, name, buffers.compressed)
}

// recordBackup lets the storage nodes export the age of the last complete backup.
func (c *creation) recordBackup(ctx context.Context, summary *Summary) error {
	if summary.Namespace != "" || len(summary.AbandonedShardIDs) > 0 || c.cluster.finalConfig != nil ||
		!wire.RuleNamespaceLifeCycle.IsActive(c.cluster.entryVersion) {
		return nil
	}
	action := &wire.ClusterAdminRequest_RecordBackupUnixMs{RecordBackupUnixMs: summary.StartedAt.UnixMilli()}
	if _, err := c.cluster.sendAdminRequest(ctx, &wire.ClusterAdminRequest{Action: action}); err != nil {
		return fmt.Errorf("%w: %w", ErrNotRecorded, err)
	}
	return nil
}

// ErrNotRecorded accompanies an error of Create after which the backup is complete.
var ErrNotRecorded = errors.New("the backup is complete, but the cluster has not recorded its time")

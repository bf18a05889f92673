package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/wire"
)

// compressionWindowBytes keeps the matches in a core's cache; see journal/backup.md.
const compressionWindowBytes = 512 << 10

// creation is one run of Create.
type creation struct {
	cluster    *Cluster
	store      objectstore.Store
	progress   *Progress
	header     header
	encoder    *zstd.Encoder
	namespaces *namespaceSet
	// buffers holds *fileBuffers.
	buffers sync.Pool

	mutex sync.Mutex
	parts []*part
	// formatVersion is the highest of the parts.
	formatVersion int
}

type fileBuffers struct {
	entries, compressed []byte
}

// Create writes a backup of cluster to store, which must be empty. With resume it may instead hold an
// unfinished backup of that cluster, whose complete parts are kept.
func Create(ctx context.Context, cluster *Cluster, store objectstore.Store, resume bool, progress *Progress) (*Summary, error) {
	if err := cluster.checkReadable(); err != nil {
		return nil, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(compressionWindowBytes),
		zstd.WithEncoderConcurrency(cluster.options.Parallelism))
	if err != nil {
		return nil, err
	}
	defer encoder.Close()
	c := &creation{cluster: cluster, store: store, progress: progress, encoder: encoder, buffers: sync.Pool{New: func() any { return &fileBuffers{} }}}
	c.namespaces = &namespaceSet{fetchConfig: cluster.FetchConfig, exists: map[uint32]bool{}}
	progress.StartPhase("backup")
	if err := c.claimStore(ctx, resume); err != nil {
		return nil, err
	}
	missing, err := c.findMissingRanges(ctx)
	if err != nil {
		return nil, err
	}
	missing, skipped := cluster.excludeAbandonedShards(missing)
	for _, empty := range skipped {
		if err := c.writeIndex(ctx, &partIndex{Part: *empty, Files: []dataFile{}}); err != nil {
			return nil, err
		}
	}
	if err := cluster.traverseRanges(ctx, missing, traversal{targetBytes: partBytes, visit: c.writePart}); err != nil {
		return nil, err
	}
	return c.writeManifest(ctx)
}

// claimStore writes the header.
func (c *creation) claimStore(ctx context.Context, resume bool) error {
	clusterID, location := Hex(c.cluster.ID()), c.store.FormatPath("")
	c.header.Identity = Identity{BackupID: Hex(max(rand.Uint64(), 1)), ClusterID: clusterID, StartedAt: time.Now().UTC()}
	var existingName string
	for object, err := range c.store.List(ctx, "") {
		if err != nil {
			return err
		}
		existingName = object.Name
		break
	}
	if existingName != "" {
		isStarted, startErr := hasFile(ctx, c.store, headerName)
		isFinished, finishErr := hasFile(ctx, c.store, manifestName)
		switch err := cmp.Or(startErr, finishErr); {
		case err != nil:
			return err
		case isFinished:
			return fmt.Errorf("%w: %s already holds a finished backup; choose another location", ErrConflict, location)
		case !isStarted:
			return fmt.Errorf("%w: %s is not empty: it has %q", ErrConflict, location, existingName)
		case !resume:
			return fmt.Errorf("%w: %s holds an unfinished backup; continue it with --resume, or choose another location", ErrConflict, location)
		}
		if err := readDocument(ctx, c.store, headerName, &c.header); err != nil {
			return err
		}
		if c.header.ClusterID != clusterID {
			return fmt.Errorf("%w: %s is a backup of cluster_id=%s, but this is cluster_id=%s", ErrConflict, location, c.header.ClusterID, clusterID)
		}
	}
	c.header.RunID = Hex(rand.Uint64())
	return writeDocument(ctx, c.store, headerName, c.header)
}

// findMissingRanges keeps the complete parts of earlier runs, and returns the hashes that they leave out.
func (c *creation) findMissingRanges(ctx context.Context) ([]*wire.HashRange, error) {
	stored, err := c.readStoredParts(ctx)
	if err != nil {
		return nil, err
	}
	sizes, err := c.measureDataDirectories(ctx)
	if err != nil {
		return nil, err
	}
	var missing []*wire.HashRange
	rest := newFullRange()
	for _, index := range stored {
		kept := &index.Part
		if !rest.Covers(kept.getHashRange()) || sizes[kept.getDataDirectory()] != kept.StoredBytes {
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

// readStoredParts returns the intact indexes in hash order, without their file lists.
func (c *creation) readStoredParts(ctx context.Context) ([]*partIndex, error) {
	var stored []*partIndex
	var group errgroup.Group
	group.SetLimit(c.cluster.options.Parallelism)
	for object, err := range c.store.List(ctx, indexDirectory) {
		if err != nil {
			return nil, errors.Join(err, group.Wait())
		}
		group.Go(func() error {
			var index partIndex
			err := readDocument(ctx, c.store, object.Name, &index)
			if err == nil && index.BackupID == c.header.BackupID && index.Part.getIndexName() == object.Name {
				index.Files = nil
				c.mutex.Lock()
				defer c.mutex.Unlock()
				stored = append(stored, &index)
			}
			if errors.As(err, new(*DamageError)) {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	slices.SortFunc(stored, func(a, b *partIndex) int { return cmp.Compare(a.Part.First, b.Part.First) })
	return stored, err
}

func (c *creation) measureDataDirectories(ctx context.Context) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object, err := range c.store.List(ctx, dataDirectory) {
		if err != nil {
			return nil, err
		}
		sizes[path.Dir(object.Name)] += object.SizeBytes
	}
	return sizes, nil
}

func (c *creation) addPart(index *partIndex) {
	complete := index.Part // A copy does not retain the file list.
	c.progress.finishRange(complete.getHashRange())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.parts, c.formatVersion = append(c.parts, &complete), max(c.formatVersion, index.formatVersion)
}

func (c *creation) writePart(ctx context.Context, source *snapshot) error {
	written := &part{
		First: Hex(source.HashRange.First), Last: Hex(source.HashRange.Last), SnapshotID: Hex(source.SnapshotId),
		LastVersion: source.State.LastVersion, RequestWatermarkMs: source.State.RequestWatermarkMs,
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
	index.formatVersion = min(int(source.State.EntryVersion), formatVersion)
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
		omittedCount, err := c.namespaces.deleteUnknown(ctx, entries)
		if err == nil && omittedCount > 0 {
			c.progress.addOmitted(omittedCount)
			response.Entries, err = entries.MarshalVT()
		}
		if err != nil {
			return file, err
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

func (c *creation) writeManifest(ctx context.Context) (*Summary, error) {
	// Namespaces are never dropped, so a configuration that is read last names every ID in the parts.
	config, err := c.cluster.FetchConfig(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	if err := c.namespaces.checkConfig(config); err != nil {
		return nil, err
	}
	slices.SortFunc(c.parts, func(a, b *part) int { return cmp.Compare(a.First, b.First) })
	finished := &manifest{Summary: Summary{Identity: c.header.Identity, FinishedAt: time.Now().UTC()}, Parts: c.parts}
	finished.formatVersion, finished.AbandonedShardIDs = c.formatVersion, listAbandonedShardIDs(c.parts)
	if finished.Config, err = (protojson.MarshalOptions{UseProtoNames: true}).Marshal(config); err != nil {
		return nil, err
	}
	var current header
	if err := readDocument(ctx, c.store, headerName, &current); err != nil {
		return nil, err
	}
	// Another process can have finished its backup between this one's check of the location and its header.
	isFinished, err := hasFile(ctx, c.store, manifestName)
	if err != nil {
		return nil, err
	}
	if current.RunID != c.header.RunID || isFinished {
		return nil, fmt.Errorf("%w: another process has taken over the backup in %s", ErrConflict, c.store.FormatPath(""))
	}
	sizes, err := c.measureDataDirectories(ctx)
	if err != nil {
		return nil, err
	}
	for _, listed := range c.parts {
		if actual := sizes[listed.getDataDirectory()]; actual != listed.StoredBytes {
			return nil, newDamageError(c.store, listed.getDataDirectory(), "the files have %d bytes, expected %d", actual, listed.StoredBytes)
		}
		finished.add(listed.Counts)
	}
	if err := c.deleteAbandonedFiles(ctx); err != nil {
		return nil, fmt.Errorf("delete the files of abandoned parts: %w", err)
	}
	return &finished.Summary, writeDocument(ctx, c.store, manifestName, finished)
}

// deleteAbandonedFiles deletes what lost snapshots and interrupted runs have left.
func (c *creation) deleteAbandonedFiles(ctx context.Context) error {
	isListed := map[string]bool{}
	for _, listed := range c.parts {
		isListed[listed.getIndexName()], isListed[listed.getDataDirectory()] = true, true
	}
	for _, directory := range []string{indexDirectory, dataDirectory} {
		for object, err := range c.store.List(ctx, directory) {
			if err == nil && !isListed[object.Name] && !isListed[path.Dir(object.Name)] {
				err = c.store.Delete(ctx, object.Name)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/topology"
	"github.com/kiwave/kvgate/internal/wire"
)

// Reader reads a finished backup.
type Reader struct {
	store    objectstore.Store
	manifest manifest
	config   *wire.ClusterConfig
	// namespaceNames has the name of each namespace ID in the entries.
	namespaceNames map[uint32]string
	// lostNamespaces is the map of ListLostNamespaces.
	lostNamespaces sync.Map
	decoder        *zstd.Decoder
	// buffers holds *fileBuffers.
	buffers sync.Pool
	// pointInTime is nil unless the parts come from a continuous backup.
	pointInTime *pointInTime
	// live is nil unless they come from a running cluster.
	live *liveSource
}

// Open reads and checks the manifest. The caller must Close the result.
func Open(ctx context.Context, store objectstore.Store) (*Reader, error) {
	var read manifest
	if err := readDocument(ctx, store, manifestName, &read); err != nil {
		return nil, explainManifestError(ctx, store, err)
	}
	var r *Reader
	err := checkTiling(read.Parts, newFullRange())
	if err == nil {
		r, err = newReader(store, read)
	}
	if err != nil {
		return nil, newDamageError(store, manifestName, "%v", err)
	}
	return r, nil
}

func newReader(store objectstore.Store, described manifest) (r *Reader, err error) {
	r = &Reader{store: store, manifest: described, config: &wire.ClusterConfig{}, namespaceNames: map[uint32]string{}}
	r.buffers.New = func() any { return &fileBuffers{} }
	if err := r.parseConfig(); err != nil {
		return nil, err
	}
	r.decoder, err = newDecoder()
	return r, err
}

func newDecoder() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxFileBytes))
}

func explainManifestError(ctx context.Context, store objectstore.Store, cause error) error {
	if !errors.As(cause, new(*DamageError)) {
		return cause
	}
	if isFinished, err := hasFile(ctx, store, manifestName); isFinished || err != nil {
		return cause
	}
	if isStarted, _ := hasFile(ctx, store, headerName); !isStarted {
		return newDamageError(store, manifestName, "the file is missing, so this location holds no backup")
	}
	advice := "finish it with 'kvgate backup --resume', or repeat its workers"
	missing, _ := listMissingWorkers(ctx, store) // It only improves the advice.
	for count, numbers := range missing {
		if len(numbers) > 0 {
			advice = fmt.Sprintf("of %d workers, these have not finished: %.300s", count, fmt.Sprint(numbers))
		}
	}
	return newDamageError(store, manifestName, "the file is missing, so the backup is incomplete; %s", advice)
}

func (r *Reader) parseConfig() error {
	if err := protojson.Unmarshal(r.manifest.Config, r.config); err != nil {
		return fmt.Errorf("config: %w", err)
	}
	if err := topology.ValidateConfig(r.config); err != nil {
		return fmt.Errorf("config: %w", err)
	}
	for _, namespace := range r.config.Namespaces {
		r.namespaceNames[namespace.Id] = namespace.Name
	}
	return nil
}

// getHighestCounters returns the highest last_version and request_watermark_ms of any part.
func (r *Reader) getHighestCounters() (lastVersion, watermarkMs uint64) {
	if r.pointInTime != nil {
		lastVersion, watermarkMs = r.pointInTime.lastVersion, r.pointInTime.watermarkMs
	}
	for _, listed := range r.manifest.Parts {
		lastVersion = max(lastVersion, listed.LastVersion)
		watermarkMs = max(watermarkMs, listed.RequestWatermarkMs)
	}
	return lastVersion, watermarkMs
}

// Close releases the decoder and any temporary files.
func (r *Reader) Close() {
	if r.decoder.Close(); r.pointInTime != nil {
		r.pointInTime.close()
	}
}

// prepareParts precedes readPart for parts, which are in order.
func (r *Reader) prepareParts(ctx context.Context, parts []*part, parallelism int, progress *Progress) error {
	if r.pointInTime == nil {
		return nil
	}
	return r.pointInTime.loadChanges(ctx, parts, parallelism, progress)
}

// Summary describes the backup.
func (r *Reader) Summary() *Summary { return &r.manifest.Summary }

// Verify reads and checks every file of worker's share. Its error joins the first *DamageError of each damaged part.
func (r *Reader) Verify(ctx context.Context, worker Worker, parallelism int, progress *Progress) error {
	return r.verifyParts(ctx, selectShare(worker, r.manifest.Parts), parallelism, progress)
}

func (r *Reader) verifyParts(ctx context.Context, parts []*part, parallelism int, progress *Progress) error {
	progress.startParts("verify", parts, parts)
	damage := make([]error, len(parts))
	err := runConcurrently(ctx, len(parts), parallelism, func(ctx context.Context, index int) error {
		err := r.readPart(ctx, parts[index], progress, func(*wire.BackupEntries) error { return nil })
		if progress.finishRange(parts[index].getHashRange()); errors.As(err, new(*DamageError)) {
			damage[index], err = err, nil
		}
		return err
	})
	return errors.Join(append(damage, err)...)
}

// runConcurrently calls run for each index below count, and stops at the first error.
func runConcurrently(ctx context.Context, count, parallelism int, run func(ctx context.Context, index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return run(groupCtx, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// readPart passes the verified entries of each file to visit, which must not retain them.
func (r *Reader) readPart(ctx context.Context, listed *part, progress *Progress, visit func(*wire.BackupEntries) error) error {
	if r.pointInTime != nil {
		return r.pointInTime.readPart(ctx, listed, progress, visit)
	}
	if r.live != nil {
		return r.live.readPart(ctx, listed, progress, visit)
	}
	var index partIndex
	if err := readDocument(ctx, r.store, listed.getIndexName(), &index); err != nil {
		return err
	}
	var total Counts
	for _, file := range index.Files {
		total.add(file.Counts)
	}
	if index.BackupID != r.manifest.BackupID || index.Part != *listed || total != listed.Counts {
		return newDamageError(r.store, listed.getIndexName(), "the file does not describe the part that the manifest lists")
	}
	buffers := r.buffers.Get().(*fileBuffers)
	defer r.buffers.Put(buffers)
	for fileIndex, file := range index.Files {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		content, err := readFile(ctx, r.store, listed.getFileName(fileIndex))
		if err != nil {
			return err
		}
		entries, err := r.decodeDataFile(content, file, listed, buffers)
		if err != nil {
			return newDamageError(r.store, listed.getFileName(fileIndex), "%v", err)
		}
		progress.addOmitted(deleteEntries(entries, hasNoNamespace))
		if dropped := r.config.DroppedNamespaces; dropped != nil {
			deleteEntries(entries, func(stored entry) bool { return dropped.Contains(stored.GetNamespaceId()) })
		}
		noteLostNamespaces(r, entries.Rows)
		noteLostNamespaces(r, entries.Records)
		if err := visit(entries); err != nil {
			return err
		}
		progress.AddCounts(file.Counts)
	}
	return nil
}

// decodeDataFile returns entries that alias buffers.
func (r *Reader) decodeDataFile(content []byte, file dataFile, listed *part, buffers *fileBuffers) (entries *wire.BackupEntries, err error) {
	if int64(len(content)) != file.StoredBytes {
		return nil, fmt.Errorf("the file has %d bytes, expected %d", len(content), file.StoredBytes)
	}
	if actual := computeChecksum(content); actual != file.SHA256 {
		return nil, fmt.Errorf("the file has sha256=%s, expected %s", actual, file.SHA256)
	}
	if buffers.entries, err = r.decoder.DecodeAll(content, buffers.entries[:0]); err != nil {
		return nil, fmt.Errorf("decompress: %w", err)
	}
	entries = &wire.BackupEntries{}
	if err := entries.UnmarshalVTUnsafe(buffers.entries); err != nil {
		return nil, fmt.Errorf("decode: %w", err)
	}
	if int64(len(entries.Rows)) != file.RowCount || int64(len(entries.Records)) != file.RecordCount {
		return nil, fmt.Errorf("the file has %d rows and %d records, expected %d and %d", len(entries.Rows), len(entries.Records), file.RowCount, file.RecordCount)
	}
	return entries, checkPartitions(entries, listed)
}

// entry is a *wire.BackupRow or a *wire.BackupRecord.
type entry interface {
	GetNamespaceId() uint32
	SizeVT() int
}

func getNamespaceID(stored entry) uint32 { return stored.GetNamespaceId() &^ wire.ListNamespaceBit }

// hasNoNamespace reports whether stored is from a request that reached a storage node of an earlier release without
// passing a gateway. No gateway can read or delete such an entry.
func hasNoNamespace(stored entry) bool { return getNamespaceID(stored) == wire.MetadataNamespaceID }

// noteLostNamespaces records the IDs that the configuration lacks. An earlier release backed up such entries after
// trust-survivors had lost their namespace, or with the configuration of another cluster, so they can be live data.
func noteLostNamespaces[Entry entry](r *Reader, entries []Entry) {
	for _, stored := range entries {
		if id := getNamespaceID(stored); r.namespaceNames[id] == "" {
			r.lostNamespaces.LoadOrStore(id, fmt.Sprintf("recovered-%s-%d", r.manifest.BackupID, id))
		}
	}
}

// ListLostNamespaces returns the names that a restore gives to the namespaces which the configuration lacks, by
// their IDs in the files that have been read.
func (r *Reader) ListLostNamespaces() map[uint32]string {
	names := map[uint32]string{}
	for id, name := range r.lostNamespaces.Range {
		names[id.(uint32)] = name.(string)
	}
	return names
}

// deleteEntries returns the number of entries that it has deleted.
func deleteEntries(entries *wire.BackupEntries, isDeleted func(entry) bool) int {
	count := len(entries.Rows) + len(entries.Records)
	entries.Rows = slices.DeleteFunc(entries.Rows, func(row *wire.BackupRow) bool { return isDeleted(row) })
	entries.Records = slices.DeleteFunc(entries.Records, func(record *wire.BackupRecord) bool { return isDeleted(record) })
	return count - len(entries.Rows) - len(entries.Records)
}

func checkPartitions(entries *wire.BackupEntries, listed *part) error {
	hashRange := listed.getHashRange()
	for _, row := range entries.Rows {
		if !hashRange.Contains(row.RoutingHash()) {
			return fmt.Errorf("namespace_id=%d, partition_key=%.100q does not belong to the part", row.NamespaceId, row.PartitionKey)
		}
	}
	for _, record := range entries.Records {
		if first, last := record.GetHashBounds(); !hashRange.Covers(&wire.HashRange{First: first, Last: last}) {
			return fmt.Errorf("a request record with namespace_id=%d and hash=%016x does not belong to the part", record.NamespaceId, first)
		}
	}
	return nil
}

package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// formatVersion is the highest version that this release reads and writes.
	formatVersion = 4
	// minFormatVersion is the oldest version that it reads.
	minFormatVersion = 1
)

const (
	headerName     = "backup.json"
	manifestName   = "manifest.json"
	indexDirectory = "index"
	indexSuffix    = ".json"
	dataDirectory  = "data"
	shareDirectory = "workers"
	shareFormat    = shareDirectory + "/%d-of-%d.json"

	// fileBytes is the uncompressed size at which a data file ends. It is small enough to verify a
	// whole file in memory and to upload it in one request.
	fileBytes = 16 << 20
	// maxFileBytes bounds every file that is read, and the uncompressed content of a data file. A data file that an
	// earlier release wrote can have a message of 64 MiB after fileBytes, and compression can add a little.
	maxFileBytes = 96 << 20
)

// getFormatVersion returns the lowest format version that can hold the entries of a shard with entryVersion.
func getFormatVersion(entryVersion uint32) int {
	versions := [...]int{wire.EntryVersion1: 1, wire.EntryVersion2: 2, wire.EntryVersion3: 3, wire.EntryVersion4: 3, wire.EntryVersion5: 4}
	return versions[entryVersion]
}

// DamageError is a file that is missing, truncated or corrupt.
type DamageError struct {
	Path, Problem string
	// cause is fs.ErrNotExist for a missing file.
	cause error
}

func (e *DamageError) Unwrap() error { return e.cause }

func (e *DamageError) Error() string { return e.Path + ": " + e.Problem }

func newDamageError(store objectstore.Store, name, format string, arguments ...any) error {
	return &DamageError{Path: store.FormatPath(name), Problem: fmt.Sprintf(format, arguments...)}
}

// Hex is a 64-bit ID or hash. Its text is 16 hexadecimal digits.
type Hex uint64

func (h Hex) String() string { return fmt.Sprintf("%016x", uint64(h)) }

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*h = Hex(value)
	return err
}

// Identity distinguishes a backup from all others.
type Identity struct {
	BackupID  Hex       `json:"backup_id"`
	ClusterID Hex       `json:"cluster_id"`
	StartedAt time.Time `json:"started_at"`
	// Namespace is empty for a backup of a whole cluster.
	Namespace string `json:"namespace,omitempty"`
}

// header is the first file of a backup.
type header struct {
	Identity
	Namespaces *namespaceFilter `json:"namespace_ids"`
}

// Summary describes a finished backup.
type Summary struct {
	Identity
	FinishedAt time.Time `json:"finished_at"`
	// AbandonedShardIDs has the shards whose keys the backup lacks.
	AbandonedShardIDs []uint64 `json:"abandoned_shard_ids,omitempty"`
	Counts
}

// manifest is the last file of a backup.
type manifest struct {
	Summary
	// Config is a wire.ClusterConfig in the JSON form of protobuf.
	Config json.RawMessage `json:"config"`
	// Parts tile the hashes of the data shards, in order.
	Parts []*part `json:"parts"`
	versioned
}

// share is the last file of a worker.
type share struct {
	BackupID Hex `json:"backup_id"`
	// Parts tile the worker's hashes, in order.
	Parts []*part `json:"parts"`
	versioned
}

func getShareName(worker Worker) string { return fmt.Sprintf(shareFormat, worker.Number, worker.Count) }

// listMissingWorkers returns the numbers of the workers without a share, for each count of workers that has written one.
func listMissingWorkers(ctx context.Context, store objectstore.Store) (map[int][]int, error) {
	isFinished, missing := map[Worker]bool{}, map[int][]int{}
	for object, err := range store.List(ctx, shareDirectory) {
		if err != nil {
			return nil, err
		}
		var worker Worker
		_, _ = fmt.Sscanf(object.Name, shareFormat, &worker.Number, &worker.Count) // The name is compared next.
		if getShareName(worker) == object.Name && worker.Count <= wire.MaxWorkerCount {
			isFinished[worker], missing[worker.Count] = true, nil
		}
	}
	for count := range missing {
		for number := 1; number <= count; number++ {
			if !isFinished[Worker{Number: number, Count: count}] {
				missing[count] = append(missing[count], number)
			}
		}
	}
	return missing, nil
}

// checkTiling returns an error unless parts cover hashRange once, in order.
func checkTiling(parts []*part, hashRange *wire.HashRange) error {
	rest := hashRange
	for index, listed := range parts {
		if listed == nil || !rest.Covers(listed.getHashRange()) || uint64(listed.First) != rest.First {
			return fmt.Errorf("parts[%d] does not follow the part before it", index)
		}
		rest = cutRange(rest, uint64(listed.Last))
	}
	if rest != nil {
		return fmt.Errorf("no part has hash=%016x", rest.First)
	}
	return nil
}

// part is one snapshot of a hash range.
type part struct {
	First      Hex `json:"first_hash"`
	Last       Hex `json:"last_hash"`
	SnapshotID Hex `json:"snapshot_id"`
	// LastVersion and RequestWatermarkMs are those of the shard.
	LastVersion        uint64 `json:"last_version,string"`
	RequestWatermarkMs uint64 `json:"request_watermark_ms"`
	// TimeMs is the cluster's at the snapshot. It is 0 in the backups of earlier releases.
	TimeMs uint64 `json:"time_ms,omitempty"`
	// AbandonedShardID is 0 unless the part is empty because that shard was abandoned.
	AbandonedShardID uint64 `json:"abandoned_shard_id,omitempty"`
	Counts
}

func (p *part) getHashRange() *wire.HashRange {
	return &wire.HashRange{First: uint64(p.First), Last: uint64(p.Last)}
}

func (p *part) getIndexName() string {
	return fmt.Sprintf("%s/%s-%s%s", indexDirectory, p.First, p.SnapshotID, indexSuffix)
}

// parseFirstHash returns the first hash in the base name of an index, or 0.
func parseFirstHash(baseName string) uint64 {
	text, _, _ := strings.Cut(baseName, "-")
	first, _ := strconv.ParseUint(text, 16, 64)
	return first
}

func (p *part) getDataDirectory() string {
	return fmt.Sprintf("%s/%s-%s", dataDirectory, p.First, p.SnapshotID)
}

func (p *part) getFileName(fileIndex int) string {
	return fmt.Sprintf("%s/%06d.zst", p.getDataDirectory(), fileIndex)
}

// partIndex lists the data files of a part. Its existence means that the part is complete.
type partIndex struct {
	BackupID Hex        `json:"backup_id"`
	Part     part       `json:"part"`
	Files    []dataFile `json:"files"`
	versioned
}

// dataFile describes one Zstandard frame that holds a wire.BackupEntries.
type dataFile struct {
	Counts
	SHA256 string `json:"sha256"`
}

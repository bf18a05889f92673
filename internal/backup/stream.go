package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/kiwave/kvgate/internal/backup/objectstore"
	"github.com/kiwave/kvgate/internal/wire"
)

// A continuous backup has a stream for each worker: a log of numbered indexes, and bases from which that log continues. Every name
// in a stream's directories starts with the sequence number of an index. docs/continuous-backup.md has the format.
const (
	continuousHeaderName = "continuous.json"
	logDirectory         = "log"
	changeDirectory      = "changes"
	erasureDirectory     = "erasures"
	baseDirectory        = "bases"
	baseListDirectory    = "manifests"
	sequenceDigits       = 12
)

// continuousHeader is the first file of a continuous backup.
type continuousHeader struct {
	Identity
	NamespaceID uint32         `json:"namespace_id"`
	ShardKey    *wire.ShardKey `json:"shard_key,omitempty"`
	WorkerCount int            `json:"worker_count"`
	versioned
}

// A logIndex commits the changes between the cursor of the previous index and its own. Only one process can create it.
type logIndex struct {
	BackupID Hex    `json:"backup_id"`
	Sequence uint64 `json:"sequence"`
	// HistoryStart is the sequence number since which the log has no gap. That index has no changes.
	HistoryStart uint64 `json:"history_start"`
	Cursor       string `json:"cursor"`
	// ResolvedTimeMs precedes the acknowledgement of every later change. It rises only in an index that ends with whole writes.
	ResolvedTimeMs uint64 `json:"resolved_time_ms"`
	// WrittenTimeMs is by the worker's clock.
	WrittenTimeMs uint64 `json:"written_time_ms"`
	// SHA256 is empty if there are no changes.
	SHA256 string `json:"sha256,omitempty"`
	// ErasuresName is that of the latest file of erasures so far, or empty.
	ErasuresName string `json:"erasures_name,omitempty"`
	versioned
}

func (x *logIndex) getChangesName() string {
	return fmt.Sprintf("%s/%s-%.16s.zst", changeDirectory, formatSequence(x.Sequence), x.SHA256)
}

// A baseManifest is the last file of a base, whose parts were all read after the index with Sequence had been written.
type baseManifest struct {
	BackupID     Hex    `json:"backup_id"`
	Sequence     uint64 `json:"sequence"`
	HistoryStart uint64 `json:"history_start"`
	// TimeMs is that of the latest part, and so the earliest that the base can restore.
	TimeMs uint64          `json:"time_ms"`
	Config json.RawMessage `json:"config"`
	// Parts tile the stream's hashes, in order.
	Parts []*part `json:"parts"`
	versioned
}

func formatSequence(sequence uint64) string { return fmt.Sprintf("%0*d", sequenceDigits, sequence) }

func getDocumentName(directory string, sequence uint64) string {
	return directory + "/" + formatSequence(sequence) + indexSuffix
}

// parseSequence returns the sequence number in the name of an object below directory, or 0.
func parseSequence(directory, name string) uint64 {
	rest := strings.TrimPrefix(name, directory+"/")
	sequence, _ := strconv.ParseUint(rest[:min(len(rest), sequenceDigits)], 10, 64)
	return sequence
}

// A Continuous is the location of a continuous backup.
type Continuous struct {
	store  objectstore.Store
	header continuousHeader
}

// ErrNotContinuous means that a location has no continuous backup.
var ErrNotContinuous = fmt.Errorf("%w: the location holds no continuous backup", ErrInvalidOptions)

// OpenContinuous reads the header.
func OpenContinuous(ctx context.Context, store objectstore.Store) (*Continuous, error) {
	c := &Continuous{store: store}
	switch err := readDocument(ctx, store, continuousHeaderName, &c.header); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: %s is missing", ErrNotContinuous, store.FormatPath(continuousHeaderName))
	case err != nil:
		return nil, err
	case c.header.WorkerCount < 1 || c.header.WorkerCount > wire.MaxWorkerCount:
		return nil, newDamageError(store, continuousHeaderName, "worker_count=%d is not valid", c.header.WorkerCount)
	}
	return c, nil
}

// GetIdentity describes the backup.
func (c *Continuous) GetIdentity() Identity { return c.header.Identity }

func (c *Continuous) listStreams() []*stream {
	streams := make([]*stream, c.header.WorkerCount)
	for index := range streams {
		streams[index] = &stream{
			store:    objectstore.OpenSubdirectory(c.store, fmt.Sprintf("streams/%04d", index+1)),
			backupID: c.header.BackupID, worker: Worker{Number: index + 1, Count: len(streams)},
		}
	}
	return streams
}

// A stream has the files of one worker.
type stream struct {
	store    objectstore.Store
	backupID Hex
	worker   Worker
}

// listDocuments returns the sequence numbers of the indexes or manifests in directory, in order.
func (s *stream) listDocuments(ctx context.Context, directory string) (sequences []uint64, err error) {
	for object, err := range s.store.List(ctx, directory) {
		if err != nil {
			return nil, err
		}
		if sequence := parseSequence(directory, object.Name); object.Name == getDocumentName(directory, sequence) {
			sequences = append(sequences, sequence)
		}
	}
	slices.Sort(sequences)
	return sequences, nil
}

func (s *stream) readIndex(ctx context.Context, sequence uint64) (*logIndex, error) {
	index, name := &logIndex{}, getDocumentName(logDirectory, sequence)
	if err := readDocument(ctx, s.store, name, index); err != nil {
		return nil, err
	}
	if index.BackupID != s.backupID || index.Sequence != sequence {
		return nil, newDamageError(s.store, name, "the file has backup_id=%s and sequence=%d, which belong to another one",
			index.BackupID, index.Sequence)
	}
	return index, nil
}

// readTail returns the last index. Its Sequence is 0 if there is none.
func (s *stream) readTail(ctx context.Context) (*logIndex, error) {
	sequences, err := s.listDocuments(ctx, logDirectory)
	if err != nil || len(sequences) == 0 {
		return &logIndex{}, err
	}
	return s.readIndex(ctx, sequences[len(sequences)-1])
}

// checkSequences returns a *DamageError if an index is missing between the first base and the end of the log.
func (s *stream) checkSequences(ctx context.Context) error {
	bases, err := s.listDocuments(ctx, baseListDirectory)
	if err != nil || len(bases) == 0 {
		return err
	}
	sequences, err := s.listDocuments(ctx, logDirectory)
	for index := 1; index < len(sequences) && err == nil; index++ {
		// A listing can miss an index that is written meanwhile.
		if expected := sequences[index-1] + 1; expected > bases[0] && sequences[index] != expected {
			_, err = s.readIndex(ctx, expected)
		}
	}
	return err
}

func (s *stream) parsePositions(index *logIndex) ([]*wire.ChangePosition, error) {
	cursor, err := wire.ParseChangeCursor(index.Cursor)
	if err != nil {
		return nil, newDamageError(s.store, getDocumentName(logDirectory, index.Sequence), "%v", err)
	}
	return cursor.Positions, nil
}

// readChanges returns the verified, compressed changes of index, or nil if it has none.
func (s *stream) readChanges(ctx context.Context, index *logIndex) ([]byte, error) {
	if index.SHA256 == "" {
		return nil, nil
	}
	content, err := readFile(ctx, s.store, index.getChangesName())
	if err != nil {
		return nil, err
	}
	if actual := computeChecksum(content); actual != index.SHA256 {
		return nil, newDamageError(s.store, index.getChangesName(), "the file has sha256=%s, expected %.64s", actual, index.SHA256)
	}
	return content, nil
}

// decodeChanges takes a result of readChanges.
func (s *stream) decodeChanges(index *logIndex, content []byte, decoder *zstd.Decoder) (changes []*wire.LoggedChange, err error) {
	encoded, err := decoder.DecodeAll(content, nil)
	if err == nil {
		changes, err = decodeChangeLog(encoded, s.worker.getHashRange())
	}
	if err != nil {
		return nil, newDamageError(s.store, index.getChangesName(), "%v", err)
	}
	return changes, nil
}

// decodeChangeLog returns changes that alias encoded, and whose messages are all present.
func decodeChangeLog(encoded []byte, hashRange *wire.HashRange) ([]*wire.LoggedChange, error) {
	log := &wire.ChangeLog{}
	if err := log.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, fmt.Errorf("decode the changes: %w", err)
	}
	isUnknown := func(mutation *wire.Mutation) bool {
		return mutation.Type < wire.MutationPut || mutation.Type > wire.MutationListChanged || len(mutation.SortKey) > 2*wire.MaxKeyBytes
	}
	for index, logged := range log.Changes {
		isForeign := func(record *wire.BackupRecord) bool {
			return record.Keyed.GetHashRange().GetFirst() != logged.Hash || record.Keyed.HashRange.GetLast() != logged.Hash
		}
		if logged.Change == nil || logged.Details == nil || !hashRange.Contains(logged.Hash) ||
			len(logged.Change.PartitionKey) > wire.MaxKeyBytes || slices.ContainsFunc(logged.Details.Records, isForeign) ||
			slices.ContainsFunc(logged.Change.Mutations, isUnknown) || slices.ContainsFunc(logged.Details.ListMutations, isUnknown) {
			return nil, fmt.Errorf("changes[%d] with hash=%016x is not valid", index, logged.Hash)
		}
	}
	return log.Changes, nil
}

// readBases returns the finished bases, oldest first.
func (s *stream) readBases(ctx context.Context) (bases []*baseManifest, err error) {
	sequences, err := s.listDocuments(ctx, baseListDirectory)
	if err != nil {
		return nil, err
	}
	for _, sequence := range sequences {
		base, name := &baseManifest{}, getDocumentName(baseListDirectory, sequence)
		if err := readDocument(ctx, s.store, name, base); err != nil {
			return nil, err
		}
		if base.BackupID != s.backupID || base.Sequence != sequence || checkTiling(base.Parts, s.worker.getHashRange()) != nil {
			return nil, newDamageError(s.store, name, "the file does not describe a base of worker %s", s.worker)
		}
		bases = append(bases, base)
	}
	return bases, nil
}

func (s *stream) openBase(sequence uint64) objectstore.Store {
	return objectstore.OpenSubdirectory(s.store, baseDirectory+"/"+formatSequence(sequence))
}

// findIndex returns the first index from base on that has resolved timeMs, or else the last one before a gap or the end of the log.
func (s *stream) findIndex(ctx context.Context, base *baseManifest, timeMs uint64) (*logIndex, error) {
	below, err := s.readIndex(ctx, base.Sequence)
	if err != nil || below.ResolvedTimeMs >= timeMs {
		return below, err
	}
	// The step doubles until an index is missing or late enough, and is then halved.
	var above *logIndex
	var aboveSequence uint64
	for step := uint64(1); aboveSequence != below.Sequence+1; step *= 2 {
		sequence := below.Sequence + step
		if aboveSequence != 0 {
			sequence = (below.Sequence + aboveSequence) / 2
		}
		switch index, err := s.readIndex(ctx, sequence); {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, err
		case err != nil || index.HistoryStart != base.HistoryStart:
			above, aboveSequence = nil, sequence
		case index.ResolvedTimeMs >= timeMs:
			above, aboveSequence = index, sequence
		default:
			below = index
		}
	}
	return cmp.Or(above, below), nil
}

// visitLog calls visit for the indexes from first to last, in order, and reads up to parallelism of them at once.
func (s *stream) visitLog(
	ctx context.Context, first, last uint64, parallelism int, progress *Progress, visit func(*logIndex, []*wire.LoggedChange) error,
) error {
	decoder, err := newDecoder()
	if err != nil {
		return err
	}
	defer decoder.Close()
	hashCount := countHashes(s.worker.getHashRange()) / float64(last-first+1)
	for ; first <= last; first += uint64(parallelism) {
		indexes := make([]*logIndex, min(uint64(parallelism), last-first+1))
		contents := make([][]byte, len(indexes))
		err := runConcurrently(ctx, len(indexes), parallelism, func(ctx context.Context, offset int) (err error) {
			if indexes[offset], err = s.readIndex(ctx, first+uint64(offset)); err == nil {
				contents[offset], err = s.readChanges(ctx, indexes[offset])
			}
			return err
		})
		// Small changes take several times their size once they are decoded, so only one file is.
		for offset := 0; offset < len(indexes) && err == nil; offset++ {
			var changes []*wire.LoggedChange
			if changes, err = s.decodeChanges(indexes[offset], contents[offset], decoder); err == nil {
				progress.AddCounts(Counts{RowCount: int64(len(changes)), StoredBytes: int64(len(contents[offset]))})
				progress.finishHashes(hashCount)
				err = visit(indexes[offset], changes)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

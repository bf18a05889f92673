package redisimport

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"

	"github.com/google/renameio/v2"
)

// ErrCheckpointInUse means that another process, which may be suspended, holds the checkpoint.
var ErrCheckpointInUse = errors.New("another import-redis is running with this checkpoint")

// firstCursor starts a SCAN, and is returned with its last page.
const firstCursor = "0"

// ErrForeignCheckpoint means that the checkpoint file was not written by this import.
var ErrForeignCheckpoint = errors.New("the file is not a checkpoint of this import")

// A job identifies what is copied where.
type job struct {
	Source string `json:"source"`
	// Match is quoted, because JSON cannot hold every pattern.
	Match     string `json:"match"`
	ClusterID uint64 `json:"cluster_id,string"`
	Namespace string `json:"namespace"`
	IfAbsent  bool   `json:"if_absent,omitempty"`
}

type checkpoint struct {
	Job job `json:"job"`
	// RunID identifies the source's process. Each process orders its keys differently, so Cursor holds for no other.
	RunID  string `json:"run_id"`
	Cursor string `json:"cursor"`
	// Result counts the keys before Cursor.
	Result
	// InitialEvictedCount is the source's count of evicted keys when the scan began. Earlier releases did not save it.
	InitialEvictedCount *int64 `json:"initial_evicted_count"`
	// UnfinishedKeys has the keys after Cursor of which the destination may have only the first parts.
	UnfinishedKeys [][]byte `json:"unfinished_keys,omitempty"`
	// With Options.IfAbsent, AbsentKeys has the keys after Cursor that are being copied, and OutdatedKeys those before it
	// that the source has changed during their copy.
	AbsentKeys   [][]byte `json:"absent_keys,omitempty"`
	OutdatedKeys [][]byte `json:"outdated_keys,omitempty"`
}

func (i *importer) loadCheckpoint(runID string) error {
	ownJob := job{i.Source.String(), strconv.Quote(i.Match), i.ClusterID, i.Namespace, i.IfAbsent}
	i.checkpoint = checkpoint{Job: ownJob, RunID: runID, Cursor: firstCursor}
	content, err := os.ReadFile(i.CheckpointPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved checkpoint
	switch err := json.Unmarshal(content, &saved); {
	case err != nil:
		return fmt.Errorf("%s: %w: %w", i.CheckpointPath, ErrForeignCheckpoint, err)
	case saved.Cursor == firstCursor && len(saved.UnfinishedKeys)+len(saved.AbsentKeys)+len(saved.OutdatedKeys) == 0:
		// That run failed on its first page, so there is no progress to protect. What it has evicted still counts.
		if saved.Job == i.checkpoint.Job && runID != "" && saved.RunID == runID {
			i.checkpoint = saved
		}
	case saved.Job != i.checkpoint.Job:
		return fmt.Errorf("%s: %w: it has %+v, expected %+v", i.CheckpointPath, ErrForeignCheckpoint, saved.Job, i.checkpoint.Job)
	case runID == "" || saved.RunID != runID:
		i.checkpoint.UnfinishedKeys = saved.UnfinishedKeys
		i.checkpoint.AbsentKeys = saved.AbsentKeys
		i.checkpoint.OutdatedKeys = saved.OutdatedKeys
		i.ReportNotice(fmt.Sprintf("starting again, because the source has run_id=%q and the checkpoint has %q", runID, saved.RunID))
	default:
		i.checkpoint = saved
		i.ReportNotice(fmt.Sprintf("resuming after %d copied and %d skipped keys", saved.CopiedCount, saved.SkippedCount))
	}
	return nil
}

// markKeys saves whether keys are unfinished, which they are from before their first write until after their last.
func (i *importer) markKeys(keys [][]byte, isUnfinished bool) error {
	if len(keys) == 0 {
		return nil
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.checkpoint.UnfinishedKeys = slices.DeleteFunc(i.checkpoint.UnfinishedKeys, func(listed []byte) bool {
		return slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, listed) })
	})
	if isUnfinished {
		i.checkpoint.UnfinishedKeys = append(i.checkpoint.UnfinishedKeys, keys...)
	}
	return i.saveCheckpoint()
}

func (i *importer) saveCheckpoint() error {
	content, err := json.Marshal(i.checkpoint)
	if err == nil {
		err = renameio.WriteFile(i.CheckpointPath, content, 0o600)
	}
	if err != nil {
		return fmt.Errorf("save checkpoint %s: %w", i.CheckpointPath, err)
	}
	return nil
}

package integration

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// exitUnavailable is the documented exit code of a command that cannot reach the cluster.
const exitUnavailable = 5

// backupWorkload takes one backup after another, and keeps some during which a fault began.
type backupWorkload struct {
	*promiseRecord
	directory string
	kept      []*keptBackup
}

type keptBackup struct {
	directory string
	// start and end are the manifest's started_at and finished_at on the record's clock.
	start, end time.Duration
	// rows is what a restore yields, by partition and sort key.
	rows map[string]map[string]exportedRow
}

type exportedRow struct {
	Partition string `json:"partition_key"`
	SortKey   string `json:"sort_key"`
	Value     []byte `json:"value"`
	Version   uint64 `json:"version,string"`
}

// takeBackup is slow enough for the clients to write between the reads of one part. Every second backup
// that is kept was killed after its first part, and resumed.
func (w *backupWorkload) takeBackup(*rand.Rand) {
	directory, startedFaultCount := filepath.Join(w.directory, strconv.Itoa(len(w.kept))), w.addCount("started faults", 0)
	manifestPath := filepath.Join(directory, "manifest.json")
	arguments := []string{"backup", directory, "--parallelism=2", "--max-rate=16MiB", "--quiet"}
	for isFirst := true; !fileExists(manifestPath); isFirst = false {
		var stderr bytes.Buffer
		command := w.newCommand(append(arguments, "--resume="+strconv.FormatBool(fileExists(filepath.Join(directory, "backup.json"))))...)
		command.Stderr = &stderr
		if err := command.Start(); err != nil {
			w.t.Errorf("start a backup: %v", err)
			return
		}
		isKilled := isFirst && len(w.kept)%2 == 1
		for isKilled && isProcessRunning(command.Process.Pid) {
			if indexes, _ := os.ReadDir(filepath.Join(directory, "index")); len(indexes) > 0 {
				_ = command.Process.Kill() // It may have finished.
			}
			time.Sleep(10 * time.Millisecond)
		}
		err := command.Wait()
		if exitCode := command.ProcessState.ExitCode(); !w.isRunning() {
			return
		} else if err != nil && exitCode != exitUnavailable && (!isKilled || exitCode != -1) {
			w.t.Errorf("backup: %v: %s", err, &stderr)
			return
		}
	}
	// Each kept backup costs a new cluster, so there is one for every two faults.
	if faultCount := w.addCount("started faults", 0); startedFaultCount > 0 && faultCount > max(startedFaultCount, 2*len(w.kept)) {
		w.keepBackup(directory, manifestPath)
	} else if err := os.RemoveAll(directory); err != nil {
		w.t.Error(err)
	}
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (w *backupWorkload) keepBackup(directory, manifestPath string) {
	var manifest struct {
		Content struct {
			StartedAt  time.Time `json:"started_at"`
			FinishedAt time.Time `json:"finished_at"`
		}
	}
	content, err := os.ReadFile(manifestPath)
	if err == nil {
		err = json.Unmarshal(content, &manifest)
	}
	if err != nil {
		w.t.Errorf("read %s: %v", manifestPath, err)
		return
	}
	w.kept = append(w.kept, &keptBackup{
		directory: directory, start: manifest.Content.StartedAt.Sub(w.startedAt), end: manifest.Content.FinishedAt.Sub(w.startedAt),
	})
	w.addCount("backups", 1)
}

// checkBackups restores each backup into a new cluster. It adds what that cluster has to the record as reads
// that last as long as the backup, so it must follow the clients and precede checkRecord.
func (w *backupWorkload) checkBackups() {
	for _, kept := range w.kept {
		if w.t.Failed() {
			return
		}
		restored := newPromiseRecord(startDev(w.ctx, w.t, w.t.TempDir(), "--gateways", "1", "--sidecars", "0", "--shards", "5"))
		kept.restoreInto(restored.devCluster)
		w.t.Logf("the backup from %s to %s has %d partitions", kept.start.Round(time.Millisecond), kept.end.Round(time.Millisecond), len(kept.rows))
		for partition := range w.events {
			w.checkSingleMoment(kept, partition)
		}
		w.checkRequestRecords(kept, restored)
		w.checkNextVersion(restored)
		w.addBackupReads(kept)
		requireNoError(w.t, restored.parent.Process.Signal(syscall.SIGTERM))
		<-restored.parentExited
	}
}

func (b *keptBackup) restoreInto(cluster *devCluster) {
	if output, err := cluster.newCommand("restore", b.directory).CombinedOutput(); err != nil {
		cluster.t.Fatalf("restore: %v: %s", err, output)
	}
	output, err := cluster.runCommand("export")
	requireNoError(cluster.t, err)
	b.rows = map[string]map[string]exportedRow{}
	for line := range bytes.Lines(output) {
		var row exportedRow
		requireNoError(cluster.t, json.Unmarshal(line, &row))
		if b.rows[row.Partition] == nil {
			b.rows[row.Partition] = map[string]exportedRow{}
		}
		b.rows[row.Partition][row.SortKey] = row
	}
}

func isRedisPartition(partition string) bool {
	return strings.HasPrefix(partition, redisKeyPrefix) || strings.HasPrefix(partition, ledgerPrefix)
}

func (r *promiseRecord) hasDelete(partition, sortKey string) bool {
	return slices.ContainsFunc(r.events[partition][sortKey], func(event keyEvent) bool { return event.method == http.MethodDelete })
}

// checkSingleMoment relies on one counter for all versions of a partition: a backup that has a version has
// every write of the partition with a lower one.
func (w *backupWorkload) checkSingleMoment(kept *keptBackup, partition string) {
	if isRedisPartition(partition) {
		return
	}
	rows, highestVersion := kept.rows[partition], uint64(0)
	for _, row := range rows {
		highestVersion = max(highestVersion, row.Version)
	}
	if first, second := rows[pairedSortKeys[0]], rows[pairedSortKeys[1]]; !bytes.Equal(first.Value, second.Value) {
		w.t.Errorf("backup: partition=%s has part of an atomic batch, with versions %d and %d", partition, first.Version, second.Version)
	}
	for sortKey, events := range w.events[partition] {
		version := rows[sortKey].Version
		if version == 0 && w.hasDelete(partition, sortKey) {
			continue
		}
		if index := slices.IndexFunc(events, func(event keyEvent) bool { return version < event.version && event.version <= highestVersion }); index >= 0 {
			w.t.Errorf("backup: partition=%s has version=%d, but sort_key=%s has version=%d and lacks the earlier %+v", partition, highestVersion, sortKey, version, events[index])
			return
		}
	}
}

// checkRequestRecords samples the HTTP writes that ended before the backup, and those that overlap it.
func (w *backupWorkload) checkRequestRecords(kept *keptBackup, restored *promiseRecord) {
	sampledCounts := map[string]int{}
	for _, write := range slices.Backward(w.writes) {
		path, _, _ := strings.Cut(write.request.path, "?")
		sortKey := filepath.Base(path)
		kind := "backed up writes"
		switch {
		case write.event.end < kept.start:
		case write.event.start > kept.end || write.response.parseVersion() == 0 || w.events[write.partition][sortKey] == nil || w.hasDelete(write.partition, sortKey):
			continue
		case write.response.parseVersion() <= kept.rows[write.partition][sortKey].Version:
			kind = "backed up concurrent writes"
		default:
			// A write without a response is expected to have no record.
			kind, write = "omitted concurrent writes", &loggedWrite{partition: write.partition, requestID: write.requestID}
		}
		if sampledCounts[kind]++; sampledCounts[kind] <= maxRecheckCount && w.isRunning() {
			restored.recheckWrite(write)
			w.addCount(kind, 1)
		}
	}
}

func (w *backupWorkload) checkNextVersion(restored *promiseRecord) {
	version := restored.sendUntilDefinite(httpRequest{method: http.MethodPut, path: keyPrefix + "shared-0/after-restore"}).parseVersion()
	for _, write := range w.writes {
		if write.response.parseVersion() >= version {
			w.t.Errorf("restore: a new write has version=%d, but the source cluster has issued version=%d", version, write.response.parseVersion())
			return
		}
	}
}

// addBackupReads also covers the keys without events, whose only writes were refused.
func (w *backupWorkload) addBackupReads(kept *keptBackup) {
	keys := map[[2]string]bool{}
	for partition, events := range w.events {
		for sortKey := range events {
			keys[[2]string{partition, sortKey}] = true
		}
	}
	for partition, rows := range kept.rows {
		for sortKey := range rows {
			if !isRedisPartition(partition) && !strings.HasPrefix(sortKey, ttlKeyPrefix) && !strings.HasPrefix(sortKey, fillerKeyPrefix) {
				keys[[2]string{partition, sortKey}] = true
			}
		}
		if strings.HasPrefix(partition, ledgerPrefix) {
			w.readBackupLedger(kept, partition)
		}
	}
	for key := range keys {
		row := kept.rows[key[0]][key[1]]
		event := keyEvent{method: http.MethodGet, start: kept.start, end: kept.end, value: string(row.Value), version: row.Version}
		if strings.HasPrefix(key[0], ledgerPrefix) {
			event = newCountEvent(http.MethodGet, kept.start, kept.end, w.readBackupLedger(kept, key[0]))
		} else if isRedisPartition(key[0]) {
			event.version, _ = strconv.ParseUint(event.value, 10, 64)
		}
		w.addEvent(key[0], key[1], event)
	}
}

// readBackupLedger requires every transaction to be whole or absent.
func (w *backupWorkload) readBackupLedger(kept *keptBackup, ledger string) (count uint64) {
	rows := slices.Collect(maps.Values(kept.rows[ledger]))
	for _, row := range rows {
		if count, _ = strconv.ParseUint(string(row.Value), 10, 64); len(rows) != ledgerCounterCount || !bytes.Equal(row.Value, rows[0].Value) {
			w.t.Errorf("backup: ledger=%s has part of a transaction: %+v", ledger, rows)
			break
		}
	}
	return count
}

package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/raftlog"
	"github.com/kiwave/kvgate/internal/wire"
)

// Paths inside a storage node's data directory.
const (
	identityPath   = "node/identity"
	segmentPattern = "node/log/*.log"
	tablePattern   = "node/state/pebble/*.sst"
)

const (
	// minStallDuration exceeds the time after which a storage node reports a stall.
	minStallDuration = 1200 * time.Millisecond
	// recentCopyAge is how many acknowledged writes a recent copy lacks, as a duration.
	recentCopyAge = 300 * time.Millisecond
	// tableCorruptionStride is below the size of a block, so that the first read of a table finds the
	// damage. Damage found later could coincide with the loss of another disk.
	tableCorruptionStride = 512
	// maxLogCorruptionOffset keeps the damage near the start of a segment, so that most of it is lost.
	maxLogCorruptionOffset = 256
)

func (i *injection) stallDisk(ctx context.Context) error {
	return i.updateRules(ctx, func(rules *Rules) { rules.StallSyncs = true }, i.victim)
}

// confirmStall requires the victim to detect the stall. A move's target is exempt: its only blocked
// sync may be that of a snapshot, which delays no request.
func (i *injection) confirmStall(ctx context.Context) error {
	if i.victim != i.moveTarget {
		return i.waitForReport(ctx, "a stalled disk", (*wire.NodeReport).GetDiskStalled)
	}
	if err := i.waitForEffect(ctx, localcluster.RoleStorage, stalledSyncs); err != nil {
		return err
	}
	return Sleep(ctx, minStallDuration)
}

func (i *injection) fillDisk(ctx context.Context) error {
	return i.updateRules(ctx, func(rules *Rules) { rules.FillDisk = true }, i.victim)
}

// confirmFullDisk accepts both outcomes of the race between the node's free space check and its writes.
func (i *injection) confirmFullDisk(ctx context.Context) error {
	return i.waitUntil(ctx, confirmationTimeout, func() error {
		if i.checkEffect(ctx, localcluster.RoleStorage, diskErrors) == nil {
			i.describeChoice("a write failed")
			return nil
		}
		report, _ := i.fetchReport(ctx, i.victim)
		return expectTrue(report.GetDiskFull(), "%s neither reports a full disk nor has failed a write", i.victim)
	})
}

// failSyncs expects the process to exit at its next sync, because its memory and its disk may then disagree.
func (i *injection) failSyncs(ctx context.Context) error {
	i.isDown[i.victim], i.rules[i.victim] = true, Rules{FailSyncs: true}
	if err := i.exchangeRules(ctx, i.victim, new(counters)); err != nil {
		// The process may exit before it answers. Otherwise the confirmation fails.
		i.describeChoice("no answer to the rules: %v", err)
	}
	if i.victim == i.moveTarget {
		// The target may sync nothing until the snapshots are released.
		return nil
	}
	return i.waitForExit(ctx)
}

// copyDisk copies the data directory of a running node, as a volume snapshot would.
func (n *Injector) copyDisk(ctx context.Context, name, destination string) error {
	if err := errors.Join(os.RemoveAll(destination), n.PauseNode(ctx, name)); err != nil {
		return err
	}
	return errors.Join(os.CopyFS(destination, os.DirFS(findNode(n.processes, name).DataDir)), n.RestoreNodes())
}

func (n *Injector) getBackupPath(name string) string {
	return filepath.Join(n.options.ScratchDirectory, "backup-"+name)
}

func (n *Injector) getRecentCopyPath() string {
	return filepath.Join(n.options.ScratchDirectory, "recent-copy")
}

func (i *injection) copyRecentDisk(ctx context.Context) error {
	if err := i.copyDisk(ctx, i.victim, i.getRecentCopyPath()); err != nil {
		return err
	}
	return errors.Join(Sleep(ctx, recentCopyAge), i.prober.WaitServing(ctx, i.options.ServiceTimeout))
}

// alterDisk kills the victim, passes its data directory to alter and restarts it.
func (i *injection) alterDisk(alter func(dataDirectory string) error) error {
	victim := findNode(i.processes, i.victim)
	// Only a storage node's directory has an identity, so a wrong data_dir is never erased.
	if _, err := os.Stat(filepath.Join(victim.DataDir, identityPath)); err != nil || !filepath.IsAbs(victim.DataDir) {
		return fmt.Errorf("data_dir=%q is not the absolute path of a storage node's data", victim.DataDir)
	}
	if err := i.KillNodes(i.victim); err != nil {
		return err
	}
	if info, err := os.Stat(victim.LogFile); err == nil {
		i.logOffset = info.Size()
	}
	return errors.Join(alter(victim.DataDir), i.RestoreNodes())
}

func (i *injection) replaceDisk(source string) error {
	return i.alterDisk(func(dataDirectory string) error {
		return errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(source)))
	})
}

func (i *injection) restoreRecentDisk(context.Context) error {
	return i.replaceDisk(i.getRecentCopyPath())
}

// restoreBackup returns the victim to the start of the run. Its replicas may have moved since, and
// its identity may be retired.
func (i *injection) restoreBackup(context.Context) error {
	return i.replaceDisk(i.getBackupPath(i.victim))
}

func (i *injection) eraseDisk(context.Context) error {
	return i.alterDisk(os.RemoveAll)
}

func (i *injection) confirmNewIdentity(ctx context.Context) error {
	return i.waitForReport(ctx, "a new identity", i.hasNewIdentity)
}

func (i *injection) hasNewIdentity(report *wire.NodeReport) bool {
	return report.Node.Id != i.before.reports[i.victim].Node.Id
}

// invertBytes inverts every stride-th byte of the file at path, from offset on.
func invertBytes(path string, offset, stride int) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	for offset %= len(content); offset < len(content); offset += stride {
		content[offset] ^= 0xff
	}
	return os.WriteFile(path, content, 0o600)
}

func invertByte(path string, offset int) error {
	return invertBytes(path, offset, 1<<30)
}

func listFiles(dataDirectory, pattern string) ([]string, error) {
	paths, _ := filepath.Glob(filepath.Join(dataDirectory, pattern))
	return paths, expectTrue(len(paths) > 0, "data_dir=%s has no file that matches %s", dataDirectory, pattern)
}

func (i *injection) corruptIdentity(context.Context) error {
	return i.alterDisk(func(dataDirectory string) error {
		return invertByte(filepath.Join(dataDirectory, identityPath), i.random.IntN(1<<20))
	})
}

// corruptLog spares the last of several segments, which may have no record yet.
func (i *injection) corruptLog(context.Context) error {
	return i.alterDisk(func(dataDirectory string) error {
		paths, err := listFiles(dataDirectory, segmentPattern)
		if err != nil {
			return err
		}
		index, offset := i.random.IntN(max(len(paths)-1, 1)), i.random.IntN(maxLogCorruptionOffset)
		content, err := os.ReadFile(paths[index])
		if err != nil {
			return err
		}
		var nextContent []byte
		if index+1 < len(paths) {
			if nextContent, err = os.ReadFile(paths[index+1]); err != nil {
				return err
			}
		}
		// A node that restarted before it had a replica leaves a segment with few records or none.
		verifiedEnd, err := raftlog.FindVerifiedEnd(content, nextContent)
		if err != nil {
			return err
		}
		offset %= int(verifiedEnd)
		i.describeChoice("segment %d of %d, offset %d of %d", index+1, len(paths), offset, verifiedEnd)
		return invertByte(paths[index], offset)
	})
}

// confirmLogRepair reads the node's log file, because a truncated Raft log keeps its identity.
func (i *injection) confirmLogRepair(ctx context.Context) error {
	logPath := findNode(i.processes, i.victim).LogFile
	return i.waitForReport(ctx, "a damaged Raft log", func(report *wire.NodeReport) bool {
		content, _ := os.ReadFile(logPath)
		return i.hasNewIdentity(report) || bytes.Contains(content[min(i.logOffset, int64(len(content))):], []byte("; discarding the"))
	})
}

// selectNodeWithTable replaces a victim that has not flushed yet.
func (i *injection) selectNodeWithTable(ctx context.Context) error {
	candidates := append([]string{i.victim}, i.ListNames(localcluster.RoleStorage)...)
	return i.waitUntil(ctx, i.options.ReplicationTimeout, func() (err error) {
		for _, i.victim = range candidates {
			if _, err = listFiles(findNode(i.processes, i.victim).DataDir, tablePattern); err == nil {
				break
			}
		}
		return err
	})
}

func (i *injection) corruptTables(context.Context) error {
	return i.alterDisk(func(dataDirectory string) error {
		paths, err := listFiles(dataDirectory, tablePattern)
		for _, path := range paths {
			err = errors.Join(err, invertBytes(path, i.random.IntN(tableCorruptionStride), tableCorruptionStride))
		}
		i.describeChoice("%d tables", len(paths))
		return err
	})
}

package integration

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/localcluster"
)

func TestContinuousBackupToS3RestoresATimeInAnotherCluster(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	ctx := newTestContext(t)
	s3 := startSeaweedFS(ctx, t)
	source, target := startTransferCluster(t, 3, 3), startTransferCluster(t, 3, 2)
	source.environment = []string{
		"AWS_ENDPOINT_URL=" + s3.EndpointURL().String(), "AWS_ACCESS_KEY_ID=" + s3AccessKey, "AWS_SECRET_ACCESS_KEY=" + s3SecretKey,
	}
	target.environment = source.environment
	keyPath := filepath.Join(t.TempDir(), "key")
	source.runCommand("", "backup", "create-key", keyPath)
	addLocation := func(arguments ...string) []string {
		return append(arguments, "s3://"+s3Bucket+"/chat", "--key-file", keyPath)
	}
	startWorker := func(worker string) *runningCommand {
		return source.startCommand("", addLocation("backup", "--continuous", "-n", "default", "--worker", worker, "--retention=1h")...)
	}
	source.startCommand("", addLocation("backup", "--continuous")...).requireExit(2, "needs --namespace")
	source.importRandomRows(1, 300)
	workers := []*runningCommand{startWorker("1/2"), startWorker("0/2")}
	waitUntil(ctx, t, "both workers have a base", func() bool {
		var result struct{ Restorable []any }
		verification := source.startCommand("", addLocation("backup", "verify", "--output=json")...)
		return verification.Wait() == nil && json.Unmarshal(verification.stdout.Bytes(), &result) == nil && len(result.Restorable) == 1
	})
	startWorker("1/3").requireExit(4, "worker_count=2")
	source.importRandomRows(2, 300)
	expected := source.exportSortedLines()
	for _, partition := range []string{"purged", "erased"} {
		_, err := source.kv.Put(ctx, client.Key{Partition: partition}, nil)
		requireNoError(t, err)
	}
	at := time.Now().Format(time.RFC3339Nano)
	// The estimate of a peer's clock lags by a heartbeat's delay.
	time.Sleep(time.Second)
	source.importRandomRows(3, 300)
	requireNoError(t, source.kv.DeletePartition(ctx, "purged", client.WithPurge()))
	source.runCommand("", addLocation("backup", "erase", "--partition", "erased")...)
	for _, worker := range workers {
		requireNoError(t, worker.Process.Signal(syscall.SIGTERM))
		worker.requireExit(0, "has finished a base")
	}
	for number := 1; number <= len(workers); number++ {
		series := fmt.Sprintf(`kvgate_storage_backup_restorable_timestamp_seconds{backup_namespace="default",worker="%d"} 1.`, number)
		if !slices.ContainsFunc(source.Manifest().Nodes, func(node localcluster.NodeInfo) bool {
			response := sendAPIRequest(t, newAPIRequest(t, "GET", "http://"+node.AdminAddress+"/metrics", ""))
			return strings.Contains(string(response.body), series)
		}) {
			t.Errorf("no node exports series=%s", series)
		}
	}

	source.runCommand("", addLocation("backup", "prune", "--before", at)...)
	target.startCommand("", addLocation("restore")...).requireExit(2, "needs --at")
	target.startCommand("", addLocation("restore", "--at", "2001-01-01T00:00:00Z")...).requireExit(2, "can restore the times from")
	target.startCommand("", "restore", "s3://"+s3Bucket+"/chat", "--at", at).requireExit(2, "--key-file")
	target.runCommand("", addLocation("restore", "--at", at)...)
	requireEqualLines(t, target.exportSortedLines(), expected)
}

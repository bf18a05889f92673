package integration

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	s3AccessKey = "test-access-key"
	s3SecretKey = "test-secret-key"
	s3Bucket    = "backups"
)

// startSeaweedFS returns a client of a new server that has the bucket s3Bucket.
func startSeaweedFS(ctx context.Context, t *testing.T) *minio.Client {
	t.Helper()
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("weed is not on PATH; `make seaweedfs` installs it into .tools/peers")
	}
	directory := t.TempDir()
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	group, err := localcluster.NewGroup(ctx, directory, len(portFlags), nil)
	requireNoError(t, err)
	t.Cleanup(func() { _ = group.Stop() })
	command := []string{
		weed, "server", "-s3", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0",
		// With the default Raft implementation a single master takes 15 s to elect itself.
		"-master.raftHashicorp", "-master.electionTimeout=500ms",
		"-master.telemetry=false", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0",
	}
	for index, name := range portFlags {
		command = append(command, fmt.Sprintf("-%s=%d", name, group.Port(index)))
	}
	requireNoError(t, group.StartProcess("seaweedfs", command, []string{"AWS_ACCESS_KEY_ID=" + s3AccessKey, "AWS_SECRET_ACCESS_KEY=" + s3SecretKey}))
	s3, err := minio.New(group.Address(0), &minio.Options{Creds: credentials.NewStaticV4(s3AccessKey, s3SecretKey, ""), MaxRetries: 1})
	requireNoError(t, err)
	requireNoError(t, group.WaitUntil(ctx, func(ctx context.Context) error {
		bucketErr := s3.MakeBucket(ctx, s3Bucket, minio.MakeBucketOptions{})
		// This object shares a prefix with the backup's location, but is outside it.
		if _, err := s3.PutObject(ctx, s3Bucket, "kvgate/monday-notes", strings.NewReader("x"), 1, minio.PutObjectOptions{}); err != nil {
			return errors.Join(bucketErr, err)
		}
		return nil
	}))
	return s3
}

func TestBackupToS3(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	ctx := newTestContext(t)
	s3 := startSeaweedFS(ctx, t)
	source, target := startTransferCluster(t, 3, 4), startTransferCluster(t, 3, 2)
	const location = "s3://" + s3Bucket + "/kvgate/monday/"
	endpoint, credentialsPath := s3.EndpointURL().String(), filepath.Join(t.TempDir(), "credentials")
	requireNoError(t, os.WriteFile(credentialsPath, fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", s3AccessKey, s3SecretKey), 0o600))
	source.environment = []string{"AWS_ENDPOINT_URL=" + endpoint, "AWS_ACCESS_KEY_ID=" + s3AccessKey, "AWS_SECRET_ACCESS_KEY=wrong"}
	source.startCommand("", "backup", location).requireExit(1, "signature")
	source.environment[2] = "AWS_SECRET_ACCESS_KEY=" + s3SecretKey
	target.environment = []string{"AWS_SHARED_CREDENTIALS_FILE=" + credentialsPath}
	listNames := func(prefix string) (names []string) {
		for object := range s3.ListObjectsIter(ctx, s3Bucket, minio.ListObjectsOptions{Prefix: "kvgate/monday/" + prefix, Recursive: true}) {
			requireNoError(t, object.Err)
			names = append(names, object.Key)
		}
		return names
	}
	source.importRandomRows(6, 4000)

	command := source.startCommand("", "backup", location, "--parallelism=1", "--max-rate=1MiB")
	waitUntil(ctx, t, "a part is complete", func() bool { return len(listNames("index/")) > 0 })
	requireNoError(t, command.Process.Signal(os.Interrupt))
	command.requireExit(1, "--resume")
	const abandonedName = "data/abandoned/000000.zst"
	_, err := s3.PutObject(ctx, s3Bucket, "kvgate/monday/"+abandonedName, strings.NewReader("x"), 1, minio.PutObjectOptions{})
	requireNoError(t, err)
	source.runCommand("", "backup", location, "--resume")
	if names := listNames(abandonedName); len(names) > 0 {
		t.Fatalf("the backup left %v", names)
	}
	target.runCommand("", "restore", location, "--s3-endpoint", endpoint)
	requireEqualLines(t, target.exportSortedLines(), source.exportSortedLines())

	removedName := listNames("data/")[0]
	requireNoError(t, s3.RemoveObject(ctx, s3Bucket, removedName, minio.RemoveObjectOptions{}))
	source.startCommand("", "backup", "verify", location).requireExit(1, "s3://"+s3Bucket+"/"+removedName+": the file is missing")
}

func TestBackupAndRestoreNeedTheAdminCredential(t *testing.T) {
	t.Parallel()
	options := localcluster.Options{GatewayCount: 1, ShardCount: 2, Secure: true}
	ctx, directory := newTestContext(t), t.TempDir()
	source := &transferCluster{Cluster: startCluster(ctx, t, options), t: t, ctx: ctx}
	target := &transferCluster{Cluster: startCluster(ctx, t, options), t: t, ctx: ctx}
	source.importRandomRows(7, 10)
	monitorCredentials := filepath.Join(filepath.Dir(source.Manifest().Security.Credentials), "monitor")
	for _, name := range []string{"backup", "restore", "export"} {
		source.startCommand("", name, filepath.Join(directory, name), "--credentials", monitorCredentials).requireExit(8, "may not call")
	}
	source.runCommand("", "backup", directory)
	target.runCommand("", "restore", directory, "--restore-tokens")
	requireEqualLines(t, target.exportSortedLines(), source.exportSortedLines())
	target.runCommand("", "put", "p", "s", "v", "--token-file", source.Manifest().Security.TokenFile)
}

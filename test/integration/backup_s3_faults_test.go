package integration

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
)

// s3OutageDuration exceeds the retries of the S3 library, which end after about 5 s.
const s3OutageDuration = 7 * time.Second

// A faultyS3 is a proxy that fails each kind of operation for s3OutageDuration, from the first request of that kind.
type faultyS3 struct {
	proxy *httputil.ReverseProxy

	mutex        sync.Mutex
	outageStarts map[string]time.Time
	faultCounts  map[string]int
}

func startFaultyS3(t *testing.T, target *url.URL) (*faultyS3, string) {
	f := &faultyS3{proxy: httputil.NewSingleHostReverseProxy(target), outageStarts: map[string]time.Time{}, faultCounts: map[string]int{}}
	f.proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	return f, server.URL
}

func (f *faultyS3) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	kind := request.Method
	if query := request.URL.Query(); query.Has("list-type") {
		kind = "LIST"
	} else if kind != http.MethodDelete && !strings.Contains(request.URL.Path, "/data/") {
		f.proxy.ServeHTTP(writer, request)
		return
	}
	f.mutex.Lock()
	if f.outageStarts[kind].IsZero() {
		f.outageStarts[kind] = time.Now()
	}
	isFaulty := time.Since(f.outageStarts[kind]) < s3OutageDuration
	if isFaulty {
		f.faultCounts[kind]++
	}
	faultIndex := f.faultCounts[kind]
	f.mutex.Unlock()
	switch {
	case !isFaulty:
		f.proxy.ServeHTTP(writer, request)
	case faultIndex%3 == 0:
		http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
	case faultIndex%3 == 1 && request.Method == http.MethodGet:
		f.proxy.ServeHTTP(cuttingWriter{writer}, request)
	default:
		// The server executes the operation, and its response is lost.
		f.proxy.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	}
}

// A cuttingWriter drops the connection in the middle of the first write of a body.
type cuttingWriter struct{ http.ResponseWriter }

func (w cuttingWriter) Write(content []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(content[:len(content)/2])
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

func TestEncryptedWorkersOutlastOutagesOfEveryS3Operation(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	ctx := newTestContext(t)
	s3, cluster := startSeaweedFS(ctx, t), startTransferCluster(t, 3, 4)
	faults, endpoint := startFaultyS3(t, s3.EndpointURL())
	cluster.environment = []string{"AWS_ENDPOINT_URL=" + endpoint, "AWS_ACCESS_KEY_ID=" + s3AccessKey,
		"AWS_SECRET_ACCESS_KEY=" + s3SecretKey}
	const location = "s3://" + s3Bucket + "/faults"
	keyPath := filepath.Join(t.TempDir(), "key")
	cluster.runCommand("", "backup", "create-key", keyPath)
	cluster.importRandomRows(9, 2000)
	runWorkers := func(workers []string, arguments ...string) {
		var commands []*runningCommand
		for _, worker := range workers {
			commands = append(commands,
				cluster.startCommand("", append(slices.Clone(arguments), "--key-file="+keyPath, "--worker="+worker)...))
		}
		for _, command := range commands {
			command.requireExit(0, "")
		}
	}
	runWorkers([]string{"1/3", "2/3", "2/3"}, "backup", location)
	_, err := s3.PutObject(ctx, s3Bucket, "faults/data/partial/000000.zst", strings.NewReader("x"), 1, minio.PutObjectOptions{})
	requireNoError(t, err)
	cluster.startCommand("", "backup", "verify", location, "--key-file", keyPath).requireExit(1, "not finished: [3]")
	runWorkers([]string{"3/3"}, "backup", location)
	cluster.startCommand("", "backup", "verify", location).requireExit(2, "needs --key-file")
	runWorkers([]string{"0/2", "1/2", "1/2"}, "restore", location, "--into-namespace=copy")

	expected := cluster.exportSortedLines("-n", "default")
	for index, line := range expected {
		expected[index] = strings.Replace(line, `"default"`, `"copy"`, 1)
	}
	requireEqualLines(t, cluster.exportSortedLines("-n", "copy"), expected)
	faults.mutex.Lock()
	defer faults.mutex.Unlock()
	for _, kind := range []string{"LIST", http.MethodPut, http.MethodGet, http.MethodDelete} {
		if count := faults.faultCounts[kind]; count < 3 {
			t.Errorf("%s had fault_count=%d, expected each of the 3 faults", kind, count)
		}
	}
}

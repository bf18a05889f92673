package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

func TestListingContinuesAfterACutPage(t *testing.T) {
	const pageFormat = `<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>next</NextContinuationToken>` +
		`<Contents><Key>%s</Key><Size>1</Size></Contents></ListBucketResult>`
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch query := request.URL.Query(); {
		case query.Has("continuation-token"):
			writer.Header().Set("Content-Length", "1000")
			_, _ = io.WriteString(writer, "<ListBucketResult>")
		case query.Get("start-after") == "first":
			fmt.Fprintf(writer, pageFormat, false, "second")
		default:
			fmt.Fprintf(writer, pageFormat, true, "first")
		}
	}))
	defer server.Close()
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		t.Setenv(name, "test")
	}
	store, err := openBucket("bucket", server.URL)
	if err != nil {
		t.Fatal(err)
	}
	var objects []Object
	for object, err := range store.List(t.Context(), "") {
		if objects = append(objects, object); err != nil {
			t.Fatal(err)
		}
	}
	if expected := []Object{{"first", 1}, {"second", 1}}; !slices.Equal(objects, expected) {
		t.Errorf("objects=%v, expected %v", objects, expected)
	}
}

func TestOperationIsRetriedForItsTimeoutUnlessItsErrorIsFinal(t *testing.T) {
	for _, test := range []struct {
		err          error
		hasConnected bool
		expected     time.Duration
	}{
		{io.ErrUnexpectedEOF, true, operationTimeout},
		{minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}, true, operationTimeout},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "RequestTimeout"}, true, operationTimeout},
		{minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: "AccessDenied"}, true, 0},
		{errors.New("connection refused"), false, firstDialTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			var store bucketStore
			store.hasConnected.Store(test.hasConnected)
			startedAt := time.Now()
			err := store.retryOperation(t.Context(), func(context.Context, func()) error { return test.err })
			elapsed := time.Since(startedAt)
			if !strings.Contains(fmt.Sprint(err), test.err.Error()) || elapsed < test.expected || elapsed > test.expected*6/5 {
				t.Errorf("error=%v after %s, expected %v after %s", err, elapsed, test.err, test.expected)
			}
		})
	}
}

func TestStalledConnectionTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer remote.Close()
		startedAt := time.Now()
		_, err := stallConn{local}.Read(make([]byte, 1))
		if elapsed := time.Since(startedAt); !errors.Is(err, os.ErrDeadlineExceeded) || elapsed != stallTimeout {
			t.Errorf("error=%v after %s, expected a timeout after %s", err, elapsed, stallTimeout)
		}
	})
}

package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestListingSurvivesACutResponse(t *testing.T) {
	const page = `<ListBucketResult><Contents><Key>part</Key><Size>1</Size></Contents></ListBucketResult>`
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(len(page)))
		_, _ = io.WriteString(writer, page[:min(len(page), int(requestCount.Add(1))*len(page)/2)])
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
	if expected := []Object{{Name: "part", SizeBytes: 1}}; !slices.Equal(objects, expected) {
		t.Errorf("objects=%v, expected %v", objects, expected)
	}
}

// A stalledTransport answers with a body that has no data until the request's context ends.
type stalledTransport struct{}

func (stalledTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	return &http.Response{Body: reader}, nil
}

func TestStalledListingTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/bucket?list-type=2", nil)
		_, err := queryTransport{stalledTransport{}}.RoundTrip(request) //nolint:bodyclose // There is no response after an error.
		if elapsed := time.Since(startedAt); !errors.Is(err, context.DeadlineExceeded) || elapsed != queryTimeout {
			t.Errorf("error=%v after %s, expected a timeout after %s", err, elapsed, queryTimeout)
		}
	})
}

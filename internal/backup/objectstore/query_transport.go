package objectstore

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"
)

// queryTimeout bounds one attempt of a request with a query, such as that for a page of a listing.
const queryTimeout = time.Minute

// A queryTransport reads the whole response to a request with a query, within queryTimeout. The S3 library
// retries a failed RoundTrip, but neither bounds nor retries the read of a body.
type queryTransport struct{ next http.RoundTripper }

func (t queryTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.RawQuery == "" {
		return t.next.RoundTrip(request)
	}
	ctx, cancel := context.WithTimeout(request.Context(), queryTimeout)
	defer cancel()
	response, err := t.next.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(content))
	return response, nil
}

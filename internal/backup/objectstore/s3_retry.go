package objectstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// operationTimeout bounds all attempts of one transfer or deletion, or of the next page of a listing.
	operationTimeout = 5 * time.Minute
	// firstDialTimeout replaces it while no connection has ever been opened, because the endpoint may be mistyped.
	firstDialTimeout = 30 * time.Second
	// stallTimeout ends an attempt whose connection has moved no byte for that long.
	stallTimeout = 30 * time.Second

	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// transientCodes are the errors with status 400 that a retry can end.
var transientCodes = []string{"RequestTimeout", "IncompleteBody", "BadDigest", "Throttling", "ThrottlingException", "RequestLimitExceeded"}

// isTransient is true for every failure of a connection or in the middle of a response.
func isTransient(err error) bool {
	if errors.Is(err, ErrTooLarge) || errors.Is(err, http.ErrSchemeMismatch) || errors.As(err, new(*tls.CertificateVerificationError)) {
		return false
	}
	response, isResponse := errors.AsType[minio.ErrorResponse](err)
	switch status := response.StatusCode; {
	case !isResponse || slices.Contains(transientCodes, response.Code):
		return true
	case status >= http.StatusInternalServerError:
		return status != http.StatusNotImplemented
	default:
		return status == http.StatusRequestTimeout || status == http.StatusConflict || status == http.StatusTooManyRequests
	}
}

// retryOperation repeats an idempotent attempt with exponential backoff. The library's own retries end after a few seconds,
// and cover neither the body of a response nor the query of a bucket's region. An attempt that calls
// restartTimeout gets another operationTimeout.
func (s *bucketStore) retryOperation(parent context.Context, attempt func(ctx context.Context, restartTimeout func()) error) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	timer := time.AfterFunc(operationTimeout, cancel)
	defer timer.Stop()
	startedAt := time.Now()
	var lastErr error
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		err := attempt(ctx, func() { timer.Reset(operationTimeout) })
		if err == nil || ctx.Err() == nil && !isTransient(err) {
			return err
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if !s.hasConnected.Load() && time.Since(startedAt) >= firstDialTimeout {
			return fmt.Errorf("no connection to the S3 endpoint within %s: %w", firstDialTimeout, lastErr)
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
		}
	}
	if parent.Err() != nil {
		return context.Cause(parent)
	}
	return fmt.Errorf("no attempt has succeeded within %s: %w", operationTimeout, lastErr)
}

// A stallConn fails a read or a write once neither direction has made progress for stallTimeout.
type stallConn struct{ net.Conn }

func (c stallConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout)) // The read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c stallConn) Write(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout)) // The write reports a closed connection.
	return c.Conn.Write(buffer)
}

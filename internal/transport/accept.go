package transport

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	minAcceptBackoff = 5 * time.Millisecond
	maxAcceptBackoff = 250 * time.Millisecond
)

// RetryAccepts returns a listener whose Accept fails only once it is closed. Other errors, such as ENOBUFS and EMFILE,
// concern one connection or pass with time, but net/http stops serving after most of them.
func RetryAccepts(listener net.Listener, logger *slog.Logger) net.Listener {
	closed := make(chan struct{})
	return retryingListener{listener, logger, closed, sync.OnceFunc(func() { close(closed) })}
}

type retryingListener struct {
	net.Listener
	logger     *slog.Logger
	closed     <-chan struct{}
	markClosed func()
}

func (l retryingListener) Accept() (net.Conn, error) {
	for backoff := minAcceptBackoff; ; backoff = min(2*backoff, maxAcceptBackoff) {
		conn, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return conn, err
		}
		if backoff == minAcceptBackoff {
			l.logger.Warn("accept failed, retrying", "address", l.Addr().String(), "error", err)
		}
		select {
		case <-l.closed:
			return nil, net.ErrClosed
		case <-time.After(backoff):
		}
	}
}

func (l retryingListener) Close() error {
	l.markClosed()
	return l.Listener.Close()
}

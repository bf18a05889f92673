package sidecar

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// minPasswordBytes matters because a client can try many thousands of passwords a second.
	minPasswordBytes = 16
	maxPasswordBytes = 1024
	reloadInterval   = time.Second
)

// Passwords is a file with one valid password per line, so that a rotation can overlap. A check uses content that is
// at most reloadInterval old. An invalid file may be in the middle of a rewrite, so it replaces the passwords only
// at the second reload in a row, and then with its valid lines.
type Passwords struct {
	path string
	// isReloadable is false for a file that is not regular, such as a pipe, whose content can be read only once.
	isReloadable bool
	current      atomic.Pointer[passwordSet]
	// mutex serializes the reloads.
	mutex sync.Mutex
}

// passwordSet is the immutable result of one reload.
type passwordSet struct {
	digests  [][sha256.Size]byte
	loadedAt time.Time
	// err is the file's first defect, and failureCount the number of reloads in a row that have found one.
	err          error
	failureCount int
}

// LoadPasswords reads the file at path, which must be valid.
func LoadPasswords(path string) (*Passwords, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	digests, err := readPasswords(path)
	if err != nil {
		return nil, err
	}
	passwords := &Passwords{path: path, isReloadable: info.Mode().IsRegular()}
	passwords.current.Store(&passwordSet{digests: digests})
	return passwords, nil
}

// readPasswords returns the digests of the valid lines, also with an error.
func readPasswords(path string) (digests [][sha256.Size]byte, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for index, line := range bytes.Split(bytes.TrimPrefix(content, []byte("\ufeff")), []byte("\n")) {
		switch password := bytes.TrimSpace(line); {
		case bytes.Contains(password, []byte{0}):
			err = cmp.Or(err, fmt.Errorf("%s: line %d is UTF-16 or binary, expected UTF-8", path, index+1))
		case bytes.Contains(password, []byte("\r")):
			err = cmp.Or(err, fmt.Errorf("%s: line %d contains a CR, expected lines that end with LF or CRLF", path, index+1))
		case len(password) == 0 || string(bytes.Fields(password)[0]) == "#":
			// A generated password may start with "#", so a comment needs a space after it.
		case len(password) < minPasswordBytes || len(password) > maxPasswordBytes:
			err = cmp.Or(err, fmt.Errorf("%s: the password on line %d has %d bytes, expected %d to %d", path, index+1, len(password), minPasswordBytes, maxPasswordBytes))
		default:
			digests = append(digests, sha256.Sum256(password))
		}
	}
	if err == nil && len(digests) == 0 {
		err = fmt.Errorf("%s has no password", path)
	}
	return digests, err
}

// getCurrent reloads the file if that is due, or waits for the reload in progress.
func (p *Passwords) getCurrent(now time.Time) *passwordSet {
	if current := p.current.Load(); !p.isReloadable || now.Sub(current.loadedAt) < reloadInterval {
		return current
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.current.Load()
	if now.Sub(previous.loadedAt) < reloadInterval {
		return previous
	}
	loaded := &passwordSet{loadedAt: now}
	if loaded.digests, loaded.err = readPasswords(p.path); loaded.err != nil {
		if loaded.failureCount = previous.failureCount + 1; loaded.failureCount == 1 {
			loaded.digests = previous.digests
		}
	}
	p.current.Store(loaded)
	return loaded
}

// Watch reloads the file until ctx ends, also while no client is checked, and logs a lasting defect.
func (p *Passwords) Watch(ctx context.Context, logger *slog.Logger) {
	for p.isReloadable {
		current := p.getCurrent(time.Now())
		if current.failureCount%60 == 2 {
			logger.Warn("the password file is invalid; only its valid lines are accepted", "password_count", len(current.digests), "error", current.err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(current.loadedAt.Add(reloadInterval))):
		}
	}
}

// CheckReady returns an error while no password is valid.
func (p *Passwords) CheckReady() error {
	if len(p.current.Load().digests) == 0 {
		return errors.New("the password file has no valid password")
	}
	return nil
}

// Check reports whether password is valid, in time that does not depend on the valid ones.
func (p *Passwords) Check(password []byte, now time.Time) bool {
	digest, matches := sha256.Sum256(password), 0
	for _, valid := range p.getCurrent(now).digests {
		matches |= subtle.ConstantTimeCompare(digest[:], valid[:])
	}
	return matches == 1
}

// AuthenticateToken accepts a password as the bearer token of the HTTP API. It grants everything, since
// the gateways apply the sidecar's own token.
func (p *Passwords) AuthenticateToken(token string, now time.Time) (*wire.Grant, *wire.Result) {
	if !p.Check([]byte(token), now) {
		return nil, wire.NewFailure(wire.CodeUnauthenticated, "the Authorization header must be Bearer and a password of the sidecar")
	}
	return nil, nil
}

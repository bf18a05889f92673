package sidecar

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"os"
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

// Passwords is a file with one valid password per line, so that a rotation can overlap. It is read
// again at most once a second, and invalid content never replaces valid passwords.
type Passwords struct {
	path       string
	digests    atomic.Pointer[[][sha256.Size]byte]
	loadedAtNs atomic.Int64
}

// LoadPasswords reads the file at path.
func LoadPasswords(path string) (*Passwords, error) {
	passwords := &Passwords{path: path}
	return passwords, passwords.reload()
}

func (p *Passwords) reload() error {
	content, err := os.ReadFile(p.path)
	if err != nil {
		return err
	}
	var digests [][sha256.Size]byte
	for index, line := range bytes.Split(bytes.TrimPrefix(content, []byte("\ufeff")), []byte("\n")) {
		password := bytes.TrimSpace(line)
		if len(password) == 0 {
			continue
		}
		if len(password) < minPasswordBytes || len(password) > maxPasswordBytes {
			return fmt.Errorf("%s: the password on line %d has %d bytes, expected %d to %d", p.path, index+1, len(password), minPasswordBytes, maxPasswordBytes)
		}
		digests = append(digests, sha256.Sum256(password))
	}
	if len(digests) == 0 {
		return fmt.Errorf("%s has no password", p.path)
	}
	p.digests.Store(&digests)
	return nil
}

// Check reports whether password is valid, in time that does not depend on the valid ones.
func (p *Passwords) Check(password []byte, now time.Time) bool {
	loadedAtNs := p.loadedAtNs.Load()
	if time.Duration(now.UnixNano()-loadedAtNs).Abs() >= reloadInterval && p.loadedAtNs.CompareAndSwap(loadedAtNs, now.UnixNano()) {
		_ = p.reload() // The file may be in the middle of a rewrite.
	}
	digest, matches := sha256.Sum256(password), 0
	for _, valid := range *p.digests.Load() {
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

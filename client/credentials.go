package client

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// credentialSource provides the TLS configuration and the token of each new connection.
type credentialSource struct {
	config  Config
	current atomic.Pointer[loadedCredentials]
}

type loadedCredentials struct {
	authorities []byte
	tls         *tls.Config
	token       string
}

func newCredentialSource(config Config) *credentialSource { return &credentialSource{config: config} }

// loadCredentials falls back on the last valid content, because a file may be in the middle of a rewrite.
func (s *credentialSource) loadCredentials() (*tls.Config, string, error) {
	previous := s.current.Load()
	loaded, err := s.readFiles(previous)
	if err == nil {
		s.current.Store(loaded)
	} else if loaded = previous; loaded == nil {
		return nil, "", err
	}
	return loaded.tls, loaded.token, nil
}

func (s *credentialSource) readFiles(previous *loadedCredentials) (loaded *loadedCredentials, err error) {
	loaded = &loadedCredentials{token: s.config.Token}
	if s.config.TokenFile != "" {
		if loaded.token, err = transport.ReadTokenFile(s.config.TokenFile); err != nil {
			return nil, err
		}
	}
	if len(loaded.token) > transport.MaxTokenBytes {
		return nil, fmt.Errorf("the token has %d bytes, the limit is %d", len(loaded.token), transport.MaxTokenBytes)
	}
	if s.config.CAFile != "" {
		if loaded.authorities, err = os.ReadFile(s.config.CAFile); err != nil {
			return nil, fmt.Errorf("CAFile: %w", err)
		}
	}
	if previous != nil && bytes.Equal(previous.authorities, loaded.authorities) {
		loaded.tls = previous.tls
		return loaded, nil
	}
	loaded.tls = cmp.Or(s.config.TLS.Clone(), &tls.Config{})
	loaded.tls.ServerName = cmp.Or(loaded.tls.ServerName, wire.GatewayServerName)
	loaded.tls.ClientSessionCache = transport.NewSessionCache()
	if s.config.CAFile != "" {
		if loaded.tls.RootCAs = x509.NewCertPool(); !loaded.tls.RootCAs.AppendCertsFromPEM(loaded.authorities) {
			return nil, fmt.Errorf("CAFile=%q contains no PEM certificate", s.config.CAFile)
		}
	}
	return loaded, nil
}

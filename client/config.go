package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Network opens connections to gateways. A *net.Dialer needs an adapter that fixes the protocol.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// Config configures a Client. Only Seeds is required.
type Config struct {
	// Seeds are host:port addresses of gateways. One is enough, and the host may be a DNS name.
	Seeds []string
	// ClusterID, unless 0, is the only cluster that the client accepts, as Client.ClusterID returns it. The default
	// is the cluster of the majority of the seeds that answer.
	ClusterID uint64
	// Namespace is the namespace of every key. The default is "default".
	Namespace string
	// Tenant names the calling service, for fair sharing under overload. A secure cluster ignores it
	// and uses the token's tenant.
	Tenant string
	// Zone is the client's failure domain, as in the gateways' --zone. The client prefers the gateways of
	// that zone while they are healthy and have no more than their share of the load. The default is no preference.
	Zone string
	// TLS enables TLS. An empty ServerName selects the name that every gateway's certificate has,
	// "gateway.kvgate.internal". Sessions are resumed per gateway, in a cache of the client's own.
	TLS *tls.Config
	// CAFile is a PEM file of trusted authorities. It enables TLS and replaces TLS.RootCAs.
	// It is read for each new connection, so it can be rotated while the client runs.
	CAFile string
	// Token is a tenant token from "kvgate token create". It requires TLS or CAFile.
	Token string
	// TokenFile is an alternative to Token. It is read for each new connection, like CAFile.
	TokenFile string
	// OnRevocation, if set, receives the hexadecimal serial numbers of all known revoked certificates
	// whenever the client learns of another. The client itself stops using a gateway that presents one.
	// Calls are not concurrent, and must not block.
	OnRevocation func(serials []string)
	// Network opens connections. The default is TCP.
	Network Network
	// MaxAttempts limits how often a refused or timed-out operation is tried. The default is 3.
	// Failover from a dead or paused gateway does not count.
	MaxAttempts int
	// SubsetSize is the number of gateways in use by a busy client. Below that it uses one for every 3 frames per
	// second, and at least 5. High concurrency or failed gateways add more. The default is 20.
	SubsetSize int
	// MaxConnectionAge caps the age of a connection, which is jittered. The default is 60 s.
	MaxConnectionAge time.Duration
	// MaxConnectionRequests caps the frames sent on one connection. The default is 100,000.
	MaxConnectionRequests int
	// DisableDiscovery sends every request to Seeds, for gateways that are reachable only through
	// a proxy. It is off by default because the client then neither learns of new gateways nor balances over
	// those behind the proxy. See journal/gateway-list.md.
	DisableDiscovery bool
}

func (c Config) withDefaults() Config {
	c.Namespace = cmp.Or(c.Namespace, "default")
	c.MaxAttempts = cmp.Or(c.MaxAttempts, 3)
	c.SubsetSize = cmp.Or(c.SubsetSize, 20)
	c.MaxConnectionAge = cmp.Or(c.MaxConnectionAge, time.Minute)
	c.MaxConnectionRequests = cmp.Or(c.MaxConnectionRequests, 100_000)
	return c
}

func (c Config) validate() error {
	switch {
	case len(c.Seeds) == 0:
		return newInvalidArgument("Seeds is empty, expected at least one gateway address")
	case c.Token != "" && c.TokenFile != "":
		return newInvalidArgument("Token and TokenFile=%q are both set, expected at most one", c.TokenFile)
	case (c.Token != "" || c.TokenFile != "") && !c.usesTLS():
		return newInvalidArgument("a token requires TLS or CAFile, because it must not be sent unencrypted")
	case len(c.Zone) > wire.MaxNameBytes:
		return newInvalidArgument("Zone has %d bytes, expected at most %d", len(c.Zone), wire.MaxNameBytes)
	case c.MaxAttempts < 0:
		return newInvalidArgument("MaxAttempts=%d is negative", c.MaxAttempts)
	case c.SubsetSize < 0:
		return newInvalidArgument("SubsetSize=%d is negative", c.SubsetSize)
	case c.MaxConnectionAge < 0:
		return newInvalidArgument("MaxConnectionAge=%s is negative", c.MaxConnectionAge)
	case c.MaxConnectionRequests < 0:
		return newInvalidArgument("MaxConnectionRequests=%d is negative", c.MaxConnectionRequests)
	}
	for index, seed := range c.Seeds {
		if _, port, err := net.SplitHostPort(seed); err != nil || port == "" {
			return newInvalidArgument("Seeds[%d]=%q is not of the form host:port", index, seed)
		}
	}
	if failure := wire.ValidateRequest(&wire.Request{Namespace: c.Namespace, Tenant: c.Tenant}); failure != nil {
		return newError(failure, nil, nil)
	}
	if c.usesTLS() {
		if _, _, err := newCredentialSource(c).loadCredentials(); err != nil {
			return newInvalidArgument("%v", err)
		}
	}
	return nil
}

func (c Config) usesTLS() bool { return c.TLS != nil || c.CAFile != "" }

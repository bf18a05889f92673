package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

// randomAddressTimeout leaves most of a channel's dial timeout for the other addresses of a name.
const randomAddressTimeout = 500 * time.Millisecond

// Resolver is a Network that can list the addresses of a host name.
type Resolver interface {
	// ResolveAddress returns ip:port for each IP address of host:port, or nothing if the lookup fails.
	ResolveAddress(ctx context.Context, address string) []string
}

// ResolveAddress returns the result of network if it is a Resolver, and otherwise nothing.
func ResolveAddress(ctx context.Context, network any, address string) []string {
	if resolver, ok := network.(Resolver); ok {
		return resolver.ResolveAddress(ctx, address)
	}
	return nil
}

func (n *tlsNetwork) ResolveAddress(ctx context.Context, address string) []string {
	return ResolveAddress(ctx, n.base, address)
}

// ResolveAddress returns the IPv4 and the IPv6 addresses, so a host with both appears twice.
func (tcpNetwork) ResolveAddress(ctx context.Context, address string) (resolved []string) {
	// A dial reports the error of an invalid address or a failed lookup.
	host, port, _ := net.SplitHostPort(address)
	ips, _ := net.DefaultResolver.LookupIPAddr(ctx, host)
	for _, ip := range ips {
		resolved = append(resolved, net.JoinHostPort(ip.String(), port))
	}
	return resolved
}

// dialRandomAddress first tries a random one of resolved, in the IP version that the resolver prefers. A net.Dialer
// always starts at the first, and never leaves it if that is a paused process, whose kernel accepts connections.
func dialRandomAddress(ctx context.Context, dialer *net.Dialer, address string, resolved []string) (net.Conn, error) {
	if len(resolved) == 1 {
		return dialer.DialContext(ctx, "tcp", resolved[0])
	}
	isIPv4 := func(address string) bool {
		parsed, _ := netip.ParseAddrPort(address)
		return parsed.Addr().Is4()
	}
	candidates := slices.DeleteFunc(slices.Clone(resolved), func(candidate string) bool { return isIPv4(candidate) != isIPv4(resolved[0]) })
	if len(candidates) > 1 {
		attemptCtx, cancel := context.WithTimeout(ctx, randomAddressTimeout)
		defer cancel()
		if conn, err := dialer.DialContext(attemptCtx, "tcp", candidates[rand.IntN(len(candidates))]); err == nil {
			return conn, nil
		}
	}
	return dialer.DialContext(ctx, "tcp", address)
}

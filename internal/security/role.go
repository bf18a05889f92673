package security

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"

	"github.com/kiwave/kvgate/internal/wire"
)

// Role is what the holder of a certificate is.
type Role string

// The roles. A certificate has its role in the URI spiffe://kvgate/ROLE/NAME.
const (
	RoleStorage Role = "storage"
	RoleGateway Role = "gateway"
	// RoleSidecar only serves TLS. A sidecar reaches the gateways with a token, like any client.
	RoleSidecar Role = "sidecar"
	RoleAdmin   Role = "admin"
	// RoleMonitor reads metrics and the cluster status.
	RoleMonitor Role = "monitor"
)

// Roles lists every role.
var Roles = []Role{RoleStorage, RoleGateway, RoleSidecar, RoleAdmin, RoleMonitor}

const (
	identityScheme = "spiffe"
	trustDomain    = "kvgate"
)

// allowedMethods has, by the server's role and then the caller's, the methods that may be called.
// The methods of the data path come first, because each frame searches its list.
var allowedMethods = map[Role]map[Role][]wire.Method{
	RoleStorage: {
		RoleStorage: {
			wire.Method_METHOD_PEER_BATCH,
			wire.Method_METHOD_CONFIRM_TERMS,
			wire.Method_METHOD_HEARTBEAT,
			wire.Method_METHOD_CACHE_LOG,
			wire.Method_METHOD_SNAPSHOT,
			wire.Method_METHOD_EXECUTE,
			wire.Method_METHOD_WATCH_CLUSTER_STATE,
			wire.Method_METHOD_NODE_REPORT,
			wire.Method_METHOD_PUSH_CLUSTER_STATE,
			wire.Method_METHOD_PUSH_CLUSTER_DELTA,
			wire.Method_METHOD_SHARD_ADMIN,
			wire.Method_METHOD_JOIN,
			wire.Method_METHOD_RELAY,
			wire.Method_METHOD_CLUSTER_STATUS,
		},
		RoleGateway: {
			wire.Method_METHOD_EXECUTE,
			wire.Method_METHOD_WAIT_FOR_CHANGE,
			wire.Method_METHOD_WATCH_GATEWAYS,
			wire.Method_METHOD_WATCH_CLUSTER_STATE,
			wire.Method_METHOD_WATCH_LEADERSHIP,
			wire.Method_METHOD_PROBE_STORAGE,
			wire.Method_METHOD_ARCHIVE_USAGE,
			wire.Method_METHOD_EXCHANGE_USAGE,
			wire.Method_METHOD_CLUSTER_STATUS,
		},
		RoleAdmin: {
			wire.Method_METHOD_WATCH_CLUSTER_STATE,
			wire.Method_METHOD_NODE_REPORT,
			wire.Method_METHOD_BOOTSTRAP,
			wire.Method_METHOD_SHARD_ADMIN,
			wire.Method_METHOD_PUSH_CLUSTER_STATE,
			wire.Method_METHOD_CLUSTER_ADMIN,
			wire.Method_METHOD_CLUSTER_STATUS,
			wire.Method_METHOD_TELEMETRY,
			wire.Method_METHOD_READ_USAGE,
			wire.Method_METHOD_OPEN_RANGE,
			wire.Method_METHOD_READ_RANGE,
			wire.Method_METHOD_RESTORE,
			wire.Method_METHOD_READ_CHANGE_LOG,
		},
		RoleMonitor: {wire.Method_METHOD_CLUSTER_STATUS, wire.Method_METHOD_TELEMETRY, wire.Method_METHOD_READ_USAGE},
	},
	RoleGateway: {
		RoleAdmin: append(slices.Clone(tokenMethods), wire.Method_METHOD_WATCH_CLUSTER_STATE, wire.Method_METHOD_PUSH_CLUSTER_STATE,
			wire.Method_METHOD_CLUSTER_STATUS, wire.Method_METHOD_TELEMETRY, wire.Method_METHOD_READ_USAGE),
		RoleMonitor: {wire.Method_METHOD_PROBE, wire.Method_METHOD_CLUSTER_STATUS, wire.Method_METHOD_TELEMETRY, wire.Method_METHOD_READ_USAGE},
	},
}

// tokenMethods are what a tenant token may call on a gateway.
var tokenMethods = []wire.Method{
	wire.Method_METHOD_EXECUTE, wire.Method_METHOD_PROBE, wire.Method_METHOD_WATCH_GATEWAYS, wire.Method_METHOD_READ_CHANGES,
}

// isServer reports whether the role's certificates can serve TLS.
func (r Role) isServer() bool { return r == RoleStorage || r == RoleGateway || r == RoleSidecar }

// Identity is the subject of a certificate.
type Identity struct {
	Role Role
	Name string
}

func (i Identity) String() string { return fmt.Sprintf("certificate %s/%s", i.Role, i.Name) }

// ParseIdentity returns the identity in certificate.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	if uris := certificate.URIs; len(uris) == 1 && uris[0].Scheme == identityScheme && uris[0].Host == trustDomain {
		role, name, _ := strings.Cut(strings.TrimPrefix(uris[0].Path, "/"), "/")
		if slices.Contains(Roles, Role(role)) && name != "" {
			return Identity{Role(role), name}, nil
		}
	}
	return Identity{}, fmt.Errorf("certificate serial=%s has uris=%.200q, expected one of the form %s://%s/ROLE/NAME",
		FormatSerial(certificate), certificate.URIs, identityScheme, trustDomain)
}

// FormatSerial returns the serial number by which certificate is revoked.
func FormatSerial(certificate *x509.Certificate) string { return certificate.SerialNumber.Text(16) }

package wire

import (
	"context"
	"slices"
)

// The DNS names in certificates. A client verifies one of these instead of the server's address,
// which discovery supplies and which changes.
const (
	ServerNameSuffix  = ".kvgate.internal"
	StorageServerName = "storage" + ServerNameSuffix
	GatewayServerName = "gateway" + ServerNameSuffix
	// NodeServerName is in the certificate of every server.
	NodeServerName = "node" + ServerNameSuffix
)

// Grant is what an authenticated caller may do. It is immutable. A nil Grant allows everything; it
// belongs to the callers of a server without credentials.
type Grant struct {
	// Principal names the caller in messages. It contains no secret.
	Principal string
	Methods   []Method
	// Tenant, if not empty, replaces the tenant of every request and restricts it to Namespaces.
	Tenant string
	// Namespaces is sorted.
	Namespaces []string
	// MayAccessMetadata allows operations on the metadata shard.
	MayAccessMetadata bool
	// Validity, if set, is cancelled when the caller's token is revoked.
	Validity context.Context
	// CredentialID identifies the caller's token or certificate.
	CredentialID uint64
	// IsRevoked, if set, reports whether the server knows of the revocation of a CredentialID.
	IsRevoked func(credentialID uint64) bool
}

// GetContext returns the context for the caller's requests, which only a revocation cancels.
func (g *Grant) GetContext() context.Context {
	if g == nil || g.Validity == nil {
		return context.Background()
	}
	return g.Validity
}

// AllowsMethod reports whether the caller may call method.
func (g *Grant) AllowsMethod(method Method) bool {
	return g == nil || slices.Contains(g.Methods, method)
}

// AuthorizeStorageRequest returns a failure if a request to a storage node reaches past users' keys,
// into the metadata shard or the steps of a restore, and the caller may not. It also refuses a request that a gateway
// with an outdated policy relays for a revoked credential.
func (g *Grant) AuthorizeStorageRequest(request *Request) *Result {
	switch {
	case g == nil:
	case request.NamespaceId == MetadataNamespaceID && !g.MayAccessMetadata:
		return NewFailure(CodePermissionDenied, "%s may not use the metadata shard", g.Principal)
	case slices.ContainsFunc(request.Operations, func(operation *Operation) bool { return operation.Type == OpRestore }) && !g.AllowsMethod(Method_METHOD_RESTORE):
		return NewFailure(CodePermissionDenied, "%s may not restore a backup", g.Principal)
	case request.CredentialId != 0 && g.IsRevoked != nil && g.IsRevoked(request.CredentialId):
		// A refusal keeps the outcome of earlier attempts unknown. The client's retry gets CodeUnauthenticated from a current gateway.
		return NewFailure(CodeUnavailable, "the caller's credential is revoked, and the gateway has not received that revocation yet")
	}
	return nil
}

// AssignTenant replaces the tenant that request claims with the caller's.
func (g *Grant) AssignTenant(request *Request) {
	if g != nil && g.Tenant != "" {
		request.Tenant = g.Tenant
	}
}

// AuthorizeRequest assigns the tenant and credential of a client's request, and returns a failure if the caller may
// not use its namespace. The failure does not reveal whether the namespace exists.
func (g *Grant) AuthorizeRequest(request *Request) *Result {
	if g == nil {
		return nil
	}
	request.CredentialId = g.CredentialID
	if g.Tenant == "" {
		return nil
	}
	g.AssignTenant(request)
	if _, found := slices.BinarySearch(g.Namespaces, request.Namespace); !found {
		return NewFailure(CodePermissionDenied, "%s may not use namespace=%.100q", g.Principal, request.Namespace)
	}
	return nil
}

package topology

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Limits of an access policy. Revoked entries count until they are dropped.
const (
	MaxTokenCount              = 8192
	MaxTokenNamespaceCount     = 64
	MaxRevokedCertificateCount = 8192
	// expiredRetention is how long an entry outlives its expiry. It exceeds any plausible clock error,
	// because a dropped revocation would make its certificate valid for a node with a late clock.
	expiredRetention = 7 * 24 * time.Hour
)

var serialPattern = regexp.MustCompile(`^[1-9a-f][0-9a-f]{0,39}$`)

// ReviseAccess returns the revision that follows current and has change merged into its access
// policy, or current itself if that adds nothing. A revocation is never undone, so a delayed copy of
// a request cannot restore a token.
func ReviseAccess(current *wire.ClusterConfig, change *wire.AccessPolicy, now time.Time) (*wire.ClusterConfig, error) {
	revised := current.CloneVT()
	if revised.Access == nil {
		revised.Access = &wire.AccessPolicy{}
	}
	access, isChanged := revised.Access, false
	for _, token := range change.GetTokens() {
		if index := slices.IndexFunc(access.Tokens, func(known *wire.Token) bool { return bytes.Equal(known.Hash, token.Hash) }); index >= 0 {
			if token.Revoked && !access.Tokens[index].Revoked {
				access.Tokens[index].Revoked, isChanged = true, true
			}
			continue
		}
		if err := validateToken(current, token); err != nil {
			return nil, err
		}
		access.Tokens, isChanged = append(access.Tokens, token.CloneVT()), true
	}
	for _, revoked := range change.GetRevokedCertificates() {
		if !serialPattern.MatchString(revoked.Serial) {
			return nil, fmt.Errorf("serial=%.100q must match %s", revoked.Serial, serialPattern)
		}
		if !slices.ContainsFunc(access.RevokedCertificates, func(known *wire.RevokedCertificate) bool { return known.Serial == revoked.Serial }) {
			access.RevokedCertificates, isChanged = append(access.RevokedCertificates, revoked.CloneVT()), true
		}
	}
	if !isChanged {
		return current, nil
	}
	dropExpiredEntries(access, now.Add(-expiredRetention).UnixMilli())
	if len(access.Tokens) > MaxTokenCount {
		// An expired token is kept only so that its holder gets a precise error.
		access.Tokens = slices.DeleteFunc(access.Tokens, func(token *wire.Token) bool { return token.ExpiresUnixMs < now.UnixMilli() })
	}
	if len(access.Tokens) > MaxTokenCount {
		return nil, fmt.Errorf("token_count=%d exceeds the limit of %d", len(access.Tokens), MaxTokenCount)
	}
	if len(access.RevokedCertificates) > MaxRevokedCertificateCount {
		return nil, fmt.Errorf("revoked_certificate_count=%d exceeds the limit of %d", len(access.RevokedCertificates), MaxRevokedCertificateCount)
	}
	revised.Revision++
	return revised, nil
}

func dropExpiredEntries(access *wire.AccessPolicy, beforeUnixMs int64) {
	access.Tokens = slices.DeleteFunc(access.Tokens, func(token *wire.Token) bool { return token.ExpiresUnixMs < beforeUnixMs })
	access.RevokedCertificates = slices.DeleteFunc(access.RevokedCertificates, func(revoked *wire.RevokedCertificate) bool {
		return revoked.ExpiresUnixMs != 0 && revoked.ExpiresUnixMs < beforeUnixMs
	})
}

func validateToken(config *wire.ClusterConfig, token *wire.Token) error {
	if len(token.Hash) != sha256.Size {
		return fmt.Errorf("a token's hash has %d bytes, expected %d", len(token.Hash), sha256.Size)
	}
	if err := validateNames("tenant", []*wire.Tenant{{Name: token.Tenant}}, 1, func(_ int, name string) string { return name }); err != nil {
		return err
	}
	if count := len(token.Namespaces); count < 1 || count > MaxTokenNamespaceCount {
		return fmt.Errorf("a token has %d namespaces, expected 1 to %d", count, MaxTokenNamespaceCount)
	}
	for _, name := range token.Namespaces {
		if !slices.ContainsFunc(config.Namespaces, func(namespace *wire.Namespace) bool { return namespace.Name == name }) {
			return fmt.Errorf("namespace=%.100q does not exist; 'kvgate config apply' creates namespaces", name)
		}
	}
	return nil
}

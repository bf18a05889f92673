package security

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// tokenPrefix lets secret scanners recognize a token.
	tokenPrefix  = "kvg_"
	tokenIDBytes = 8
	// policyRetryAfter is the hint of a gateway that lacks the current policy.
	policyRetryAfter = 100 * time.Millisecond
)

// tokenHash needs no salt and no key stretching, because a token has 130 random bits.
type tokenHash [sha256.Size]byte

func hashToken(secret string) tokenHash { return sha256.Sum256([]byte(secret)) }

// getCredentialID returns the wire.Grant.CredentialID of a token, or of the hash of a certificate's serial number.
func (h tokenHash) getCredentialID() uint64 { return binary.BigEndian.Uint64(h[:]) }

// NewToken returns a secret for a client, and the record of it that the cluster stores.
func NewToken(tenant string, namespaces []string, expiresAt time.Time) (secret string, record *wire.Token) {
	secret = tokenPrefix + rand.Text()
	hash := hashToken(secret)
	return secret, &wire.Token{Hash: hash[:], Tenant: tenant, Namespaces: sortUnique(namespaces), ExpiresUnixMs: expiresAt.UnixMilli()}
}

// FormatTokenID returns the public name of a token.
func FormatTokenID(token *wire.Token) string {
	return hex.EncodeToString(token.Hash[:min(len(token.Hash), tokenIDBytes)])
}

func sortUnique(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// policy is the parsed form of a wire.AccessPolicy. It is immutable.
type policy struct {
	source         *wire.AccessPolicy
	tokens         map[tokenHash]*wire.Token
	revokedSerials map[string]bool
	// revokedIDs has the credential IDs of the revoked tokens and certificates.
	revokedIDs map[uint64]bool
	// grants has an entry for each token that is not revoked.
	grants map[*wire.Token]*wire.Grant
	// validities has the same tokens. An entry passes to the next policy unless that revokes it.
	validities map[tokenHash]tokenValidity
}

type tokenValidity struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// getValidity returns a new value if p is nil or does not allow the token.
func (p *policy) getValidity(hash tokenHash) (validity tokenValidity) {
	if p != nil {
		validity = p.validities[hash]
	}
	if validity.ctx == nil {
		validity.ctx, validity.cancel = context.WithCancel(context.Background())
	}
	return validity
}

// SetPolicy applies the access policy in config, and ends the connections and requests that it revokes. Until
// the first call, no token is accepted. A nil config is ignored. Calls must not be concurrent.
func (c *Credentials) SetPolicy(config *wire.ClusterConfig) {
	if c == nil || config == nil {
		return
	}
	previous := c.policy.Load()
	if previous != nil && previous.source.EqualVT(config.Access) {
		return
	}
	parsed := &policy{
		source: config.Access, tokens: map[tokenHash]*wire.Token{}, revokedSerials: map[string]bool{},
		grants: map[*wire.Token]*wire.Grant{}, validities: map[tokenHash]tokenValidity{}, revokedIDs: map[uint64]bool{},
	}
	for _, revoked := range config.GetAccess().GetRevokedCertificates() {
		parsed.revokedSerials[revoked.Serial] = true
		parsed.revokedIDs[hashToken(revoked.Serial).getCredentialID()] = true
	}
	for _, token := range config.GetAccess().GetTokens() {
		if token.Revoked && len(token.Hash) == sha256.Size {
			parsed.revokedIDs[tokenHash(token.Hash).getCredentialID()] = true
		}
		// An empty tenant would make the grant unrestricted.
		if c.role != RoleGateway || len(token.Hash) != sha256.Size || token.Tenant == "" {
			continue
		}
		hash := tokenHash(token.Hash)
		parsed.tokens[hash] = token
		if !token.Revoked {
			parsed.validities[hash] = previous.getValidity(hash)
			parsed.grants[token] = &wire.Grant{
				Principal: fmt.Sprintf("token %s of tenant=%q", FormatTokenID(token), token.Tenant),
				Methods:   tokenMethods, Tenant: token.Tenant, Namespaces: sortUnique(token.Namespaces), Validity: parsed.validities[hash].ctx,
				CredentialID: hash.getCredentialID(),
			}
		}
	}
	c.policy.Store(parsed)
	if previous != nil {
		for hash, validity := range previous.validities {
			if _, isValid := parsed.validities[hash]; !isValid {
				validity.cancel()
			}
		}
	}
	c.revalidateConnections()
}

func (c *Credentials) isRevoked(credentialID uint64) bool {
	current := c.policy.Load()
	return current != nil && current.revokedIDs[credentialID]
}

// SetRevocations is SetPolicy for a sidecar, which learns only the serial numbers of revoked certificates.
func (c *Credentials) SetRevocations(serials []string) {
	access := &wire.AccessPolicy{}
	for _, serial := range serials {
		access.RevokedCertificates = append(access.RevokedCertificates, &wire.RevokedCertificate{Serial: serial})
	}
	c.SetPolicy(&wire.ClusterConfig{Access: access})
}

// SetPolicyCheck sets the function that reports whether the policy is the cluster's latest. It may block.
func (c *Credentials) SetPolicyCheck(isPolicyCurrent func() bool) {
	c.isPolicyCurrent.Store(&isPolicyCurrent)
}

// checkUnknownToken returns a refusal if the token is unknown and may be in a later policy, because clients take
// CODE_UNAUTHENTICATED as final. It blocks only for an unknown token.
func (c *Credentials) checkUnknownToken(hash tokenHash) *wire.Result {
	current, isPolicyCurrent := c.policy.Load(), c.isPolicyCurrent.Load()
	if current == nil || isPolicyCurrent == nil || current.tokens[hash] != nil || (*isPolicyCurrent)() || c.policy.Load().tokens[hash] != nil {
		return nil
	}
	return wire.NewRefusal(wire.CodeUnavailable, policyRetryAfter, "the gateway does not know the token, and cannot confirm that its tokens are current")
}

// AuthenticateToken returns the grant of a tenant token, or else a failure. It may block; see checkUnknownToken.
func (c *Credentials) AuthenticateToken(secret string, now time.Time) (grant *wire.Grant, failure *wire.Result) {
	if hash := hashToken(secret); secret == "" {
		failure = newUnauthenticated("the request has no token")
	} else if failure = c.checkUnknownToken(hash); failure == nil {
		grant, failure = c.findGrant(hash, now)
	}
	if failure != nil {
		c.counters.rejections.Add(1)
	}
	return grant, failure
}

func (c *Credentials) findGrant(hash tokenHash, now time.Time) (*wire.Grant, *wire.Result) {
	current := c.policy.Load()
	if current == nil {
		return nil, wire.NewRefusal(wire.CodeUnavailable, policyRetryAfter, "the gateway has not reached the cluster yet")
	}
	switch token := current.tokens[hash]; {
	case token == nil:
		return nil, newUnauthenticated("the token is unknown")
	case token.Revoked:
		return nil, newUnauthenticated("token %s is revoked", FormatTokenID(token))
	case now.UnixMilli() >= token.ExpiresUnixMs:
		return nil, newUnauthenticated("token %s expired at %s", FormatTokenID(token), time.UnixMilli(token.ExpiresUnixMs).UTC().Format(time.RFC3339))
	default:
		return current.grants[token], nil
	}
}

func newUnauthenticated(format string, arguments ...any) *wire.Result {
	return wire.NewFailure(wire.CodeUnauthenticated, format, arguments...)
}

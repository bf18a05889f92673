package security

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func setTokens(credentials *Credentials, tokens ...*wire.Token) {
	credentials.SetPolicy(&wire.ClusterConfig{Access: (&wire.AccessPolicy{Tokens: tokens}).CloneVT()})
}

func TestOnlyARevocationCancelsAGrant(t *testing.T) {
	credentials := loadCredentials(t, createStore(t), "gateway")
	secret, token := NewToken("chat", []string{"default"}, inOneYear())
	_, other := NewToken("search", []string{"default"}, inOneYear())
	setTokens(credentials, token)
	grant, _ := credentials.AuthenticateToken(secret, time.Now())
	setTokens(credentials, token, other)
	requireNoError(t, grant.GetContext().Err())
	token.Revoked = true
	setTokens(credentials, token, other)
	requireErrorText(t, grant.GetContext().Err(), "canceled")
}

func TestUnknownTokenIsRejectedOnlyUnderACurrentPolicy(t *testing.T) {
	credentials := loadCredentials(t, createStore(t), "gateway")
	secret, token := NewToken("chat", []string{"default"}, inOneYear())
	setTokens(credentials)
	for _, step := range []struct {
		isPolicyCurrent func() bool
		expected        wire.Code
	}{
		{func() bool { return false }, wire.CodeUnavailable},
		{func() bool { return true }, wire.CodeUnauthenticated},
		{func() bool { setTokens(credentials, token); return false }, wire.CodeOK},
		{func() bool { panic("a known token has caused a check") }, wire.CodeOK},
	} {
		credentials.SetPolicyCheck(step.isPolicyCurrent)
		if _, failure := credentials.AuthenticateToken(secret, time.Now()); failure.GetCode() != step.expected {
			t.Errorf("failure=%v over HTTP, expected code=%s", failure, step.expected)
		}
		if _, rejection := credentials.admitClient(nil, tls.ConnectionState{}, secret); (rejection == nil) != (step.expected == wire.CodeOK) || rejection != nil && rejection.Code != step.expected {
			t.Errorf("rejection=%v on the binary port, expected code=%s", rejection, step.expected)
		}
	}
}

func TestSidecarCertificateLacksTheHostsOfTheGateways(t *testing.T) {
	leaf := loadCredentials(t, createStore(t), "sidecar").material.Load().leaf
	for host, expected := range map[string]bool{"kvgate.example.com": false, "192.0.2.1": false, "localhost": true} {
		if err := leaf.VerifyHostname(host); (err == nil) != expected {
			t.Errorf("host=%s: error=%v, expected is_valid=%t", host, err, expected)
		}
	}
}

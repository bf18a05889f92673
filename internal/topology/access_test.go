package topology

import (
	"crypto/sha256"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

var accessTestTime = time.UnixMilli(1 << 40)

func newTestToken(index int, validity time.Duration) *wire.Token {
	hash := sha256.Sum256([]byte(strconv.Itoa(index)))
	return &wire.Token{Hash: hash[:], Tenant: "chat", Namespaces: []string{"default"}, ExpiresUnixMs: accessTestTime.Add(validity).UnixMilli()}
}

func newAccessConfig(tokens ...*wire.Token) *wire.ClusterConfig {
	return &wire.ClusterConfig{Revision: 1, Namespaces: []*wire.Namespace{{Name: "default", Id: 1}}, Access: &wire.AccessPolicy{Tokens: tokens}}
}

func TestNothingRestoresARevokedToken(t *testing.T) {
	original, revoked := newTestToken(1, time.Hour), newTestToken(1, time.Hour)
	revoked.Revoked = true
	config := newAccessConfig()
	for index, token := range []*wire.Token{original, original, revoked, original} {
		var err error
		if config, err = ReviseAccess(config, &wire.AccessPolicy{Tokens: []*wire.Token{token}}, accessTestTime); err != nil || config.Revision != uint64(2+index/2) {
			t.Fatalf("step %d: config=%v, error=%v", index, config, err)
		}
	}
	config, err := ReviseConfig(config, newAccessConfig(original))
	if err != nil || len(config.Access.Tokens) != 1 || !config.Access.Tokens[0].Revoked {
		t.Fatalf("config=%v, error=%v, expected one revoked token", config, err)
	}
}

func TestReviseAccessRejectsInvalidTokens(t *testing.T) {
	for expected, changeToken := range map[string]func(*wire.Token){
		"hash has 0 bytes":   func(token *wire.Token) { token.Hash = nil },
		"tenant name":        func(token *wire.Token) { token.Tenant = "" },
		"has 0 namespaces":   func(token *wire.Token) { token.Namespaces = nil },
		`namespace="absent"`: func(token *wire.Token) { token.Namespaces = []string{"absent"} },
	} {
		token := newTestToken(1, time.Hour)
		changeToken(token)
		if _, err := ReviseAccess(newAccessConfig(), &wire.AccessPolicy{Tokens: []*wire.Token{token}}, accessTestTime); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected one with %q", err, expected)
		}
	}
}

func TestOnlyExpiredTokensMakeRoomAtTheLimit(t *testing.T) {
	config := newAccessConfig(newTestToken(0, time.Minute))
	for index := 1; index < MaxTokenCount; index++ {
		config.Access.Tokens = append(config.Access.Tokens, newTestToken(index, time.Hour))
	}
	change := &wire.AccessPolicy{Tokens: []*wire.Token{newTestToken(-1, time.Hour)}}
	if _, err := ReviseAccess(config, change, accessTestTime); err == nil {
		t.Error("a token past the limit was accepted")
	}
	if revised, err := ReviseAccess(config, change, accessTestTime.Add(2*time.Minute)); err != nil || len(revised.Access.Tokens) != MaxTokenCount {
		t.Errorf("after one token has expired: error=%v", err)
	}
}

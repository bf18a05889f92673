package sim_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/backup"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/testing/sim"
	"github.com/kiwave/kvgate/internal/wire"
)

// A hookedContext calls beforeCall whenever a timeout is derived from it, as it is for each call to a cluster.
type hookedContext struct {
	context.Context
	beforeCall func()
}

func (c hookedContext) Deadline() (time.Time, bool) {
	c.beforeCall()
	return c.Context.Deadline()
}

func TestOverlappingRestoreKeepsALaterConfiguration(t *testing.T) {
	runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
		store := s.writeOtherBackup(putSmallValues)
		reader, err := backup.Open(t.Context(), store)
		s.requireNoError(err)
		defer reader.Close()
		finishAndConfigure := sync.OnceFunc(func() {
			s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{}))
			config := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default"}}, Tenants: []*wire.Tenant{{Name: "search", Weight: 2}}}
			s.requireNoError(s.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ApplyConfig{ApplyConfig: config}}))
		})
		cluster, progress := s.connectBackup(backup.Options{}), &backup.Progress{}
		ctx := hookedContext{t.Context(), func() {
			if progress.GetStatus().Phase == "publish" {
				finishAndConfigure()
			}
		}}
		if _, err := backup.Restore(ctx, cluster, reader, backup.RestoreOptions{}, progress); !errors.Is(err, backup.ErrConflict) || errors.Is(err, backup.ErrUnfinished) {
			t.Errorf("error=%v, expected a conflict without locks", err)
		}
		config, err := cluster.FetchConfig(t.Context())
		if s.requireNoError(err); len(config.Tenants) != 1 {
			t.Fatalf("config=%v, expected the tenant search", config)
		}
	})
}

func TestRestoreOfTokensClaimsNoRows(t *testing.T) {
	for name, isEmptied := range map[string]bool{"in use": false, "emptied": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.Options{}, func(t *testing.T, s *scenario) {
				store := s.writeOtherBackup(func(source *scenario) {
					putSmallValues(source)
					_, token := security.NewToken("chat", []string{"default"}, time.Now().Add(time.Hour))
					s.requireNoError(source.Administer(&wire.ClusterAdminRequest{Action: &wire.ClusterAdminRequest_ChangeAccess{ChangeAccess: &wire.AccessPolicy{Tokens: []*wire.Token{token}}}}))
				})
				if s.requireNoError(s.restoreFrom(store, backup.RestoreOptions{})); isEmptied {
					s.requireNoError(s.deleteAcknowledgedKeys())
				}
				reader, err := backup.Open(t.Context(), store)
				s.requireNoError(err)
				defer reader.Close()
				result, err := backup.Restore(t.Context(), s.connectBackup(backup.Options{}), reader, backup.RestoreOptions{RestoreTokens: true}, &backup.Progress{})
				if errors.Is(err, backup.ErrConflict) != isEmptied || (err == nil && result.IsTokensOnly) == isEmptied {
					t.Errorf("result=%+v and error=%v, expected a conflict only for the emptied cluster", result, err)
				}
			})
		})
	}
}

package sidecar

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/admission"
	"github.com/kiwave/kvgate/internal/testing/simnet"
	"github.com/kiwave/kvgate/internal/wire"
)

func TestPasswordsFollowTheirFile(t *testing.T) {
	const first, second = "first-password-0123", "second-password-012"
	path, now := filepath.Join(t.TempDir(), "passwords"), time.Now()
	writeFile := func(content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeFile("secret\n")
	if _, err := LoadPasswords(path); err == nil || !strings.Contains(err.Error(), "line 1 has 6 bytes") || strings.Contains(err.Error(), "secret") {
		t.Fatalf("error=%v, expected the line and the length but not the password", err)
	}
	writeFile(first)
	passwords, err := LoadPasswords(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		content                     string
		acceptsFirst, acceptsSecond bool
	}{{first, true, false}, {"\ufeff" + first + "\r\n" + second + "\r\n", true, true}, {second, false, true}, {"", false, true}} {
		writeFile(step.content)
		now = now.Add(reloadInterval)
		if passwords.Check([]byte(first), now) != step.acceptsFirst || passwords.Check([]byte(second), now) != step.acceptsSecond || passwords.Check(nil, now) {
			t.Errorf("step=%+v: another set of passwords is accepted", step)
		}
	}
}

func TestUpstreamRefusesUntilItReachesAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := client.Config{Seeds: []string{"gateway:1"}, Network: simnet.New(1).Host("sidecar")}
		upstream := StartUpstream(config, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		defer upstream.Close()
		time.Sleep(time.Minute)
		result := upstream.ExecuteIndependent([]*wire.Operation{{Type: wire.OpPut, PartitionKey: []byte("key")}}, time.Second, admission.Decision{}, nil)[0]
		if result.Code != wire.CodeUnavailable || !strings.Contains(result.Detail.Message, "gateway:1") || upstream.CheckConnected() == nil {
			t.Errorf("result=%v, expected a refusal that names the seed", result)
		}
	})
}

func TestUpstreamFailsWithAnInvalidConfiguration(t *testing.T) {
	failures := make(chan error, 1)
	defer StartUpstream(client.Config{}, slog.New(slog.DiscardHandler), func(err error) { failures <- err }).Close()
	if err := <-failures; !errors.Is(err, client.ErrInvalidArgument) {
		t.Errorf("error=%v, expected ErrInvalidArgument", err)
	}
}

package deploy

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	deployDirectory = "../../deploy"
	installedPath   = "/usr/local/bin/kvgate"
	// testTimeout ends a test that hangs. It is not a speed requirement.
	testTimeout = 3 * time.Minute
)

var binaryPath string

func TestMain(m *testing.M) {
	buildDirectory, err := os.MkdirTemp("", "kvgate-deploy-")
	if err == nil {
		binaryPath, err = localcluster.FindBinary(context.Background(), buildDirectory)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "build kvgate:", err)
		os.Exit(1)
	}
	defer os.RemoveAll(buildDirectory)
	defer ackstate.RemoveFiles(ackstate.DefaultDirectory)
	m.Run()
}

// site is one deployment under test.
type site struct {
	*testing.T
	ctx context.Context
	// secrets is the directory of `kvgate credentials create`.
	secrets string
}

// allocatedAddressCount is not synchronized, because the tests are sequential.
var allocatedAddressCount int

// allocateAddress returns a loopback address that no other test process uses, so that the files' own ports are free.
func allocateAddress() string {
	allocatedAddressCount++
	return fmt.Sprintf("127.%d.%d.%d", 1+os.Getpid()/256%254, os.Getpid()%256, 1+allocatedAddressCount%254)
}

func newSite(t *testing.T) *site {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	s := &site{T: t, ctx: ctx, secrets: filepath.Join(t.TempDir(), "secrets")}
	s.runCommand(binaryPath, "credentials", "create", s.secrets)
	return s
}

func (s *site) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) readFile(path ...string) string {
	content, err := os.ReadFile(filepath.Join(path...))
	s.requireNoError(err)
	return string(content)
}

func (s *site) linkPath(target, path string) {
	s.requireNoError(os.MkdirAll(filepath.Dir(path), 0o755))
	s.requireNoError(os.Symlink(target, path))
}

func (s *site) newCommand(line []string) *exec.Cmd {
	command := exec.CommandContext(s.ctx, line[0], line[1:]...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + s.secrets}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (s *site) runCommand(line ...string) string {
	s.Helper()
	var stderr bytes.Buffer
	command := s.newCommand(line)
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		s.Fatalf("%s: %v\n%s%s", line, err, output, &stderr)
	}
	return string(output)
}

// startProcess returns a function that sends SIGTERM and requires a clean exit.
func (s *site) startProcess(line []string) (stop func()) {
	var log bytes.Buffer
	command := s.newCommand(line)
	command.Stderr = &log
	s.requireNoError(command.Start())
	s.Cleanup(func() {
		if _ = command.Wait(); s.Failed() { // The end of s.ctx kills the process.
			s.Logf("log of %s:\n%s", line, &log)
		}
	})
	return func() {
		s.requireNoError(command.Process.Signal(syscall.SIGTERM))
		s.requireNoError(command.Wait())
	}
}

func (s *site) waitUntil(description string, check func() error) {
	s.Helper()
	for err := check(); err != nil; err = check() {
		select {
		case <-s.ctx.Done():
			s.Fatalf("timed out waiting until %s: %v", description, err)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (s *site) runAdminCommand(storageAddress string, arguments ...string) {
	s.runCommand(append([]string{binaryPath, "--address", storageAddress, "--credentials", s.secrets + "/admin"}, arguments...)...)
}

// createSidecarSecret returns a directory with ca.crt and token.
func (s *site) createSidecarSecret(storageAddress string) string {
	directory := s.TempDir()
	s.runAdminCommand(storageAddress, "token", "create", "chat", "--namespaces", "default", "--file", directory+"/token")
	s.linkPath(s.secrets+"/ca.crt", directory+"/ca.crt")
	return directory
}

// newPathReplacer moves the paths of an installation below root.
func newPathReplacer(root string) *strings.Replacer {
	return strings.NewReplacer(installedPath, binaryPath, "/etc/kvgate", root+"/etc/kvgate", "/var/lib/kvgate", root+"/var/lib/kvgate")
}

// requireIncrement increments one counter through the Redis port of the sidecar at host.
func (s *site) requireIncrement(host string, expected int64) {
	s.Helper()
	redisClient := redis.NewClient(&redis.Options{Addr: host + ":6379", MaxRetries: -1})
	defer redisClient.Close()
	if actual, err := redisClient.Incr(s.ctx, "counter").Result(); err != nil || actual != expected {
		s.Fatalf("INCR returned %d, error=%v; expected %d", actual, err, expected)
	}
}

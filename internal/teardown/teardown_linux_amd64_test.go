package teardown

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

const serverVariable = "TEARDOWN_TEST_SERVER"

// TestMain runs the process under test if serverVariable is set. It lives until its input ends.
func TestMain(m *testing.M) {
	if os.Getenv(serverVariable) == "" {
		os.Exit(m.Run())
	}
	fmt.Println(StartCleanupProcess())
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func findHolder(t *testing.T, parentPID int) (holder procfs.Proc) {
	t.Helper()
	waitUntil(t, "the holder has started", func() bool {
		processes, _ := procfs.AllProcs()
		for _, holder = range processes {
			if stat, err := holder.Stat(); err == nil && stat.PPID == parentPID && stat.Comm == "kvgate-teardown" {
				return true
			}
		}
		return false
	})
	return holder
}

func TestDescriptorsCloseBeforeMemoryIsFreed(t *testing.T) {
	server := exec.CommandContext(t.Context(), os.Args[0])
	server.Env = append(os.Environ(), serverVariable+"=1")
	_, inputErr := server.StdinPipe()
	output, outputErr := server.StdoutPipe()
	if err := server.Start(); err != nil || inputErr != nil || outputErr != nil {
		t.Fatal(err, inputErr, outputErr)
	}
	if result, _ := bufio.NewReader(output).ReadString('\n'); result != "<nil>\n" {
		t.Fatalf("StartCleanupProcess returned %q, expected nil", result)
	}
	holder := findHolder(t, server.Process.Pid)
	if descriptors, err := holder.FileDescriptorTargets(); err != nil || len(descriptors) != 1 {
		t.Errorf("holder has descriptors=%v (error=%v), expected only its pipe", descriptors, err)
	}

	// A signal to the process group must not run a handler in the holder, or end it.
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGURG, syscall.SIGSTOP} {
		if err := syscall.Kill(holder.PID, signal); err != nil {
			t.Fatal(err)
		}
	}
	waitUntil(t, "the holder has stopped", func() bool { stat, _ := holder.Stat(); return stat.State == "T" })
	if err := server.Process.Kill(); err != nil {
		t.Error(err)
	}
	_, _ = io.Copy(io.Discard, output)
	_ = server.Wait()
	if status, err := holder.NewStatus(); err != nil || status.RssAnon < 256<<10 {
		t.Errorf("after the server's exit the holder has rss_anon=%d (error=%v), expected the server's heap", status.RssAnon, err)
	}

	if err := syscall.Kill(holder.PID, syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the holder has exited", func() bool { stat, err := holder.Stat(); return err != nil || stat.State == "Z" })
}

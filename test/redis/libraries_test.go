package redis

import (
	"os"
	"testing"
)

func TestPythonLibraries(t *testing.T) {
	t.Parallel()
	runProgram(t, "", "python-with-libraries", "libraries_test.py")
}

func TestNodeLibraries(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("clients/node_modules"); err != nil {
		t.Skip("the Node packages are not installed; run `make redis-clients`")
	}
	runProgram(t, "", "node", "--test", "libraries.test.js")
}

func TestRedsync(t *testing.T) {
	t.Parallel()
	runProgram(t, "", "go", "test", "-C", "../redsync", "-count=1", ".")
}

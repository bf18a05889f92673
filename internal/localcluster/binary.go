package localcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	modulePath = "github.com/kiwave/kvgate"
	binaryName = "kvgate"
)

// FindBinary returns the absolute path of a kvgate executable. If the working directory is inside
// the kvgate module, it builds one into buildDirectory as a release is built. Otherwise it searches the directory of the
// running executable, then PATH.
func FindBinary(ctx context.Context, buildDirectory string) (string, error) {
	if moduleDirectory := findModuleDirectory(ctx); moduleDirectory != "" {
		path, err := filepath.Abs(filepath.Join(buildDirectory, binaryName))
		if err != nil {
			return "", err
		}
		build := exec.CommandContext(ctx, filepath.Join(moduleDirectory, "scripts", "build-executables"), filepath.Dir(path), "./cmd/kvgate")
		// An unrelated VERSION variable would strip the executable.
		build.Env = append(os.Environ(), "VERSION=")
		if output, err := build.CombinedOutput(); err != nil {
			return "", fmt.Errorf("build %s: %w\n%s", path, err, output)
		}
		return path, nil
	}
	if executable, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), binaryName)); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath(binaryName)
	if err != nil {
		return "", fmt.Errorf("run from the kvgate source tree, or install kvgate on PATH: %w", err)
	}
	return filepath.Abs(path)
}

// findModuleDirectory returns the root of the kvgate module if the working directory is inside it, or "".
func findModuleDirectory(ctx context.Context) string {
	output, _ := exec.CommandContext(ctx, "go", "list", "-m", "-f", `{{if eq .Path "`+modulePath+`"}}{{.Dir}}{{end}}`).Output()
	return strings.TrimSpace(string(output))
}

// copyBinary copies sourcePath into dataDirectory and returns the path of the copy.
func copyBinary(sourcePath, dataDirectory string) (string, error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return "", err
	}
	defer source.Close()
	path := filepath.Join(dataDirectory, "bin", binaryName)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	return path, replaceFile(path, source, 0o755)
}

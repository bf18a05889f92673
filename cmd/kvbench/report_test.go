package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/bench/report"
)

func TestRunIsPlottedDirectlyAndFromItsReport(t *testing.T) {
	directory := t.TempDir()
	jsonPath, htmlPath, svgPath := filepath.Join(directory, "a.json"), filepath.Join(directory, "a.html"), filepath.Join(directory, "a.svg")
	result := &report.Burst{Timeline: []report.BurstInterval{{OfferedPerSecond: 100, Concurrency: []report.Figure{1, 2}}}}
	flags := reportFlags{output: jsonPath, plots: plotFlags{htmlPath: htmlPath}}
	if err := flags.writeReport(io.Discard, result); err != nil {
		t.Fatal(err)
	}
	if _, err := executeCommand(t.Context(), io.Discard, "report", jsonPath, "--html", jsonPath); err == nil {
		t.Error("--html overwrote the input")
	}
	if _, err := executeCommand(t.Context(), io.Discard, "report", jsonPath, jsonPath, "--svg", svgPath); err != nil {
		t.Fatal(err)
	}
	for path, expectedCount := range map[string]int{htmlPath: 1, svgPath: 2} {
		content, err := os.ReadFile(path)
		if count := strings.Count(string(content), "Gateway concurrency"); err != nil || count != expectedCount {
			t.Errorf("%s has %d heat maps and error=%v, expected %d", path, count, err, expectedCount)
		}
	}
}

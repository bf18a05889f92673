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

func TestSummaryStaysOutOfOutputOnStdout(t *testing.T) {
	path := filepath.Join(t.TempDir(), "stdout")
	result := &report.Burst{Timeline: []report.BurstInterval{{OfferedPerSecond: 100, Concurrency: []report.Figure{1, 2}}}}
	for _, flags := range []reportFlags{{output: path}, {formatText, plotFlags{htmlPath: path}}, {formatText, plotFlags{svgPath: path}}} {
		stdout, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		defer stdout.Close()
		var contents []string
		for _, summary := range []io.Writer{io.Discard, stdout} {
			err := flags.writeReport(summary, result)
			content, readErr := os.ReadFile(path)
			if err != nil || readErr != nil || len(content) == 0 {
				t.Fatalf("flags=%+v: errors=%v, %v and size=%d, expected an output", flags, err, readErr, len(content))
			}
			contents = append(contents, string(content))
		}
		if contents[1] != contents[0] {
			t.Errorf("flags=%+v: stdout=%.80q, expected %.80q", flags, contents[1], contents[0])
		}
	}
	if flags := (reportFlags{formatJSON, plotFlags{htmlPath: os.Stdout.Name()}}); flags.checkPaths() == nil {
		t.Error("--output json and --html share stdout, expected an error")
	}
}

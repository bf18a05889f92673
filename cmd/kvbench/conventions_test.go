package main

import (
	"encoding/json"
	"io"
	"strings"
	"testing"
)

func TestExitCodesAndCompletion(t *testing.T) {
	for _, step := range []struct {
		line     string
		exitCode int
		text     string
	}{
		{"version", 0, "kvbench "},
		{"completion zsh", 0, "#compdef kvbench"},
		{"__complete run ste", 0, "steady\n"},
		{"__complete run steady --workload f", 0, "flat\n"},
		{"rnu steady", exitCodeUsage, "Did you mean"},
		{"run steady --rtae 1", exitCodeUsage, "kvbench run --help"},
		{"generate distributed", exitCodeUsage, "required flag"},
		{"show " + writeScenario(t, "\ufeffrate: 5\r\nwarmpu: 1s\r\n"), exitCodeUsage, `line 2: unknown key "warmpu"`},
		{"show " + writeScenario(t, "rate: 5\nextends: stedy\n"), exitCodeUsage, `line 2: extends="stedy"`},
		{"merge " + writeScenario(t, "no result"), exitCodeFailure, "kvbench: "},
	} {
		var output strings.Builder
		if exitCode := runCommandLine(t.Context(), strings.Fields(step.line), &output, &output); exitCode != step.exitCode || !strings.Contains(output.String(), step.text) {
			t.Errorf("kvbench %s: exit code %d, output %q; expected %d with %q", step.line, exitCode, output.String(), step.exitCode, step.text)
		}
	}
}

func TestJSONScenarioEqualsItsYAML(t *testing.T) {
	document, err := executeCommand(t.Context(), io.Discard, "show", "burst", "--output", "json")
	if err != nil || !json.Valid([]byte(document)) {
		t.Fatalf("output=%q, error=%v; expected JSON", document, err)
	}
	expected, _ := executeCommand(t.Context(), io.Discard, "show", "burst")
	if actual, err := executeCommand(t.Context(), io.Discard, "show", writeScenario(t, document)); err != nil || actual != expected {
		t.Errorf("error=%v, scenario:\n%s\nexpected:\n%s", err, actual, expected)
	}
}

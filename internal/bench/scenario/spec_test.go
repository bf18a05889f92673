package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/bench/workload"
)

func writeFile(t *testing.T, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func loadValidSpec(t *testing.T, source string) *Spec {
	t.Helper()
	spec, err := LoadSpec(source)
	if err == nil {
		err = spec.Validate()
	}
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

func TestBuiltinsAreValidAndRoundTrip(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("uses one goroutine, and is slow with the race detector")
	}
	for _, scenarioName := range Catalog.ListNames() {
		for _, workloadName := range workload.Catalog.ListNames() {
			spec := loadValidSpec(t, scenarioName)
			if err := spec.Workload.LoadSource(workloadName); err != nil {
				t.Fatal(err)
			}
			if spec.validateNamespace() != nil {
				// The scenario's clients cannot use a declared workload.
				continue
			}
			content, err := yaml.Marshal(spec)
			if err != nil {
				t.Fatal(err)
			}
			spec.Workload.Source = ""
			if decoded := loadValidSpec(t, writeFile(t, t.TempDir(), "shown.yaml", string(content))); !reflect.DeepEqual(decoded, spec) {
				t.Errorf("decoded=%+v, expected %+v", decoded, spec)
			}
		}
	}
}

func TestFileOverridesOnlyItsKeys(t *testing.T) {
	content := "\ufeffextends: capacity\r\nsearch:\r\n  cooldown: 7s\r\nworkload:\r\n  extends: flat\r\n  shared: {size: {bytes: 64}}\r\n"
	spec := loadValidSpec(t, writeFile(t, t.TempDir(), "scenario.yaml", content))
	shared := spec.Workload.Shared
	if spec.Kind != "capacity" || spec.Search.Cooldown != 7*time.Second || spec.Search.MaxActionP99 != 100*time.Millisecond ||
		shared.Size.Bytes != 64 || shared.Keys != 200_000 {
		t.Fatalf("spec=%+v", spec)
	}
}

func TestWorkloadPathIsRelativeToScenario(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, directory, "small.yaml", "users: 7\n")
	if spec := loadValidSpec(t, writeFile(t, directory, "scenario.yaml", "workload: small.yaml\n")); spec.Workload.Users != 7 {
		t.Fatalf("users=%d, expected 7", spec.Workload.Users)
	}
}

func TestInvalidFileNamesCause(t *testing.T) {
	for content, expected := range map[string]string{
		"rate: 5\ndurration: 1s\n":                        `line 2: unknown key "durration"`,
		"workload:\n  action:\n    gest: 3\n":             `line 3: unknown key "gest"`,
		"rate: 5\nrate: 6\n":                              "line 2: mapping key \"rate\" already defined",
		"duration: 10\n":                                  "line 1: cannot read `10` as a duration",
		"clients: 2.5\n":                                  "line 1: 2.5 is not an integer",
		"rate:\n":                                         `line 1: key "rate" has no value`,
		"rate: [\n":                                       "line 1",
		"- steady\n":                                      "line 1",
		"# only a comment\n":                              "empty",
		"rate: 1\n---\nrate: 2\n":                         "one YAML document",
		"extends: chat\n":                                 `extends="chat" must be a built-in scenario: `,
		"workload: {extends: steady}\n":                   `extends="steady" must be a built-in workload`,
		"workload: chatt\n":                               "neither a built-in (chat, chat-declared, cold",
		"kind: stedy\n":                                   `kind="stedy" must be one of`,
		"submission: stream\n":                            `submission="stream"`,
		"rate: -1\n":                                      "rate=-1 must be between",
		"rate: .nan\n":                                    "rate=NaN must be between",
		"interval: 0s\n":                                  "interval=0s must be between 10ms and 1h",
		"duration: 100h\n":                                "interval=1s divides a period of 100h",
		"cluster: {storage: 2}\n":                         "cluster.storage=2 must be between 3 and",
		"workload: {shared: {size: {bytes: 3}}}\n":        "workload.shared.size.bytes=3 must be between",
		"workload: {shared: {keys: 0}}\n":                 "get_mix.shared=10 requires shared.keys above 0",
		"workload: {action: {stages: 2}}\n":               "action.write_stages=3 must not exceed action.stages=2",
		"workload: {users: 10000000}\n":                   "more than 200000000",
		"workload: {extends: flat, get_mix: {shared: 0}}": "get_mix needs a weight above 0",
		strings.Repeat("#", 2<<20):                        "larger than",
	} {
		spec, err := LoadSpec(writeFile(t, t.TempDir(), "scenario.yaml", content))
		if err == nil {
			err = spec.Validate()
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60q: err=%v, expected %q", content, err, expected)
		}
	}
}

func TestScalingToMachine(t *testing.T) {
	steady, capacity := loadValidSpec(t, "steady").scaleToMachine(2), loadValidSpec(t, "capacity").scaleToMachine(2)
	if steady.Rate != 62.5 || steady.Workload.Users != 250 || capacity.Workload.Users != 4000 {
		t.Fatalf("steady has rate=%v and users=%d; capacity has users=%d", steady.Rate, steady.Workload.Users, capacity.Workload.Users)
	}
}

func TestColdRequiresDataBeyondMemory(t *testing.T) {
	spec := loadValidSpec(t, writeFile(t, t.TempDir(), "cold.yaml", "workload: cold\ncluster: {storage_memory_mib: 2048}\n"))
	if err := checkDataSize(spec); err != nil {
		t.Fatal(err)
	}
	spec.Cluster.StorageMemoryMiB = 4096
	if err := checkDataSize(spec); err == nil {
		t.Fatal("expected an error for data of twice the memory")
	}
}

package configfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

const sample = `revision: 3
namespaces: [default, chat]
tenants:
  search: {weight: 4, max_calls_per_second: 50_000, max_outstanding_calls: 2000}
  "007": {max_fleet_calls_per_second: 900}
connections: {max_age: 1m, http_max_age: 1500ms, http_max_requests: 100}
shards: {max_size_mib: 512, max_calls_per_second: 2000, load_window: 90s, max_count: 64}
`

var sampleConfig = &wire.ClusterConfig{
	Revision:   3,
	Namespaces: []*wire.Namespace{{Name: "chat"}, {Name: "default"}},
	Tenants: []*wire.Tenant{
		{Name: "007", MaxFleetCallsPerSecond: 900}, {Name: "search", Weight: 4, MaxCallsPerSecond: 50_000, MaxOutstandingCalls: 2000},
	},
	Connections: &wire.ConnectionCaps{MaxAgeMs: 60_000, HttpMaxAgeMs: 1500, HttpMaxRequests: 100},
	Shards:      &wire.ShardLimits{MaxSizeMib: 512, MaxCallsPerSecond: 2000, LoadWindowMs: 90_000, MaxCount: 64},
}

func TestParseAcceptsEveryEncodingAndItsOwnOutput(t *testing.T) {
	formatted, err := Format(sampleConfig)
	if err != nil {
		t.Fatal(err)
	}
	utf16 := []byte{0xff, 0xfe}
	for _, character := range []byte(sample) {
		utf16 = append(utf16, character, 0)
	}
	for name, content := range map[string]string{
		"plain": sample, "BOM and CRLF": "\ufeff" + strings.ReplaceAll(sample, "\n", "\r\n"), "UTF-16": string(utf16), "formatted": string(formatted),
	} {
		if file, err := Parse([]byte(content)); err != nil || !file.Config.EqualVT(sampleConfig) {
			t.Errorf("%s: got %v, error=%v", name, file, err)
		}
	}
}

func TestInvalidEntriesNameTheirLine(t *testing.T) {
	const head = "namespaces:\r\n  - default\r\n"
	for text, expected := range map[string]string{
		"shards:\n  load_window: 5ms":                "line 4: load_window=5ms must be from",
		"shards:\n  max_count: 20000":                "line 4: max_count=20000 exceeds",
		"shards:\n  max_size_mib: 0":                 "line 4: max_size_mib=0 must be positive",
		"tennants: {}":                               `line 3: unknown key "tennants"`,
		"tenants:\n  a: {wieght: 1}":                 `line 4: unknown key "wieght"`,
		"tenants:\n  a: {}\n  a: {}":                 `line 5: mapping key "a" already defined`,
		"tenants:\n  a:":                             `line 4: key "a" has no value`,
		"tenants:\n  null: {}":                       `line 4: key "null" must be in quotes`,
		"tenants:\n  a b: {}":                        `line 4: tenant name="a b" must match`,
		"tenants: [a]":                               "line 3: cannot read a list as a mapping",
		"tenants:\n  a:\n    weight: 0":              "line 5: weight=0 must be positive",
		"tenants:\n  a:\n    weight: 1.5":            "line 5: 1.5 is not an integer",
		"tenants:\n  a:\n    weight: 010":            "line 5: 010 has a leading zero",
		"tenants:\n  a:\n    weight: -1":             "line 5: cannot read `-1` as an unsigned 32-bit integer",
		"tenants:\n  a:\n    weight: 1000001":        "line 5: weight=1000001",
		"connections:\n  max_age: 30":                "line 4: cannot read `30` as a duration with a unit",
		"connections:\n  http_max_age: 2000h":        "line 4: http_max_age=2000h0m0s must be from",
		"connections:\n  http_max_requests: 1":       "line 4: http_max_requests=1 must be at least",
		"  - chat\n  - default":                      `line 4: namespace name="default" is listed twice`,
		"  -\n  - chat":                              "line 3: a list entry has no value",
		"---\nnamespaces: [other]":                   "one YAML document",
		"tenants: {a: {max_calls_per_second: 1e30}}": "line 3: cannot read `1e30`",
	} {
		if _, err := Parse([]byte(head + text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error=%v, expected %q", text, err, expected)
		}
	}
}

func TestReviseListsChangesAndKeepsNamespaces(t *testing.T) {
	file, err := Parse([]byte("# comment\nnamespaces: [default]\ntenants: {search: {weight: 2}, new: {}}"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := file.Revise(sampleConfig); err == nil || !strings.Contains(err.Error(), `line 2: namespace "chat" is missing`) {
		t.Errorf("error=%v, expected the missing namespace", err)
	}
	current := &wire.ClusterConfig{Tenants: []*wire.Tenant{{Name: "old"}, {Name: "search", Weight: 1}}}
	expected := []string{"+ namespace default", "+ tenant new {}", "- tenant old {}", "~ tenant search {weight: 1} -> {weight: 2}"}
	if changes := ListChanges(current, file.Config); !slices.Equal(changes, expected) {
		t.Errorf("changes=%q, expected %q", changes, expected)
	}
}

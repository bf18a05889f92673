package configfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

const declaredFile = "namespaces:\n  - default\n  - {name: chat, shard_key: {separator: \":\", field: 2}}\n  - {name: plain}\n"

func reviseWith(t *testing.T, current *wire.ClusterConfig, content string) (*wire.ClusterConfig, error) {
	t.Helper()
	file, err := Parse([]byte(content))
	if err != nil {
		t.Fatal(err)
	}
	return file.Revise(current)
}

func TestShardKeyIsFixedAtCreation(t *testing.T) {
	initial := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default", Id: 1}}, NextNamespaceId: 2}
	created, err := reviseWith(t, initial, declaredFile)
	if err != nil || created.FindNamespace("chat").Id != 2|wire.ShardKeyNamespaceBit || created.FindNamespace("plain").Id != 3 {
		t.Fatalf("config=%v and error=%v, expected the bit of a shard key in the ID of chat alone", created, err)
	}
	expectedChanges := []string{`+ namespace chat {shard_key: {separator: ":", field: 2}}`, "+ namespace plain"}
	if changes := ListChanges(initial, created); !slices.Equal(changes, expectedChanges) {
		t.Errorf("changes=%q, expected %q", changes, expectedChanges)
	}
	formatted, err := Format(created)
	if err != nil {
		t.Fatal(err)
	}
	if revised, err := reviseWith(t, created, string(formatted)); revised != created {
		t.Errorf("file=%q gives config=%v and error=%v, expected no change", formatted, revised, err)
	}
	addedKey := strings.Replace(declaredFile, "plain}", "plain, shard_key: {separator: x, field: 1}}", 1)
	for content, expected := range map[string]string{
		"namespaces: [default, chat, plain]":                     `"chat" cannot change from {separator: ":", field: 2} to none`,
		strings.Replace(declaredFile, "field: 2", "field: 3", 1): `to {separator: ":", field: 3}; create a new namespace`,
		strings.Replace(declaredFile, `":"`, `"/"`, 1):           `to {separator: "/", field: 2}`,
		addedKey: `"plain" cannot change from none`,
	} {
		if _, err := reviseWith(t, created, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("file=%q has error=%v, expected %q", content, err, expected)
		}
	}
}

func TestInvalidNamespaceEntryNamesItsLineAndValue(t *testing.T) {
	for entry, expected := range map[string]string{
		`{name: chat, shard_key: {separator: ":"}}`:                           "field=0 must be from 1 to 255",
		`{name: chat, shard_key: {separator: ":", field: 256}}`:               "field=256",
		`{name: chat, shard_key: {separator: ":", field: -1}}`:                "-1",
		`{name: chat, shard_key: {separator: ":", field: 1.5}}`:               "1.5",
		`{name: chat, shard_key: {separator: ":", field: 010}}`:               "leading zero",
		`{name: chat, opaque_request_ids: 23h}`:                               `opaque_request_ids="23h" must be permanent, rejected, or a retention from 24h`,
		`{name: chat, opaque_request_ids: 30d}`:                               `opaque_request_ids="30d"`,
		`{name: chat, shard_key: {field: 2}}`:                                 `separator=""`,
		`{name: chat, shard_key: {separator: "12345678901234567", field: 2}}`: "1 to 16 bytes",
		`{name: chat, shard_key: {separator: !!binary "/w==", field: 1}}`:     "must be UTF-8",
		`{name: chat, shard_key: {}}`:                                         `separator=""`,
		`{name: chat, shard_key: }`:                                           `"shard_key" has no value`,
		`{name: chat, shard_key: {separator: ~, field: 2}}`:                   `"separator" has no value`,
		`{name: chat, shard_key: ":"}`:                                        "as a mapping",
		`{name: chat, shardkey: {separator: ":", field: 2}}`:                  `unknown key "shardkey"`,
		`{name: chat, shard_key: {separator: ":", fields: 2}}`:                `unknown key "fields"`,
		`{shard_key: {separator: ":", field: 2}}`:                             "namespace name",
		`{name: chat, cached_prefixes: flags}`:                                "as a list",
		`{name: chat, cached_prefixes: [flags, ~]}`:                           "no value",
		`{name: chat, cached_prefixes: [!!binary "/w=="]}`:                    "must be UTF-8",
		`{name: chat, cached_prefixes: [` + strings.Repeat("a, ", 65) + `]}`:  "65 cached_prefixes",
		`{name: default}`: "listed twice",
	} {
		_, err := Parse([]byte("namespaces:\n  - default\n  - " + entry + "\n"))
		if err == nil || !strings.Contains(err.Error(), expected) || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("entry=%s has error=%v, expected line 3 and %q", entry, err, expected)
		}
	}
}

func TestOpaqueRequestIDsCanChangeAtAnyTime(t *testing.T) {
	current := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default", Id: 1}}, NextNamespaceId: 2}
	for _, step := range [][2]string{
		{"24h30m", "{} -> {opaque_request_ids: 25h}"},
		{"rejected", "{opaque_request_ids: 25h} -> {opaque_request_ids: rejected}"},
		{"permanent", "{opaque_request_ids: rejected} -> {}"},
	} {
		revised, err := reviseWith(t, current, "namespaces: [{name: default, opaque_request_ids: "+step[0]+"}]")
		if err != nil || !slices.Equal(ListChanges(current, revised), []string{"~ namespace default " + step[1]}) {
			t.Fatalf("value=%s: changes=%q and error=%v, expected %q", step[0], ListChanges(current, revised), err, step[1])
		}
		formatted, err := Format(revised)
		if err != nil {
			t.Fatal(err)
		}
		if current, err = reviseWith(t, revised, string(formatted)); current != revised {
			t.Fatalf("file=%q gives config=%v and error=%v, expected no change", formatted, current, err)
		}
	}
}

func TestCachedPrefixesCanChangeAtAnyTime(t *testing.T) {
	current := &wire.ClusterConfig{Namespaces: []*wire.Namespace{{Name: "default", Id: 1}}, NextNamespaceId: 2}
	for _, step := range [][2]string{
		{`[flags, "model:", 007]`, `{} -> {cached_prefixes: ["flags" "model:" "007"]}`},
		{`[""]`, `{cached_prefixes: ["flags" "model:" "007"]} -> {cached_prefixes: [""]}`},
		{`[]`, `{cached_prefixes: [""]} -> {}`},
	} {
		revised, err := reviseWith(t, current, "namespaces: [{name: default, cached_prefixes: "+step[0]+"}]")
		if err != nil || !slices.Equal(ListChanges(current, revised), []string{"~ namespace default " + step[1]}) {
			t.Fatalf("value=%s: changes=%q and error=%v, expected %q", step[0], ListChanges(current, revised), err, step[1])
		}
		formatted, err := Format(revised)
		if err != nil {
			t.Fatal(err)
		}
		if current, err = reviseWith(t, revised, string(formatted)); current != revised {
			t.Fatalf("file=%q gives config=%v and error=%v, expected no change", formatted, current, err)
		}
	}
}

package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func writeSettings(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "settings.yaml")
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestFlagsOverrideVariablesWhichOverrideTheSettingsFile(t *testing.T) {
	t.Setenv("KVGATE_CONFIG", writeSettings(t, "name: file\nzone: file\ndata-dir: file\nseeds: [a:1, b:2]\nadmin-listen: ''\ncache-size: 2GiB\n"))
	t.Setenv("KVGATE_NAME", "variable")
	t.Setenv("KVGATE_ZONE", "variable")
	command := newStorageCommand(defaultStarter{})
	if err := command.ParseFlags([]string{"--name", "flag"}); err != nil {
		t.Fatal(err)
	}
	if err := command.PreRunE(command, nil); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{
		"name": "flag", "zone": "variable", "data-dir": "file", "seeds": "[a:1,b:2]", "admin-listen": "", "cache-size": "2048MiB",
	} {
		if actual := command.Flags().Lookup(name).Value.String(); actual != expected {
			t.Errorf("--%s=%q, expected %q", name, actual, expected)
		}
	}
}

// No line has --data-dir, so none can start a node.
func TestInvalidSettingsNameTheirLine(t *testing.T) {
	for content, expected := range map[string]string{
		"zone: a\nsedes: [a:1]": `line 2: key="sedes" is unknown`,
		"cache-size: 4096":      "has no unit",
		"seeds:\n\t- a:1":       "line 2 is indented with a tab",
		"cache-size: much":      "line 1: invalid argument",
		"zone: [a, b]":          `key="zone" must have a value of type string`,
		"zone:":                 `key "zone" has no value`,
		"zone: a\nzone: b":      "line 2",
		"```yaml\nzone: a":      "line 1",
		"- zone":                "line 1",
	} {
		requireResult(t, "storage --config "+writeSettings(t, content), exitUsage, expected)
	}
	requireResult(t, "storage --config "+filepath.Join(t.TempDir(), "absent"), exitUsage, "no such file")
}

// No line has --data-dir or --seeds, so none can start a node.
func TestServersCheckTheirCredentials(t *testing.T) {
	store := filepath.Join(t.TempDir(), "secrets")
	requireResult(t, "credentials create "+store, exitOK, filepath.Join(store, "monitor"))
	for line, expected := range map[string]string{
		"storage --credentials STORE/gateway":                "role=gateway, expected [storage]",
		"gateway --credentials STORE/admin":                  "role=admin, expected [gateway]",
		"storage --credentials STORE/storage --listen :7400": "--advertise",
	} {
		requireResult(t, strings.ReplaceAll(line, "STORE", store), exitUsage, expected)
	}
	requireResult(t, "credentials create "+store, exitConflict, "is not empty")
	requireResult(t, "credentials renew "+store+" absent", exitFailure, `name="absent"`)
	requireResult(t, "credentials issue "+store+" admin alice --valid-for 0s", exitUsage, "positive duration")
}

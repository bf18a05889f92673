package integration

import (
	"strings"
	"testing"
)

func TestCompareWithFile(t *testing.T) {
	t.Parallel()
	c := startTransferCluster(t, 3, 2)
	const future, past = `, "expires_at": "2100-01-01T00:00:00Z"`, `, "expires_at": "2020-01-01T00:00:00Z"`
	input := formatString("changed", "replaced by the next line", "") + formatString("changed", "1", "") +
		formatString("missing", "1", future) +
		formatString("ttl", "1", `, "ttl": "1h"`) + formatString("persisted", "1", future) + formatString("expired", "1", past) +
		`{"partition_key": "user", "sort_key": "a", "value_text": ""}` + "\n" +
		`{"partition_key": "{no}redis-key", "sort_key": "a", "value_text": ""}` + "\n" +
		formatElement("list", 0, future) + formatElement("list", 1, "") + formatElement("list", 2, "") + formatElement("list", 1, "") +
		formatElement("missing-list", 0, "")
	compare := func(exitCode int, arguments ...string) string {
		return c.startCommand(input, append([]string{"compare", "--recheck-delay", "10ms"}, arguments...)...).requireExit(exitCode, "")
	}
	requireLines := func(output string, expectedLines ...string) {
		t.Helper()
		for _, expected := range expectedLines {
			if !strings.Contains(output, expected+"\n") {
				t.Fatalf("output=%q lacks %q", output, expected)
			}
		}
	}
	c.runCommand(input, "import")
	requireLines(compare(0), "Compared 9 keys: 0 differ, and 0 were repaired.")

	for _, command := range []string{
		"set changed 2", "del missing", "persist persisted", "persist ttl", "hset user b 1", "rpush list x", "del missing-list",
		"rpush extra-list x", "set {tag}extra 1", "set expired 1",
	} {
		c.runRedisCommand("default", command)
	}
	c.runCommand("", "put", "{no}redis-key", "b", "1")
	requireLines(compare(7),
		`value namespace="default" partition_key="changed" sort_key=""`, `missing namespace="default" partition_key="missing" sort_key=""`,
		`expiry namespace="default" partition_key="persisted" sort_key=""`, `expiry namespace="default" partition_key="ttl" sort_key=""`,
		`extra namespace="default" partition_key="user" sort_key="b"`,
		`extra namespace="default" partition_key="{no}redis-key" sort_key="b"`,
		`value namespace="default" key="list"`, `missing namespace="default" key="missing-list"`,
		`extra namespace="default" key="extra-list"`,
		"11 differ, and 0 were repaired.")

	compare(2, "--repair")
	c.startCommand("", "compare", "--delete-extra", "--writers-stopped").requireExit(2, "the source is empty")
	c.startCommand(input+"invalid\n", "compare", "--repair", "--writers-stopped").requireExit(2, "line 14")
	requireLines(compare(7, "--repair", "--writers-stopped"), "5 differ, and 6 were repaired.")
	requireLines(compare(0, "--delete-extra", "--writers-stopped"), "0 differ, and 5 were repaired.")
	c.requireRedisReply("get changed", "$1\r\n1\r\n")
	c.requireRedisReply("llen list", ":2\r\n")
	c.requireRedisReply("expiretime list", ":4102444800\r\n")
	c.requireRedisReply("hlen user", ":1\r\n")
	c.runCommand(c.runCommand("", "export"), "compare")
}

func TestCompareRepairKeepsRowsThatAListHides(t *testing.T) {
	t.Parallel()
	c := startTransferCluster(t, 3, 2)
	input := formatElement("changed", 0, "") + `{"partition_key": "changed", "sort_key": "row", "value_text": "1"}` + "\n" +
		`{"partition_key": "extra", "sort_key": "row", "value_text": "1"}` + "\n"
	c.runRedisCommand("default", "rpush extra x")
	c.runCommand(input, "import")
	c.runRedisCommand("default", "rpush changed x")
	c.runCommand(input, "compare", "--recheck-delay", "10ms", "--repair", "--delete-extra", "--writers-stopped")
	c.requireRedisReply("llen changed", ":1\r\n")
	c.requireRedisReply("hget extra row", "$1\r\n1\r\n")
	c.runCommand("", "get", "changed", "row")
}

func TestCompareAcceptsExportOfExpiryAfterYear9999(t *testing.T) {
	t.Parallel()
	c := startTransferCluster(t, 3, 2)
	for _, command := range []string{"set string 1 pxat 9000000000000000", "rpush list x", "pexpireat list 9000000000000000"} {
		c.runRedisCommand("default", command)
	}
	c.runCommand(c.runCommand("", "export"), "compare", "--recheck-delay", "10ms")
}

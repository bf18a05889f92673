package rediscmd

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

const testNowMs = 1_000_000

// mapRows is a partition in memory, by sort key.
type mapRows map[string]Row

func (r mapRows) Get(sortKey []byte) (Row, bool) {
	row, found := r[string(sortKey)]
	return row, found
}

func (r mapRows) Scan(prefix, start []byte, visit func([]byte, Row) bool) {
	for _, sortKey := range slices.Sorted(maps.Keys(r)) {
		if strings.HasPrefix(sortKey, string(prefix)) && sortKey >= string(start) && !visit([]byte(sortKey), r[sortKey]) {
			return
		}
	}
}

func (r mapRows) Put(sortKey []byte, row Row) { r[string(sortKey)] = row }
func (mapRows) GetEntryVersion() uint32       { return wire.EntryVersion2 }
func (mapRows) GetListRows() ListRows         { return nil }
func (mapRows) HasHashHeader([]byte) bool     { return false }
func (mapRows) SetHashExpiry([]byte, uint64)  { panic("entry version 2 has no hash header") }
func (r mapRows) Delete(sortKey []byte)       { delete(r, string(sortKey)) }

func (r mapRows) DeletePrefix(prefix []byte) {
	maps.DeleteFunc(r, func(sortKey string, _ Row) bool { return strings.HasPrefix(sortKey, string(prefix)) })
}

// runCommands runs commands on the key k, separated by semicolons, and returns the words of their replies.
func runCommands(t *testing.T, rows Rows, commands string) string {
	t.Helper()
	program := AppendProgramHeader(nil, expires)
	for command := range strings.SplitSeq(commands, ";") {
		program = AppendCommand(program, bytes.Fields([]byte(command)))
	}
	outcome := new(Machine).Run(&wire.Operation{Type: wire.OpRedisWrite, PartitionKey: []byte("k"), Value: program}, rows, testNowMs)
	if outcome.Failure != nil {
		t.Fatalf("commands=%q failed: %v", commands, outcome.Failure)
	}
	return strings.Join(strings.Fields(string(outcome.Replies)), " ")
}

// ttls has the seconds until each sort key expires, or 0.
type ttls map[string]uint64

func TestWritesInheritOnlyTheExpiryOfTheirHash(t *testing.T) {
	mixed, single := ttls{"session": 30, "theme": 0}, ttls{"session": 30}
	for _, test := range []struct {
		// rows are written as by the SDK, each with an expiry time of its own.
		rows, expectedRows        ttls
		commands, expectedReplies string
	}{
		{mixed, ttls{"a": 0, "session": 30, "theme": 0, "z": 0}, "ttl k;hset k z 1 a 1", ":-1 :2"},
		{single, ttls{"session": 30, "w": 0, "x": 0, "y": 0}, "hsetnx k w 1;hincrby k x 1;hincrbyfloat k y 1", ":1 :1 $1 1"},
		{single, ttls{"session": 30, "z": 0}, "ttl k;hmset k z 1;ttl k", ":30 +OK :-1"},
		{single, ttls{"": 0}, "set k v keepttl", "+OK"},
		{single, ttls{"session": 0}, "hset k session 2", ":0"},
		{single, single, "hincrby k session 1", ":2"},
		{mixed, mixed, "persist k;expire k 5 xx;expiretime k", ":0 :0 :-1"},
		{mixed, ttls{"a": 9, "session": 9, "theme": 9}, "expire k 9 nx;hset k a 1 theme 2;ttl k", ":1 :1 :9"},
		{single, ttls{"session": 30, "z": 30}, "expire k 30;hincrby k z 1", ":1 :1"},
		{mixed, ttls{"": 9}, "expire k 9;set k v keepttl", ":1 +OK"},
		{mixed, ttls{"a": 0, "session": 0, "theme": 0}, "expire k 9;persist k;hset k a 1", ":1 :1 :1"},
		{ttls{"a": 30, "b": 30}, ttls{"a": 0, "b": 0}, "expire k 9 gt;ttl k;persist k", ":0 :30 :1"},
		{ttls{"": 30}, ttls{"": 30}, "incr k;set k v keepttl;ttl k", ":2 +OK :30"},
	} {
		rows, actual := mapRows{}, ttls{}
		for sortKey, seconds := range test.rows {
			rows[sortKey] = Row{Value: []byte("1"), ExpiresAtMs: min(seconds, 1) * (testNowMs + 1000*seconds)}
		}
		replies := runCommands(t, rows, test.commands)
		for sortKey, row := range rows {
			actual[sortKey] = (max(row.ExpiresAtMs, testNowMs) - testNowMs) / 1000
		}
		if replies != test.expectedReplies || !maps.Equal(actual, test.expectedRows) {
			t.Errorf("commands=%q on %v returned %q and left %v, expected %q and %v", test.commands, test.rows, replies, actual, test.expectedReplies, test.expectedRows)
		}
	}
}

func TestRunOfEditsCostsOneRewrite(t *testing.T) {
	const length = 2 * pauseWorkBytes
	stored := make([]byte, length, length+1)
	rows := mapRows{"": {Value: stored}}
	replies := runCommands(t, rows, strings.Repeat("append k x;", 200)+"setrange k 0 y;setrange k 2097353 z;del k")
	if expected := ":2097352 :2097352 :2097354"; !strings.HasSuffix(replies, expected) {
		t.Errorf("replies end with %q, expected %q and a pause before DEL", replies[max(len(replies)-50, 0):], expected)
	}
	if value := string(rows[""].Value); value != "y"+strings.Repeat("\x00", length-1)+strings.Repeat("x", 200)+"\x00z" || stored[0] != 0 || stored[:length+1][length] != 0 {
		t.Error("the value is wrong, or the stored value's memory has changed")
	}
	if replies := runCommands(t, mapRows{}, "append k ab;set k c;append k d;get k;setrange k 0 e;get k"); replies != ":2 +OK :2 $2 cd :2 $2 ed" {
		t.Errorf("replies=%q after another write has ended the run", replies)
	}
}

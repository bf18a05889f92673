package upgrade

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/kiwave/kvgate/client"
)

// This file checks what write_version4_keys of testdata/generate wrote.

func (a archive) getTimeMsAfter(duration time.Duration) int64 {
	return a.timeMs + duration.Milliseconds()
}

// checkRowTTLs expects exactly the rows of expectedTTLs in partitionKey. A TTL counts from the archive's time, and is 0 for none.
func (a archive) checkRowTTLs(t *testing.T, store *client.Client, partitionKey string, expectedTTLs map[string]time.Duration) {
	t.Helper()
	ttls := map[string]time.Duration{}
	for item, err := range store.Scan(t.Context(), partitionKey, client.ScanOptions{}) {
		requireNoError(t, err)
		ttls[item.SortKey] = 0
		if !item.ExpiresAt.IsZero() {
			ttls[item.SortKey] = item.ExpiresAt.Sub(time.UnixMilli(a.timeMs)).Round(time.Minute)
		}
	}
	if !maps.Equal(ttls, expectedTTLs) {
		t.Errorf("partition_key=%s has ttls=%v, expected %v", partitionKey, ttls, expectedTTLs)
	}
}

// checkLaterField adds a field to a hash whose expiry is in 48 hours, and expects that field to inherit it.
func (a archive) checkLaterField(t *testing.T, store *client.Client, partitionKey, field string) {
	t.Helper()
	checkReply(t, store, partitionKey, "", "hset {P}large-hash "+field+" value", ":1\r\n")
	checkReply(t, store, partitionKey, "", "pexpiretime {P}large-hash", fmt.Sprintf(":%d\r\n", a.getTimeMsAfter(48*time.Hour)))
	checkReply(t, store, partitionKey, "", "hdel {P}large-hash "+field, ":1\r\n")
	checkReply(t, store, partitionKey, "", "hlen {P}large-hash", ":1000\r\n")

	imported := partitionKey + "-imported"
	checkReply(t, store, partitionKey, "", "hset "+imported+" "+field+" value", ":1\r\n")
	a.checkRowTTLs(t, store, imported, map[string]time.Duration{"a": 48 * time.Hour, "b": 48 * time.Hour, field: 48 * time.Hour})
	checkReply(t, store, partitionKey, "", "hdel "+imported+" "+field, ":1\r\n")
}

// checkPermanentKeys checks what is the same before and after the short TTLs and the results of request IDs have expired.
func (a archive) checkPermanentKeys(t *testing.T, store *client.Client, partitionKey string) {
	t.Helper()
	checkReply(t, store, partitionKey, "", "hget {P}persisted-hash a", "$1\r\n1\r\n")
	checkReply(t, store, partitionKey, "", "pttl {P}persisted-hash", ":-1\r\n")
	checkReply(t, store, partitionKey, "", "pttl "+partitionKey+"-field-ttls", ":-1\r\n")
	checkReply(t, store, partitionKey, "", "get {P}once", "$5\r\nvalue\r\n")
	// One field sorts before the existing ones and one after them.
	a.checkLaterField(t, store, partitionKey, "0")
	a.checkLaterField(t, store, partitionKey, "z")
	for sortKey, expected := range map[string]string{"plain": "chat-value", "counter": "100"} {
		item, err := store.WithNamespace("chat").Get(t.Context(), client.Key{Partition: partitionKey, Sort: sortKey})
		if err != nil || string(item.Value) != expected {
			t.Errorf("key=chat/%s/%s has value=%q, error=%v, expected %q", partitionKey, sortKey, item.Value, err, expected)
		}
	}
}

func (a archive) checkVersion4Content(t *testing.T, store *client.Client, partitionKey string) {
	t.Helper()
	counter := client.Key{Partition: partitionKey, Sort: "counter"}
	value, _, err := store.WithNamespace("chat").Increment(t.Context(), counter, 100, client.WithRequestID("order-7"))
	if err != nil || value != 100 {
		t.Errorf("retry of request_id=order-7 in chat/%s: value=%d, error=%v, expected 100", partitionKey, value, err)
	}
	_, _, err = store.Increment(t.Context(), counter, 1, client.WithRequestID("order-11"))
	if !errors.Is(err, client.ErrRequestFenced) {
		t.Errorf("write with a resolved opaque ID in %s: error=%v, expected ErrRequestFenced", partitionKey, err)
	}
	_, _, err = store.Increment(t.Context(), counter, 2, client.WithRequestID("order-7"))
	if !errors.Is(err, client.ErrRequestIDConflict) {
		t.Errorf("another write with request_id=order-7 in %s: error=%v, expected ErrRequestIDConflict", partitionKey, err)
	}
	checkReply(t, store, partitionKey, "", "set {P}once other", "+OK\r\n")
	checkReply(t, store, partitionKey, "order-12", "set {P}once value", "+OK\r\n")
	checkReply(t, store, partitionKey, "", "getset {P}once value", "$5\r\nother\r\n")

	checkReply(t, store, partitionKey, "", "hlen {P}expiring-hash", ":3\r\n")
	checkReply(t, store, partitionKey, "", "pexpiretime {P}expiring-hash", fmt.Sprintf(":%d\r\n", a.getTimeMsAfter(2*time.Hour)))
	a.checkRowTTLs(t, store, partitionKey+"-field-ttls", map[string]time.Duration{"hour": time.Hour, "days": 48 * time.Hour, "permanent": 0})
	a.checkRowTTLs(t, store, partitionKey+"-mixed", map[string]time.Duration{"a": 48 * time.Hour, "b": time.Hour, "c": 48 * time.Hour, "d": 0})
	a.checkPermanentKeys(t, store, partitionKey)
}

func (a archive) checkExpiredVersion4Content(t *testing.T, store *client.Client, partitionKey string) {
	t.Helper()
	checkReply(t, store, partitionKey, "", "hlen {P}expiring-hash", ":0\r\n")
	a.checkRowTTLs(t, store, partitionKey+"-field-ttls", map[string]time.Duration{"days": 48 * time.Hour, "permanent": 0})
	a.checkRowTTLs(t, store, partitionKey+"-mixed", map[string]time.Duration{"a": 48 * time.Hour, "c": 48 * time.Hour, "d": 0})
	_, _, err := store.Increment(t.Context(), client.Key{Partition: partitionKey, Sort: "counter"}, 1, client.WithRequestID("order-11"))
	if !errors.Is(err, client.ErrRequestFenced) {
		t.Errorf("write with a resolved opaque ID in %s: error=%v, expected ErrRequestFenced", partitionKey, err)
	}
	a.checkPermanentKeys(t, store, partitionKey)
}

package wire

import (
	"strings"
	"testing"
)

func TestSelectValue(t *testing.T) {
	for _, test := range []struct {
		separator     string
		field         uint32
		key, expected string
	}{
		{":", 2, "settings:42", "42"},
		{":", 2, "chat:42:2027", "42"},
		{":", 1, "42:chat", "42"},
		{":", 1, "42", "42"},
		{":", 2, "42", "42"},
		{":", 3, "chat:42", "chat:42"},
		{":", 2, "chat:", "chat:"},
		{":", 2, "chat::42", "chat::42"},
		{":", 3, "chat::42", "42"},
		{":", 2, ":42", "42"},
		{"::", 2, "a:b::42::c", "42"},
		{"→", 2, "chat→42", "42"},
		{"\x00", 2, "\xff\x00\xfe", "\xfe"},
		{":", 2, "{42}", "42"},
		{":", 2, "{chat:42}", "42"},
		{":", 2, "{}", "{}"},
		{":", 2, "{a:42", "42"},
	} {
		shardKey := &ShardKey{Separator: test.separator, Field: test.field}
		if value := shardKey.SelectValue([]byte(test.key)); string(value) != test.expected {
			t.Errorf("shard_key=%s, key=%q: value=%q, expected %q", shardKey.Format(), test.key, value, test.expected)
		}
	}
}

// The hashes are part of the on-disk format.
func TestPartitionHashesAreStable(t *testing.T) {
	shardKey := &ShardKey{Separator: ":", Field: 2}
	for _, test := range []struct {
		shardKey *ShardKey
		key      string
		expected uint64
	}{
		{nil, "abc", 0x44bc2cf5ad770999},
		{shardKey, "abc", 0x44bc2cf5ad770999},
		{shardKey, "chat:abc", 0x44bc2cf5<<32 | HashKey([]byte("chat:abc"))&0xffffffff},
		{shardKey, "", MetadataHash},
	} {
		if hash := test.shardKey.HashPartition([]byte(test.key)); hash != test.expected {
			t.Errorf("shard_key=%s, key=%q: hash=%016x, expected %016x", test.shardKey.Format(), test.key, hash, test.expected)
		}
	}
}

func TestHashPartitionDoesNotAllocate(t *testing.T) {
	shardKey, key := &ShardKey{Separator: "::", Field: 2}, []byte("settings::42")
	if count := testing.AllocsPerRun(10, func() { shardKey.HashPartition(key) }); count != 0 {
		t.Errorf("allocation_count=%v, expected 0", count)
	}
}

func FuzzHashPartition(f *testing.F) {
	f.Add(":", uint8(2), []byte("settings:42"))
	f.Add("}", uint8(1), []byte("{a}"))
	f.Add("--", uint8(255), []byte("---"))
	f.Fuzz(func(t *testing.T, separator string, field uint8, key []byte) {
		shardKey := &ShardKey{Separator: separator, Field: uint32(field)}
		if _, err := shardKey.Validate(); err != nil || len(key) == 0 {
			return
		}
		hash := shardKey.HashPartition(key)
		keyRange := GetShardKeyRange(hash)
		if !keyRange.Contains(HashKey(shardKey.SelectValue(key))) || keyRange.FindMiddleSplitPoint() != 0 || hash == MetadataHash {
			t.Errorf("hash=%016x, expected one that no split separates from that of the value", hash)
		}
		row := &BackupRow{NamespaceId: 1 | ShardKeyNamespaceBit | ListNamespaceBit, PartitionKey: key}
		if row.SetHash(hash); row.RoutingHash() != hash {
			t.Errorf("the backup row has hash=%016x, expected %016x", row.RoutingHash(), hash)
		}
	})
}

func TestCheckShardKey(t *testing.T) {
	const declaredID = 2 | ShardKeyNamespaceBit
	valid := &ShardKey{Separator: ":", Field: 2}
	for _, test := range []struct {
		request  *Request
		expected Code
	}{
		{&Request{NamespaceId: 1}, CodeOK},
		{&Request{NamespaceId: declaredID, ShardKey: valid}, CodeOK},
		{&Request{NamespaceId: declaredID}, CodeUnavailable},
		{&Request{NamespaceId: 1, ShardKey: valid}, CodeInvalidArgument},
		{&Request{NamespaceId: declaredID, ShardKey: &ShardKey{Field: 2}}, CodeInvalidArgument},
		{&Request{NamespaceId: declaredID, ShardKey: &ShardKey{Separator: ":", Field: 1 << 31}}, CodeInvalidArgument},
		{&Request{NamespaceId: declaredID, ShardKey: &ShardKey{Separator: strings.Repeat(":", 17), Field: 2}}, CodeInvalidArgument},
	} {
		if failure := test.request.CheckShardKey(); failure.GetCode() != test.expected {
			t.Errorf("request=%v: failure=%v, expected code=%v", test.request, failure, test.expected)
		}
	}
}

func TestOnlyAGatewayCanSetTheShardKey(t *testing.T) {
	payload, err := (&Request{ShardKey: &ShardKey{Separator: ":", Field: 2}}).MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	if request, err := new(Arena).DecodeClientRequest(payload); err != nil || request.ShardKey != nil {
		t.Errorf("a client's request=%v with error=%v, expected no shard key", request, err)
	}
	if request, err := DecodeRequest(payload); err != nil || request.ShardKey.GetField() != 2 {
		t.Errorf("a gateway's request=%v with error=%v, expected its shard key", request, err)
	}
}

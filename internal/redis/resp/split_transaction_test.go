package resp

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestSplitTransactionRepliesInCommandOrder(t *testing.T) {
	c := newFixture(t, Options{CrossPartitionMode: CrossPartitionSplitTransactions}).dial()
	c.exchange(`MULTI;PING;MSET a 1 b 2 c 3;INCR b;EVAL "return redis.call('incr',KEYS[1])" 1 c;MGET c a b;HGET a f;DEL a b d;EXEC`,
		"+OK", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED",
		"*7", "+PONG", "+OK", ":3", ":4", "*3", "$1", "4", "$1", "1", "$1", "3", "-WRONGTYPE", ":2")
	c.exchange("MULTI;EXISTS a;EXISTS c;EXEC", "+OK", "+QUEUED", "+QUEUED", "*2", ":0", ":1")
}

func TestTransactionIsSplitOnlyOnRequestAndWithoutWatchOrRequestID(t *testing.T) {
	c := newFixture(t, Options{CrossPartitionMode: CrossPartitionSplit}).dial()
	c.exchange("MULTI;SET a 1;SET b 1;EXEC", "+OK", "+QUEUED", "-CROSSSLOT", "-EXECABORT")
	c.exchange("KVGATE.CROSSPARTITION SPLIT-TRANSACTIONS", "+OK")
	c.exchange("WATCH a;MULTI;SET a 1;SET b 1;EXEC", "+OK", "+OK", "+QUEUED", "-CROSSSLOT", "-EXECABORT")
	c.exchange("MULTI;SET a 1;SET b 1;KVGATE.ONCE id EXEC", "+OK", "+QUEUED", "+QUEUED", "-EXECABORT")
	c.exchange("MULTI;MSETNX a 1 b 1;LMOVE a b LEFT LEFT;EXEC", "+OK", "-CROSSSLOT", "-CROSSSLOT", "-EXECABORT")
	c.exchange("KVGATE.CROSSPARTITION ATOMIK;MULTI;SET a 1;SET b 1;EXEC", "-ERR mode", "+OK", "+QUEUED", "-ERR an earlier", "-EXECABORT")
	c.exchange("EXISTS a;EXISTS b", ":0", ":0")
}

func TestSplitTransactionReportsFailedPartition(t *testing.T) {
	f := newFixture(t, Options{CrossPartitionMode: CrossPartitionSplitTransactions})
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if string(operation.PartitionKey) == "b" {
			return closingRefusal
		}
		return nil
	})
	c := f.dial()
	c.exchange("MULTI;INCR a;INCR b;MSET b 1 c 1;EXEC;INCR a",
		"+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*3", ":1", "-UNAVAILABLE", "-PARTIAL", "-UNAVAILABLE")
}

package resp

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestPurgeErasesPartitionInPipelineOrder(t *testing.T) {
	for _, options := range []Options{{}, {OrdersByPartition: true}} {
		c := newFixture(t, options).dial()
		c.exchange("set other 1;rpush {u}list a;kvgate.once id incr {u}a;get {u}a;kvgate.purge {u}b;get {u}a;llen {u}list;incr {u}b;get other",
			"+OK", ":1", ":1", "$", "1", "+OK", "$-1", ":0", ":1", "$", "1")
		c.exchange("kvgate.once id incr {u}a;get {u}a", "-RESULTEXPIRED", "$-1")
		c.exchange("kvgate.once erase kvgate.purge {u};incr {u}b;kvgate.once erase kvgate.purge {u};get {u}b", "+OK", ":1", "+OK", "$", "1")
		c.exchange("kvgate.purge a b;kvgate.once id kvgate.purge;multi;kvgate.purge a;exec", "-ERR", "-ERR", "+OK", "-ERR", "-EXECABORT")
	}
}

func TestUnknownPurgeIsResolvedBeforeLaterWrite(t *testing.T) {
	f := newFixture(t, Options{})
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if operation.GetOptions().GetPurge() {
			return wire.NewUnanswered(operation, "no answer")
		}
		return nil
	})
	c := f.dial()
	c.exchange("kvgate.once erase kvgate.purge a", "-OUTCOMEUNKNOWN")
	f.executor.setIntercept(nil)
	c.exchange("set a 1;kvgate.once erase kvgate.purge a", "+OK", "-FENCED")
}

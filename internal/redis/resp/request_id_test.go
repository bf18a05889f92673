package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestWriteCannotOvertakeFencedWrite(t *testing.T) {
	f := newFixture(t, Options{OrdersByPartition: true})
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result {
		if operation.Type == wire.OpRedisWrite {
			return wire.NewUnanswered(operation, "no answer")
		}
		return nil
	})
	const commands = "get {t}data;kvgate.once first set {t}data 1;kvgate.once second set {t}ready 1"
	c := f.dial()
	c.exchange(commands, "$-1", "-OUTCOMEUNKNOWN", "-UNAVAILABLE")
	f.executor.setIntercept(nil)
	c.exchange(commands, "$-1", "-FENCED", "-UNAVAILABLE")
	c.exchange("get {t}ready", "$-1")
}

func TestUnknownWriteWithIDFromFutureDoesNotBlockConnection(t *testing.T) {
	f := newFixture(t, Options{})
	f.executor.setIntercept(func(operation *wire.Operation) *wire.Result { return wire.NewUnanswered(operation, "no answer") })
	timeMs := time.Now().Add(2 * wire.MaxRequestIDClockSkew).UnixMilli()
	c := f.dial()
	c.exchange(fmt.Sprintf("kvgate.once %08x-%04x-7000-8000-000000000000 incr a", timeMs>>16, timeMs&0xffff), "-OUTCOMEUNKNOWN")
	f.executor.setIntercept(nil)
	c.exchange("incr a", ":1")
}

func TestTransactionOfReadsIsRecordedUnderItsID(t *testing.T) {
	c := newFixture(t, Options{}).dial()
	largest := strings.Repeat("x", wire.MaxValueBytes)
	c.send(encodeCommand("set", "a", largest))
	c.expectLines("+OK")
	for range 2 {
		c.exchange("multi;get a;strlen a;kvgate.once id exec;set a 1", "+OK", "+QUEUED", "+QUEUED", "*2", "$", largest, fmt.Sprint(":", len(largest)), "+OK")
	}
	c.exchange("kvgate.resolve id a", "*6", "$", "outcome", "$", "applied")
}

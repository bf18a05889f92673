package resp

import (
	"strings"
	"testing"
)

func TestRefusedStateFailsTheCommandsThatDependOnIt(t *testing.T) {
	for refused, restoring := range map[string]string{
		"select 1": "select 0", "select x": "select 0", "select": "reset", "select 0 1": "select 0",
		"auth alice secret": "auth default any", "auth a b c": "reset", "hello 3 auth alice secret": "auth default any",
		"hello 4 auth alice secret": "auth default any", "client tracking on bcast": "client tracking off",
		"multi now": "discard", "kvgate.ordering strict": "kvgate.ordering connection", "kvgate.order connection": "reset", "reset all": "reset",
	} {
		t.Run(refused, func(t *testing.T) {
			c := newFixture(t, Options{}).dial()
			c.exchange("set k old;"+refused+";ping", "+OK", "-", "+PONG")
			for _, dependent := range []string{"set k new", "get k", "mget k j", "hscan h 0", "kvgate.once id del k", "kvgate.resolve id k"} {
				if line := c.exchange(dependent, "-")[0]; !strings.Contains(line, "was refused") {
					t.Errorf("%q returned %q, expected it to name the refused command", dependent, line)
				}
			}
			c.exchange(restoring+";get k", "+", "$3", "old")
		})
	}
}

func TestRefusalWithoutDependentCommandsChangesNothing(t *testing.T) {
	c := newFixture(t, Options{}).dial()
	c.exchange("hello 4;auth secret;client maint_notifications on;readonly;sadd l x;client reply on;set k v", "-", "-", "-", "-", "-", "+OK", "+OK")
	c.exchange("kvgate.crosspartition x;strlen k;exists k j;kvgate.crosspartition atomic;exists k j", "-", ":1", "-ERR an earlier KVGATE.CROSS", "+OK", ":1")
}

func TestStateRefusedInATransactionOrBeforeAuthenticationStaysRefused(t *testing.T) {
	f := newFixture(t, Options{CheckPassword: func(password []byte) bool { return string(password) == "secret" }})
	f.dial().exchange("select 1;auth secret;set k v", "-NOAUTH", "+OK", "-ERR an earlier SELECT")
	f.dial().exchange("multi;auth secret;set k v;exec;get k", "-NOAUTH", "+OK", "-ERR an earlier MULTI", "-EXECABORT", "$-1")
	f.dial().exchange("select 0;multi;exec;auth secret;get k", "-NOAUTH", "-NOAUTH", "-NOAUTH", "+OK", "$-1")
	f.dial().exchange("auth secret;auth wrong;set k v", "+OK", "-WRONGPASS", "-NOAUTH")
	f.dial().exchange("auth secret;multi;select 1;exec;multi;set k v;exec", "+OK", "+OK", "-", "-EXECABORT", "+OK", "-ERR an earlier SELECT", "-EXECABORT")
}

func TestRefusedWatchAbortsTheNextTransaction(t *testing.T) {
	c := newFixture(t, Options{}).dial()
	for _, exec := range []string{"exec", "kvgate.once id exec"} {
		c.exchange("watch k j;exec;discard;get k;multi;set k v;"+exec+";get k", "-", "-ERR EXEC", "-ERR DISCARD", "$-1", "+OK", "+QUEUED", "-EXECABORT", "$-1")
	}
	c.exchange("multi;incr k;exec", "+OK", "+QUEUED", "*1", ":1")
	c.exchange("watch k j;unwatch;multi;incr k;exec", "-", "+OK", "+OK", "+QUEUED", "*1", ":2")
}

func TestSuppressingRepliesClosesTheConnection(t *testing.T) {
	f := newFixture(t, Options{})
	for _, mode := range []string{"off", "skip"} {
		c := f.dial()
		c.exchange("client reply "+mode+";set k v", "-ERR CLIENT REPLY")
		c.expectClosed()
	}
	f.dial().exchange("get k", "$-1")
}

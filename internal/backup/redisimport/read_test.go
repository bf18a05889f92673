package redisimport

import (
	"testing"

	"github.com/gomodule/redigo/redis"
)

// A fullServer has one string, and refuses to queue any command, as Redis 7.0 does at its maxmemory. Another client
// changes the string during the first read that is watched.
type fullServer struct {
	redis.Conn
	replies              []any
	isQueuing, isAborted bool
	getCount             int
}

func (s *fullServer) Send(name string, _ ...any) error {
	reply := map[string]any{"TYPE": "string", "STRLEN": int64(3), "WATCH": "OK", "TIME": []any{[]byte("5"), []byte("0")}, "PTTL": int64(7)}[name]
	switch {
	case name == "MULTI":
		reply, s.isQueuing, s.isAborted = "OK", true, false
	case name == "EXEC":
		if s.isQueuing = false; s.isAborted {
			reply = redis.Error("EXECABORT Transaction discarded because of previous errors.")
		} else if s.getCount > 1 {
			reply = []any{}
		}
	case s.isQueuing:
		reply, s.isAborted = redis.Error("OOM command not allowed when used memory > 'maxmemory'."), true
	case name == "GET":
		reply = []byte([]string{"old", "new"}[min(s.getCount, 1)])
		s.getCount++
	}
	s.replies = append(s.replies, reply)
	return nil
}

func (*fullServer) Flush() error { return nil }

func (s *fullServer) Receive() (any, error) {
	reply := s.replies[0]
	s.replies = s.replies[1:]
	return reply, findError([]any{reply})
}

func TestFullSourceIsReadUnderAWatch(t *testing.T) {
	reader := &keyReader{connections: make(chan sourceConnection, 1), budget: newMemoryBudget(serverDescription{})}
	reader.connections <- sourceConnection{&fullServer{}}
	var read []*entry
	err := reader.readKeys(t.Context(), []string{"key"}, func(entries []*entry) error {
		read = append(read, entries...)
		return nil
	})
	if err != nil || len(read) != 1 || read[0].err != nil || string(read[0].content[0]) != "new" || read[0].expiresAtMs != 5007 {
		t.Fatalf("error=%v and entries=%+v, expected the new value with its expiry time", err, read)
	}
}

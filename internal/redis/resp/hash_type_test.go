package resp

import "testing"

// One program checks the type of a hash only once for consecutive reads of its fields.
func TestEachFieldReadSeesTheCurrentType(t *testing.T) {
	connection := newFixture(t, Options{}).dial()
	connection.exchange("SET {t}text x;HGET {t}k f;HGET {t}text f;HGET {t}text f;HGET {t}k f;MSET {t}other x {t}k x;HGET {t}k f",
		"+OK", "$-1", "-WRONGTYPE", "-WRONGTYPE", "$-1", "+OK", "-WRONGTYPE")
	connection.exchange("HSET h f 1;HDEL h f;HEXISTS h f;RPUSH h a;HEXISTS h f;HSET h f 1;LTRIM h 1 0;HEXISTS h f;INCR h;HMGET h f",
		":1", ":1", ":0", ":1", "-WRONGTYPE", "-WRONGTYPE", "+OK", ":0", ":1", "-WRONGTYPE")
}

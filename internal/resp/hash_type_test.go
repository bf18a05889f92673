package resp

import "testing"

// One program checks the type of a hash only once for consecutive reads of its fields.
func TestEachFieldReadSeesTheCurrentType(t *testing.T) {
	newFixture(t, Options{}).dial().exchange("SET {t}text x;HGET {t}k f;HGET {t}text f;HGET {t}text f;HGET {t}k f;MSET {t}other x {t}k x;HGET {t}k f",
		"+OK", "$-1", "-WRONGTYPE", "-WRONGTYPE", "$-1", "+OK", "-WRONGTYPE")
}

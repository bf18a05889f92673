package httpapi

import (
	"testing"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestConditionalGetOfAbsentKey(t *testing.T) {
	f := startFixture(t, Options{}, respondWith(&wire.Result{Code: wire.CodeNotFound}))
	for header, expected := range map[string]int{
		`If-Match: "42"`: 412, "If-Match: *": 412, `If-None-Match: "42" , W/"43"`: 404, "If-None-Match: *": 404, "If-None-Match: 42": 400,
	} {
		if actual := f.sendRequest("GET /v1/kv/n/p/s", "", header); actual.status != expected {
			t.Errorf("%s: status=%d, expected %d", header, actual.status, expected)
		}
	}
}

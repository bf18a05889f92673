package httpapi

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kiwave/kvgate/internal/wire"
)

func TestActionHeaderCarriesTheAdmission(t *testing.T) {
	load := &wire.Load{ActionOrigin: 77, AdmissionLevel: 1.5}
	f := startFixture(t, Options{}, func(*wire.Request) *wire.Response {
		return &wire.Response{Results: []*wire.Result{{Code: wire.CodeNotFound}}, Load: load}
	})
	header := f.sendRequest(testGetLine, "", "Kvgate-Action-Id: a", "Kvgate-Priority: -2").header.Get(headerAction)
	expected := &wire.Request{
		ActionId: f.takeOnlyRequest().ActionId, Priority: -2, ActionInProgress: true, ActionOrigin: 77, ActionPartition: wire.HashKey([]byte("p")), ShedLevel: 1.5,
	}
	later := f.sendRequest("GET /v1/kv/n/other/s", "", "Kvgate-Action: "+header, "Kvgate-Action-Id: b", "Kvgate-Action-In-Progress: false", lightHeader)
	var actual wire.Request
	if actual.CopyAction(f.takeOnlyRequest()); !proto.Equal(&actual, expected) {
		t.Errorf("the later request has the action %v, expected %v", &actual, expected)
	}
	for name, response := range map[string]reply{"a later request": later, "a request without an action": f.sendRequest(testGetLine, "")} {
		if header := response.header.Get(headerAction); header != "" {
			t.Errorf("%s got %s: %s, expected none", name, headerAction, header)
		}
	}
	f.takeRequests()
	f.requireRejection(f.sendRequest(testGetLine, "", "Kvgate-Action: true"), 400, "invalid_argument", `Kvgate-Action="true"`)
}

package httpapi

import (
	_ "embed" // For go:embed.
	"net/http"
)

const descriptionPath = "/v1/openapi.yaml"

//go:embed openapi.yaml
var description []byte

var descriptionResource = resource{get: &endpoint{serve: (*exchange).serveDescription, acceptsRequestID: true}, allow: "GET, HEAD"}

func (e *exchange) serveDescription() *problem {
	e.writeResponse(http.StatusOK, "application/yaml", description)
	return nil
}

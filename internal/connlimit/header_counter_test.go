package connlimit

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestStartHandlerDropsDeclaredTrailerNames(t *testing.T) {
	request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(
		"PUT / HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\nTrailer: a,b,c\r\n\r\n5\r\nvalue\r\n0\r\na: 1\r\n\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	if err := new(HeaderCounter).StartHandler(request); err != nil || request.Trailer != nil {
		t.Errorf("error=%v, trailer=%v, expected neither", err, request.Trailer)
	}
	if body, err := io.ReadAll(request.Body); err != nil || string(body) != "value" {
		t.Errorf("body=%q, error=%v, expected \"value\"", body, err)
	}
}

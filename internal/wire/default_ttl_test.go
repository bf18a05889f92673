package wire

import (
	"strings"
	"testing"
)

func TestDefaultTTLText(t *testing.T) {
	for text, expected := range map[string]string{"720h": "720h", "90m": "1h30m", "10m": "10m", "3610s": "1h0m10s", "1us": "1ms", "20s": "20s"} {
		var namespace Namespace
		if err := namespace.SetDefaultTTL(text); err != nil || namespace.FormatDefaultTTL() != expected {
			t.Errorf("default_ttl=%s became %q with error=%v, expected %s", text, namespace.FormatDefaultTTL(), err, expected)
		}
	}
	for _, text := range []string{"", "0s", "-1h", "30d", "60", "876001h"} {
		if err := new(Namespace).SetDefaultTTL(text); err == nil || !strings.Contains(err.Error(), `default_ttl="`+text+`"`) {
			t.Errorf("default_ttl=%q has error=%v, expected one that names it", text, err)
		}
	}
}

func TestDefaultTTLStartsOnlyForWritesThatAddData(t *testing.T) {
	for operationType, expected := range map[OperationType]bool{OpPut: true, OpAppend: true, OpDelete: false, OpRestore: false} {
		if request := (&Request{DefaultTtlMs: 1, Operations: []*Operation{{Type: operationType}}}); request.SetsTTL() != expected {
			t.Errorf("type=%v: SetsTTL=%t, expected %t", operationType, !expected, expected)
		}
	}
}

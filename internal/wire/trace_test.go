package wire

import (
	"strings"
	"testing"
)

func TestNormalizeTraceParent(t *testing.T) {
	const ids = "-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-"
	const sampled = "00" + ids + "01"
	for text, expected := range map[string]string{
		sampled:                  sampled,
		"00" + ids + "03":        sampled,
		"01" + ids + "01-future": sampled,
		"":                       "",
		"00" + ids + "00":        "",
		"00" + ids + "02":        "",
		"00" + ids + "0x":        "",
		"ff" + ids + "01":        "",
		"01" + ids + "01future":  "",
		sampled + "-future":      "",
		sampled[:54]:             "",
		strings.ToUpper(sampled): "",
		"00-00000000000000000000000000000000-00f067aa0ba902b7-01": "",
		"00-4bf92f3577b34da6a3ce929d0e0e4736-0000000000000000-01": "",
	} {
		if normalized := NormalizeTraceParent(text); normalized != expected {
			t.Errorf("NormalizeTraceParent(%q)=%q, expected %q", text, normalized, expected)
		}
	}
	if count := testing.AllocsPerRun(10, func() { NormalizeTraceParent("00" + ids + "00") }); count != 0 {
		t.Errorf("an unsampled traceparent takes %v allocations, expected 0", count)
	}
}

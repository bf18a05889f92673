package yamlfile

import (
	"strings"
	"testing"
)

func TestSyntaxErrorNamesPastedText(t *testing.T) {
	for content, expected := range map[string]string{
		"a:\n- b:\u00a02\n  c: 3\n":           "line 2 has a no-break space",
		"a:\n  b: 1\n\u00a0\u00a0- c\n":       "line 3 has a no-break space",
		"```yaml\na: 1\n```\n":                "line 1 is a Markdown code fence",
		"{\n  // The tenants.\n  \"a\": 1\n}": "line 2 starts with //",
	} {
		if _, err := Decode([]byte(content), new(map[string]any)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%q: error=%v, expected %q", content, err, expected)
		}
	}
}

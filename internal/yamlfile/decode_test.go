package yamlfile

import (
	"strings"
	"testing"
)

func TestIntegersAreNeverMisread(t *testing.T) {
	for content, expectedError := range map[string]string{
		"a: {weight: 0_10}":                                         "leading zero",
		"a: {<<: {weight: 010}}":                                    "leading zero",
		"a: {<<: {weight: 1.5}}":                                    "not an integer",
		"a: {<<: [{ratio: 1}, {weight: 1.5}]}":                      "not an integer",
		"a: {ratio: &r 1.5, weight: *r}":                            "not an integer",
		"a: &a {weight: 1_000, ratio: 1.5}\nb: {<<: *a, weight: 2}": "",
	} {
		var decoded map[string]struct {
			Weight int
			Ratio  float64
		}
		_, err := Decode([]byte(content), &decoded)
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("content=%q: decoded=%v error=%v, expected error=%q", content, decoded, err, expectedError)
		}
	}
}

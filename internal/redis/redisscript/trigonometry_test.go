package redisscript

import (
	"fmt"
	"testing"
	"time"
)

// Each expected text is the result of glibc 2.36 on x86-64.
func TestTrigonometryEqualsCLibrarys(t *testing.T) {
	for call, expected := range map[string]string{
		"sin(4)":                          "-0.7568024953079282",
		"sin(1e22)":                       "-0.85220084976718879",
		"cos(3)":                          "-0.98999249660044542",
		"cos(-100)":                       "0.86231887228768389",
		"tan(1)":                          "1.5574077246549023",
		"tan(-7.5)":                       "-2.706013866772691",
		"asin(0.3)":                       "0.30469265401539752",
		"acos(1e-9)":                      "1.5707963257948967",
		"acos(-0.9)":                      "2.6905658417935308",
		"atan(710)":                       "1.5693878770220004",
		"atan2(-3,-7)":                    "-2.7367008673047097",
		"sinh(710)":                       "1.1169973830808557e+308",
		"sinh(0.7)":                       "0.75858370183953339",
		"cosh(3.3)":                       "13.574761044029561",
		"tanh(0.4)":                       "0.3799489622552249",
		"tanh(2.5)":                       "0.98661429815143031",
		"sin(1/0) ~= math.sin(1/0) and 1": "1",
	} {
		reply, err := runSource(t, "return string.format('%.17g', math."+call+")", time.Minute, grantMemory)
		if reply != fmt.Sprintf("$%d\r\n%s\r\n", len(expected), expected) {
			t.Errorf("math.%s returned %q and error=%v, expected %s", call, reply, err, expected)
		}
	}
}

package controller

import (
	"testing"
)

func requireEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

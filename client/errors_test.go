package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kiwave/kvgate/client"
)

func TestConstructedErrorMatchesTheSentinelsOfItsCode(t *testing.T) {
	targets := []error{client.ErrConditionFailed, client.ErrRefused, client.ErrOverloaded, client.ErrUnavailable, context.DeadlineExceeded}
	for code, expected := range map[client.Code][]error{
		"condition_failed":  {client.ErrConditionFailed},
		"overloaded":        {client.ErrRefused, client.ErrOverloaded},
		"deadline_exceeded": {context.DeadlineExceeded},
		"unknown_code":      nil,
	} {
		err := fmt.Errorf("wrapped: %w", &client.Error{Code: code})
		for _, target := range targets {
			if matches := errors.Is(err, target); matches != slices.Contains(expected, target) {
				t.Errorf("errors.Is(%q, %q) = %t", err, target, matches)
			}
		}
	}
}

func TestConstructedErrorCanHaveAFailedIndex(t *testing.T) {
	original := &client.Error{Code: "condition_failed"}
	if index, ok := original.WithFailedIndex(2).FailedIndex(); index != 2 || !ok {
		t.Errorf("index=%d, ok=%t, expected 2 and true", index, ok)
	}
	if _, ok := original.FailedIndex(); ok {
		t.Error("WithFailedIndex modified its receiver")
	}
}

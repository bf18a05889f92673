package wire

import "context"

// A ResultReserver reports whether a call may hold sizeBytes more of results. Its calls must not overlap.
type ResultReserver func(sizeBytes int) bool

type resultReserverKey struct{}

// WithResultReserver returns a context for an executor that has no memory pool of its own.
func WithResultReserver(ctx context.Context, reserve ResultReserver) context.Context {
	return context.WithValue(ctx, resultReserverKey{}, reserve)
}

// GetResultReserver returns the reserver of WithResultReserver, or nil.
func GetResultReserver(ctx context.Context) ResultReserver {
	reserve, _ := ctx.Value(resultReserverKey{}).(ResultReserver)
	return reserve
}

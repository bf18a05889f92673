//go:build !race

package engine

// EstimateDiskUsage returns the bytes of the tables' blocks from start to end. It requires Acquire.
func (e *Engine) EstimateDiskUsage(start, end []byte) (uint64, error) {
	return e.db.EstimateDiskUsage(start, end) //nolint:forbidigo // This is the one caller.
}

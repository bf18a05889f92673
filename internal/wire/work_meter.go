package wire

// The costs that a WorkMeter counts. They are rules of EntryVersion4.
const (
	// MaxOperationWorkBytes bounds the work of one operation.
	MaxOperationWorkBytes = 64 << 20
	// StepWorkBytes is the cost of an access to a row or a record, apart from its size.
	StepWorkBytes = 64
	// ReadBytesPerWorkByte discounts the bytes that are loaded but not kept.
	ReadBytesPerWorkByte = 16
)

// A WorkMeter bounds the time and memory of one operation. The result of a write depends on it, so it must be charged
// only for what is equal on all replicas: never for a dead row, a cache miss or the message of a failure.
type WorkMeter struct {
	SpentBytes, LimitBytes int
}

// IsExceeded reports whether the operation must stop, and be undone.
func (m *WorkMeter) IsExceeded() bool {
	return m.SpentBytes > m.LimitBytes
}

// ChargeBytes counts sizeBytes that the operation writes or returns. It reports whether the work is within the limit.
func (m *WorkMeter) ChargeBytes(sizeBytes int) bool {
	m.SpentBytes += sizeBytes
	return !m.IsExceeded()
}

// ChargeWrite is ChargeBytes for a put or a deletion whose key and value have sizeBytes.
func (m *WorkMeter) ChargeWrite(sizeBytes int) bool {
	return m.ChargeBytes(StepWorkBytes + sizeBytes)
}

// ChargeRead is ChargeBytes for a read whose key and value have sizeBytes.
func (m *WorkMeter) ChargeRead(sizeBytes int) bool {
	return m.ChargeBytes(StepWorkBytes + sizeBytes/ReadBytesPerWorkByte)
}

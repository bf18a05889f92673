package wire

// Add adds the counts of other, apart from its latencies.
func (x *TenantUsage) Add(other *TenantUsage) {
	x.CallCount += other.CallCount
	x.RefusedCallCount += other.RefusedCallCount
	x.ReadBytes += other.ReadBytes
	x.WrittenBytes += other.WrittenBytes
}

// Subtract takes away earlier counts of the same meters, apart from their latencies.
func (x *TenantUsage) Subtract(earlier *TenantUsage) {
	x.CallCount -= earlier.CallCount
	x.RefusedCallCount -= earlier.RefusedCallCount
	x.ReadBytes -= earlier.ReadBytes
	x.WrittenBytes -= earlier.WrittenBytes
}

// IsZero reports whether the entry counts nothing.
func (x *TenantUsage) IsZero() bool {
	return x.CallCount == 0 && x.RefusedCallCount == 0 && x.ReadBytes == 0 && x.WrittenBytes == 0 && len(x.LatencyCounts) == 0
}

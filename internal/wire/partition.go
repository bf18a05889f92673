package wire

import "bytes"

// FindDominantPartition returns the hash of a partition key that at least two of three evenly spaced
// operations share, or 0. getOperation returns the operation at an index below count.
func FindDominantPartition(count int, getOperation func(index int) *Operation) uint64 {
	if count == 0 {
		return 0
	}
	first, middle, last := getOperation(count/6).PartitionKey, getOperation(count/2).PartitionKey, getOperation(count*5/6).PartitionKey
	switch {
	case bytes.Equal(first, middle) || bytes.Equal(first, last):
		return HashKey(first)
	case bytes.Equal(middle, last):
		return HashKey(middle)
	default:
		return 0
	}
}

// FindDominantPartition applies the function of that name to the request's operations.
func (x *Request) FindDominantPartition() uint64 {
	return FindDominantPartition(len(x.Operations), func(index int) *Operation { return x.Operations[index] })
}

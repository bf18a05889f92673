package wire

import "bytes"

// maxSharedCopyBytes is the size above which a value gets its own allocation, so that a retained key pins little memory.
const maxSharedCopyBytes = 4 << 10

// DetachOperations replaces each operation with a deep copy. It is CloneVT with a few allocations for all of them.
func DetachOperations(operations []*Operation) {
	sizeBytes := 0
	for _, operation := range operations {
		sizeBytes += len(operation.PartitionKey) + len(operation.SortKey) + len(operation.RequestId)
		if len(operation.Value) <= maxSharedCopyBytes {
			sizeBytes += len(operation.Value)
		}
	}
	copies, memory := make([]Operation, len(operations)), make([]byte, 0, sizeBytes)
	copyBytes := func(data []byte) []byte {
		if data == nil || len(data) > maxSharedCopyBytes {
			return bytes.Clone(data)
		}
		memory = append(memory, data...)
		return memory[len(memory)-len(data) : len(memory) : len(memory)]
	}
	for index, operation := range operations {
		copies[index] = Operation{
			Type: operation.Type, PartitionKey: copyBytes(operation.PartitionKey), SortKey: copyBytes(operation.SortKey),
			Value: copyBytes(operation.Value), RequestId: copyBytes(operation.RequestId), Options: operation.Options.CloneVT(),
			unknownFields: bytes.Clone(operation.unknownFields),
		}
		operations[index] = &copies[index]
	}
}

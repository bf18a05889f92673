package resp

import (
	"github.com/kiwave/kvgate/internal/redis/rediscmd"
	"github.com/kiwave/kvgate/internal/wire"
)

// runPurge handles KVGATE.PURGE key, which erases the key's whole partition.
func (s *clientState) runPurge(arguments [][]byte) {
	s.addPurge(arguments[1], nil)
}

// addPurge adds a pending call, which is ordered with the connection's other commands like any write. requestID may be nil.
func (s *clientState) addPurge(key, requestID []byte) {
	if message := rediscmd.ValidateKey(key); message != "" {
		s.reject(message)
	} else if s.checkStates(keyCommandStates) {
		partitionKey := s.retainBytes(rediscmd.GetPartitionKey(key))
		s.pending = append(s.pending, call{partitionKey: partitionKey, flags: wire.RedisWrites, requestID: requestID, isPurge: true})
	}
}

func setPurge(operation *wire.Operation, requestID []byte) {
	operation.Type = wire.OpDeleteRange
	operation.RequestId = requestID
	operation.Options = &wire.OperationOptions{Purge: true}
}

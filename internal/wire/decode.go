package wire

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// Errors of DecodeRequest and DecodeResponse for well-formed input past a limit.
var (
	ErrTooManyOperations = fmt.Errorf("batch has more than %d operations", MaxBatchOperations)
	ErrFieldTooLarge     = errors.New("a field exceeds its limit")
	ErrNestingTooDeep    = errors.New("operations are nested deeper than an atomic batch")
)

var errMalformed = errors.New("malformed protobuf field")

// The tags that the decoders handle. Every other field goes to the generated decoder, so a new
// field needs no change here unless it makes a message recursive.
const (
	varintType = uint64(protowire.VarintType)
	bytesType  = uint64(protowire.BytesType)

	tagRequestOperations      = 9<<3 | bytesType
	tagRequestConcurrency     = 15<<3 | bytesType
	tagRequestReadQuery       = 50<<3 | bytesType
	tagRequestShardKey        = 220<<3 | bytesType
	tagRequestCachePosition   = 300<<3 | bytesType
	tagRequestCacheChange     = 301<<3 | bytesType
	tagOperationType          = 1<<3 | varintType
	tagOperationPartitionKey  = 2<<3 | bytesType
	tagOperationSortKey       = 3<<3 | bytesType
	tagOperationValue         = 4<<3 | bytesType
	tagOperationRequestID     = 5<<3 | bytesType
	tagOperationOptions       = 6<<3 | bytesType
	tagOptionsOperations      = 9<<3 | bytesType
	tagResponseResults        = 1<<3 | bytesType
	tagResponseFailure        = 2<<3 | bytesType
	tagResponseLoad           = 3<<3 | bytesType
	tagResponseReadEvidence   = 50<<3 | bytesType
	tagResultCode             = 1<<3 | varintType
	tagResultValue            = 2<<3 | bytesType
	tagResultVersion          = 3<<3 | varintType
	tagResultDetail           = 4<<3 | bytesType
	tagResultExpiresAt        = 5<<3 | varintType
	tagResultValueFingerprint = 6<<3 | varintType
	tagDetailItems            = 4<<3 | bytesType
	tagDetailResults          = 6<<3 | bytesType
	tagDetailOutcome          = 7<<3 | bytesType
	tagOutcomeResult          = 3<<3 | bytesType
)

// maxResultDepth allows a lookup's result to hold an atomic batch's result, which holds results.
const maxResultDepth = 2

const (
	// maxReadQueryBytes is over twice the query of a largest batch with one shard for each get. Decoding expands a byte to 8.
	maxReadQueryBytes = 64 * MaxBatchOperations
	// maxUnknownBytes limits the unknown fields of each message from a client. Those of an operation reach the storage
	// nodes, which may be of a later release, and MaxBatchBytes does not count them.
	maxUnknownBytes = 128
)

// DecodeRequest is Arena.DecodeRequest on the heap.
func DecodeRequest(payload []byte) (*Request, error) { return (*Arena)(nil).DecodeRequest(payload) }

// DecodeRequest decodes payload. The request's operations are in the arena, and their keys, values and
// request IDs alias payload; every other field is a copy. Unlike the generated decoder it is safe for
// untrusted input: it returns ErrTooManyOperations, ErrNestingTooDeep or ErrFieldTooLarge before allocating past a limit.
func (a *Arena) DecodeRequest(payload []byte) (*Request, error) {
	return a.decodeRequest(&Request{}, payload, false)
}

// DecodeRequestInto is DecodeRequest into request, which must be empty.
func (a *Arena) DecodeRequestInto(request *Request, payload []byte) error {
	_, err := a.decodeRequest(request, payload, false)
	return err
}

// DecodeClientRequest is DecodeRequest for a gateway. It skips the messages that only gateways set, and limits unknown fields.
func (a *Arena) DecodeClientRequest(payload []byte) (*Request, error) {
	return a.decodeRequest(&Request{}, payload, true)
}

func (a *Arena) decodeRequest(request *Request, payload []byte, isFromClient bool) (*Request, error) {
	unknownLimitBytes, queryBytes := math.MaxInt, 0
	if isFromClient {
		unknownLimitBytes = maxUnknownBytes
	}
	operations, err := allocateRepeated(a, &OperationPool, payload, tagRequestOperations, MaxBatchOperations)
	if err != nil {
		return nil, err
	}
	request.Operations = operations
	spareCalls := MaxBatchOperations - len(operations)
	reader := fieldReader{data: payload}
	for reader.next() {
		switch {
		case reader.tag == tagRequestOperations:
			// The first nested operation takes the count of its atomic batch; see CallCount.
			reader.err = decodeOperation(operations[0], reader.getBytes(), spareCalls+1, unknownLimitBytes)
			spareCalls -= operations[0].CallCount() - 1
			operations = operations[1:]
		case isFromClient && (reader.tag == tagRequestReadQuery || reader.tag == tagRequestConcurrency || reader.tag == tagRequestShardKey):
		case isFromClient && reader.tag == tagRequestCachePosition, reader.tag == tagRequestCacheChange:
		case reader.tag == tagRequestReadQuery:
			queryBytes += len(reader.getBytes())
			if reader.checkSize("read_query", queryBytes, maxReadQueryBytes); reader.err == nil {
				reader.unmarshalField(request)
			}
		default:
			reader.unmarshalField(request)
			reader.checkSize("a request's unknown fields", len(request.unknownFields), unknownLimitBytes)
		}
	}
	if reader.err != nil {
		return nil, reader.err
	}
	return request, nil
}

// decodeOperation fills an empty operation. It accepts up to maxNested nested operations; 0 means that operation is nested.
func decodeOperation(operation *Operation, data []byte, maxNested, unknownLimitBytes int) error {
	// Nearly every operation starts with these three fields, and a get has no other.
	if len(data) >= 2 && uint64(data[0]) == tagOperationType && data[1] < 0x80 {
		operation.Type = OperationType(data[1])
		operation.PartitionKey, data = cutShortField(data[2:], tagOperationPartitionKey)
		operation.SortKey, data = cutShortField(data, tagOperationSortKey)
		if len(data) == 0 {
			return nil
		}
	}
	reader := fieldReader{data: data}
	for reader.next() {
		switch reader.tag {
		case tagOperationType:
			operation.Type = OperationType(reader.varint)
		case tagOperationPartitionKey:
			operation.PartitionKey = reader.getBytes()
		case tagOperationSortKey:
			operation.SortKey = reader.getBytes()
		case tagOperationValue:
			operation.Value = reader.getBytes()
		case tagOperationRequestID:
			operation.RequestId = reader.getBytes()
		case tagOperationOptions:
			reader.err = decodeOptions(allocateIfNil(&operation.Options), reader.getBytes(), maxNested, unknownLimitBytes)
		default:
			reader.unmarshalField(operation)
			reader.checkSize("an operation's unknown fields", len(operation.unknownFields), unknownLimitBytes)
		}
	}
	return reader.err
}

func decodeOptions(options *OperationOptions, data []byte, maxNested, unknownLimitBytes int) error {
	nested, err := allocateRepeated(nil, &OperationPool, data, tagOptionsOperations, maxNested-len(options.Operations))
	if maxNested == 0 && errors.Is(err, ErrTooManyOperations) {
		return ErrNestingTooDeep
	}
	options.Operations = append(options.Operations, nested...)
	reader := fieldReader{data: data, err: err}
	for reader.next() {
		if reader.tag != tagOptionsOperations {
			reader.unmarshalField(options)
			unknownBytes := len(options.unknownFields)
			if options.HashRange != nil {
				unknownBytes += len(options.HashRange.unknownFields)
			}
			if options.PartitionQuery != nil {
				unknownBytes += len(options.PartitionQuery.unknownFields)
			}
			reader.checkSize("the unknown fields of an operation's options", unknownBytes, unknownLimitBytes)
			continue
		}
		reader.err = decodeOperation(nested[0], reader.getBytes(), 0, unknownLimitBytes)
		nested = nested[1:]
	}
	return reader.err
}

// allocateRepeated returns one zero message, from a shared slab, for each field of data with tag.
func allocateRepeated[Message any](arena *Arena, pool *MessagePool[Message], data []byte, tag uint64, maxCount int) ([]*Message, error) {
	count := 0
	reader := fieldReader{data: data}
	for reader.next() {
		if reader.tag == tag {
			if count += 1 + reader.skipShortFields(tag); count > maxCount {
				return nil, ErrTooManyOperations
			}
		}
	}
	if reader.err != nil || count == 0 {
		return nil, reader.err
	}
	return pool.Allocate(arena, count), nil
}

func allocateIfNil[Message any](field **Message) *Message {
	if *field == nil {
		*field = new(Message)
	}
	return *field
}

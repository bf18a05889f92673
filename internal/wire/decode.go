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

// DecodeResponse is Arena.DecodeResponse on the heap.
func DecodeResponse(payload []byte) (*Response, error) { return (*Arena)(nil).DecodeResponse(payload) }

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

// decodeOperation accepts up to maxNested nested operations; 0 means that operation is nested.
func decodeOperation(operation *Operation, data []byte, maxNested, unknownLimitBytes int) error {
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

// DecodeResponse decodes payload. The response's results and items are in the arena, and their values
// and sort keys alias payload; every other field is a copy. It bounds nesting and the length of each list.
func (a *Arena) DecodeResponse(payload []byte) (*Response, error) {
	return responseDecoder{arena: a}.decodeResponse(payload)
}

// DecodeRelayedResponse is DecodeResponse for a server, and leaves the items encoded. ResultDetail.IterateItems reads them.
func (a *Arena) DecodeRelayedResponse(payload []byte) (*Response, error) {
	return responseDecoder{arena: a, keepsItemsEncoded: true}.decodeResponse(payload)
}

type responseDecoder struct {
	arena             *Arena
	keepsItemsEncoded bool
}

func (d responseDecoder) decodeResponse(payload []byte) (*Response, error) {
	results, err := allocateRepeated(d.arena, &ResultPool, payload, tagResponseResults, MaxBatchOperations)
	response := &Response{Results: results}
	reader := fieldReader{data: payload, err: err}
	for reader.next() {
		switch reader.tag {
		case tagResponseResults:
			reader.err = d.decodeResult(results[0], reader.getBytes(), 0)
			results = results[1:]
		case tagResponseFailure:
			reader.err = d.decodeResult(allocateIfNil(&response.Failure), reader.getBytes(), 0)
		default:
			reader.unmarshalField(response)
		}
	}
	if reader.err != nil {
		return nil, reader.err
	}
	return response, nil
}

func (d responseDecoder) decodeResult(result *Result, data []byte, depth int) error {
	if depth > maxResultDepth {
		return ErrNestingTooDeep
	}
	reader := fieldReader{data: data}
	for reader.next() {
		switch reader.tag {
		case tagResultCode:
			result.Code = Code(reader.varint)
		case tagResultValue:
			result.Value = reader.getBytes()
		case tagResultVersion:
			result.Version = reader.varint
		case tagResultExpiresAt:
			result.ExpiresAtMs = reader.varint
		case tagResultValueFingerprint:
			result.ValueFingerprint = reader.varint
		case tagResultDetail:
			reader.err = d.decodeDetail(allocateIfNil(&result.Detail), reader.getBytes(), depth)
		default:
			reader.unmarshalField(result)
		}
	}
	return reader.err
}

func (d responseDecoder) decodeDetail(detail *ResultDetail, data []byte, depth int) error {
	var items []*Item
	if !d.keepsItemsEncoded {
		var err error
		if items, err = allocateRepeated(d.arena, &ItemPool, data, tagDetailItems, MaxScanLimit); err != nil {
			return err
		}
	}
	results, err := allocateRepeated(d.arena, &ResultPool, data, tagDetailResults, MaxBatchOperations)
	if len(detail.Items) == 0 {
		detail.Items = items
	} else {
		detail.Items = append(detail.Items, items...)
	}
	detail.Results = append(detail.Results, results...)
	reader := fieldReader{data: data, err: err}
	for reader.next() {
		switch reader.tag {
		case tagDetailItems:
			if d.keepsItemsEncoded {
				reader.keepEncodedItem(detail)
				continue
			}
			reader.err = items[0].UnmarshalVTUnsafe(reader.getBytes())
			items = items[1:]
		case tagDetailResults:
			reader.err = d.decodeResult(results[0], reader.getBytes(), depth+1)
			results = results[1:]
		case tagDetailOutcome:
			reader.err = d.decodeOutcome(allocateIfNil(&detail.Outcome), reader.getBytes(), depth)
		default:
			reader.unmarshalField(detail)
		}
	}
	return reader.err
}

func (d responseDecoder) decodeOutcome(outcome *RequestOutcome, data []byte, depth int) error {
	reader := fieldReader{data: data}
	for reader.next() {
		if reader.tag == tagOutcomeResult {
			reader.err = d.decodeResult(allocateIfNil(&outcome.Result), reader.getBytes(), depth+1)
		} else {
			reader.unmarshalField(outcome)
		}
	}
	return reader.err
}

// allocateRepeated returns one zero message, from a shared slab, for each field of data with tag.
func allocateRepeated[Message any](arena *Arena, pool *MessagePool[Message], data []byte, tag uint64, maxCount int) ([]*Message, error) {
	count := 0
	reader := fieldReader{data: data}
	for reader.next() {
		if reader.tag == tag {
			if count++; count > maxCount {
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

// fieldReader iterates over the fields of one encoded message, until err is set.
type fieldReader struct {
	data         []byte
	start, end   int // the current field, tag included
	contentStart int
	tag          uint64
	varint       uint64
	err          error
}

func (r *fieldReader) next() bool {
	start, rest := r.end, r.data[r.end:]
	if r.err != nil || len(rest) == 0 {
		return false
	}
	// Most fields have a tag of one byte, and a value or length of one or two.
	if r.start = start; len(rest) >= 2 && rest[0] < 0x80 {
		tag, value, offset := uint64(rest[0]), int(rest[1]), 2
		if value >= 0x80 {
			if len(rest) == 2 || rest[2] >= 0x80 {
				return r.readAnyField()
			}
			value, offset = value&0x7f|int(rest[2])<<7, 3
		}
		if r.tag = tag; tag&7 == varintType {
			r.varint, r.end = uint64(value), start+offset
			return true
		}
		if tag&7 == bytesType && offset+value <= len(rest) {
			r.contentStart, r.end = start+offset, start+offset+value
			return true
		}
	}
	return r.readAnyField()
}

// getBytes returns the content of a length-delimited field.
func (r *fieldReader) getBytes() []byte { return r.data[r.contentStart:r.end:r.end] }

func (r *fieldReader) readAnyField() bool {
	r.tag = r.readVarint()
	size := uint64(0)
	switch protowire.Type(r.tag & 7) {
	case protowire.VarintType:
		r.varint = r.readVarint()
	case protowire.BytesType:
		size = r.readVarint()
	case protowire.Fixed32Type:
		size = 4
	case protowire.Fixed64Type:
		size = 8
	default:
		r.err = errMalformed
	}
	// The generated decoder truncates a field number to 32 bits, which would let an oversized tag
	// reach a recursive field through delegate.
	if r.err != nil || size > uint64(len(r.data)-r.end) || r.tag>>3 > uint64(protowire.MaxValidNumber) {
		r.err = errMalformed
		return false
	}
	r.contentStart, r.end = r.end, r.end+int(size)
	return true
}

func (r *fieldReader) readVarint() uint64 {
	if r.end < len(r.data) && r.data[r.end] < 0x80 {
		r.end++
		return uint64(r.data[r.end-1])
	}
	value, size := protowire.ConsumeVarint(r.data[r.end:])
	if size < 0 {
		r.err = errMalformed
		return 0
	}
	r.end += size
	return value
}

// checkSize ends the iteration with ErrFieldTooLarge if sizeBytes exceeds limitBytes.
func (r *fieldReader) checkSize(name string, sizeBytes, limitBytes int) {
	if sizeBytes > limitBytes {
		r.err = fmt.Errorf("%w: %d bytes of %s, the limit is %d", ErrFieldTooLarge, sizeBytes, name, limitBytes)
	}
}

// unmarshalField merges the current field into message with the generated decoder. That copies it, so a
// string such as a tenant's name may outlive the payload.
func (r *fieldReader) unmarshalField(message interface{ UnmarshalVT([]byte) error }) {
	r.err = message.UnmarshalVT(r.data[r.start:r.end])
}

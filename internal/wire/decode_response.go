package wire

import "google.golang.org/protobuf/encoding/protowire"

// DecodeResponse is Arena.DecodeResponse on the heap.
func DecodeResponse(payload []byte) (*Response, error) { return (*Arena)(nil).DecodeResponse(payload) }

// DecodeResponse decodes payload. The response's results and items are in the arena, and their values
// and sort keys alias payload; every other field is a copy. It bounds nesting and the length of each list.
func (a *Arena) DecodeResponse(payload []byte) (*Response, error) {
	return responseDecoder{arena: a}.decodeResponse(&ResponseBuffer{}, payload)
}

// DecodeRelayedResponse is DecodeResponse for a server, and leaves the items encoded. ResultDetail.IterateItems reads them.
func (a *Arena) DecodeRelayedResponse(payload []byte) (*Response, error) {
	return a.DecodeRelayedResponseInto(&ResponseBuffer{}, payload)
}

// DecodeRelayedResponseInto is DecodeRelayedResponse into buffer, which must be empty.
func (a *Arena) DecodeRelayedResponseInto(buffer *ResponseBuffer, payload []byte) (*Response, error) {
	return responseDecoder{arena: a, keepsItemsEncoded: true}.decodeResponse(buffer, payload)
}

// A ResponseBuffer is the memory of a decoded Response and of its Load, but of nothing that these refer to.
type ResponseBuffer struct {
	response Response
	load     Load
}

type responseDecoder struct {
	arena             *Arena
	keepsItemsEncoded bool
}

func (d responseDecoder) decodeResponse(buffer *ResponseBuffer, payload []byte) (*Response, error) {
	results, err := allocateRepeated(d.arena, &ResultPool, payload, tagResponseResults, MaxBatchOperations)
	response := &buffer.response
	response.Results = results
	var evidence []*ReadEvidence
	reader := fieldReader{data: payload, err: err}
	for reader.next() {
		switch reader.tag {
		case tagResponseResults:
			reader.err = d.decodeResult(results[0], reader.getBytes(), 0)
			results = results[1:]
		case tagResponseFailure:
			reader.err = d.decodeResult(allocateIfNil(&response.Failure), reader.getBytes(), 0)
		case tagResponseLoad:
			response.Load = &buffer.load
			reader.err = response.Load.UnmarshalVT(reader.getBytes())
		case tagResponseReadEvidence:
			if response.ReadEvidence == nil {
				// Evidence can outlast the arena.
				if evidence, err = allocateRepeated(nil, &EvidencePool, payload[reader.start:], reader.tag, MaxBatchOperations); err != nil {
					return nil, err
				}
				response.ReadEvidence = evidence
			}
			reader.err = evidence[0].UnmarshalVT(reader.getBytes())
			evidence = evidence[1:]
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
	// Most results have only a value and a version.
	if value, rest := cutShortField(data, tagResultValue); value != nil && len(rest) > 0 && uint64(rest[0]) == tagResultVersion {
		if version, size := protowire.ConsumeVarint(rest[1:]); size == len(rest)-1 {
			result.Value, result.Version = value, version
			return nil
		}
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

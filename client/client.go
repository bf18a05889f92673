package client

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/wire"
)

// Client executes operations in one namespace. It is safe for concurrent use.
//
// A call's deadline is that of its context, at most 60 s away. Without one it is 5 s.
type Client struct {
	core      *core
	namespace string
}

// Dial returns a client of the cluster of most of config.Seeds. After the first answer it waits up to 1 s for
// the others. It tries until ctx ends, or for 5 s if ctx has no deadline.
// ctx does not affect the returned client, which the caller must Close.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config = config.withDefaults()
	started, err := startCore(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Client{core: started, namespace: config.Namespace}, nil
}

// WithNamespace returns a client for namespace that shares the connections, the retry budget and
// the statistics of c. Closing either closes both.
func (c *Client) WithNamespace(namespace string) *Client {
	return &Client{core: c.core, namespace: namespace}
}

// Close ends the calls in progress and closes every connection. It is idempotent.
func (c *Client) Close() error {
	c.core.close()
	return nil
}

// Get returns the item at key, or an error that matches ErrNotFound.
func (c *Client) Get(ctx context.Context, key Key) (Item, error) {
	call := acquireCall()
	defer call.release()
	setKey(&call.operation, wire.OpGet, key)
	result, err := c.executeCall(ctx, call, nil)
	if err != nil {
		return Item{}, err
	}
	return Item{SortKey: key.Sort, Value: slices.Clip(result.Value), Version: result.Version, ExpiresAt: convertExpiry(result.ExpiresAtMs)}, nil
}

// Put stores value at key and returns the key's new version.
func (c *Client) Put(ctx context.Context, key Key, value []byte, options ...WriteOption) (version uint64, err error) {
	call := acquireCall()
	defer call.release()
	result, err := c.executeCall(ctx, call, setPut(&call.operation, key, value, options))
	return result.GetVersion(), err
}

// Delete removes key. It succeeds if the key is absent, unless a condition says otherwise.
func (c *Client) Delete(ctx context.Context, key Key, options ...WriteOption) error {
	call := acquireCall()
	defer call.release()
	_, err := c.executeCall(ctx, call, setWrite(&call.operation, wire.OpDelete, key, options))
	return err
}

// Increment adds delta to the ASCII decimal integer at key, and returns the new value and version.
// An absent key counts as 0.
func (c *Client) Increment(ctx context.Context, key Key, delta int64, options ...WriteOption) (value int64, version uint64, err error) {
	call := acquireCall()
	defer call.release()
	result, err := c.executeCall(ctx, call, setIncrement(&call.operation, key, delta, options))
	value, err = Result{Value: result.GetValue(), Err: err}.ParseInt()
	return value, result.GetVersion(), err
}

// SetTTL makes key expire after ttl and keeps its value. It returns the key's new version, or an error
// that matches ErrNotFound.
func (c *Client) SetTTL(ctx context.Context, key Key, ttl time.Duration, options ...WriteOption) (version uint64, err error) {
	call := acquireCall()
	defer call.release()
	result, err := c.executeCall(ctx, call, setTTLChange(&call.operation, key, ttl, options))
	return result.GetVersion(), err
}

// DeleteRange atomically removes the keys of partition whose sort key starts with prefix. An empty
// prefix is an error; see DeletePartition.
func (c *Client) DeleteRange(ctx context.Context, partition, prefix string, options ...WriteOption) error {
	call := acquireCall()
	defer call.release()
	_, err := c.executeCall(ctx, call, setDeleteRange(&call.operation, partition, prefix, options))
	return err
}

// DeletePartition atomically removes every key of partition. To erase personal data, pass WithPurge.
func (c *Client) DeletePartition(ctx context.Context, partition string, options ...WriteOption) error {
	call := acquireCall()
	defer call.release()
	_, err := c.executeCall(ctx, call, setWrite(&call.operation, wire.OpDeleteRange, Key{Partition: partition}, options))
	return err
}

// ScanPage returns one page of partition, in order of sort key.
func (c *Client) ScanPage(ctx context.Context, partition string, options ScanOptions) (Page, error) {
	call := acquireCall()
	defer call.release()
	result, err := c.executeCall(ctx, call, setScan(&call.operation, partition, options))
	if err != nil {
		return Page{}, err
	}
	var converted Result
	converted.set(result, &call.operation, nil)
	return Page{Items: converted.Items, NextCursor: converted.NextCursor}, nil
}

// Scan iterates over partition, reading pages of options.Limit items as needed. Each page is a
// consistent snapshot; the whole scan is not. An error is the last element.
func (c *Client) Scan(ctx context.Context, partition string, options ScanOptions) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for pageOptions := options; ; {
			page, err := c.ScanPage(ctx, partition, pageOptions)
			if err != nil {
				yield(Item{}, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if page.NextCursor == "" {
				return
			}
			pageOptions.Cursor = page.NextCursor
		}
	}
}

// Lookup returns what has become of the write with requestID so far. partition may be empty, which
// asks every shard unless the ID came from this package.
func (c *Client) Lookup(ctx context.Context, requestID, partition string) (Outcome, error) {
	return c.fetchOutcome(ctx, wire.OpLookup, requestID, partition)
}

// Resolve returns the final outcome of the write with requestID. If the write has not applied,
// Resolve ensures that it never will.
func (c *Client) Resolve(ctx context.Context, requestID, partition string) (Outcome, error) {
	return c.fetchOutcome(ctx, wire.OpResolve, requestID, partition)
}

func (c *Client) fetchOutcome(ctx context.Context, operationType wire.OperationType, requestID, partition string) (Outcome, error) {
	call := acquireCall()
	defer call.release()
	setKey(&call.operation, operationType, Key{Partition: partition})
	call.operation.RequestId = viewBytes(requestID)
	result, err := c.executeCall(ctx, call, nil)
	if err != nil {
		return Outcome{}, err
	}
	recorded := result.GetDetail().GetOutcome()
	outcome := Outcome{Applied: recorded.GetApplied(), Final: recorded.GetFinal()}
	if original := recorded.GetResult(); original != nil {
		outcome.Result = &Result{}
		outcome.Result.set(original, &call.operation, nil)
		for _, element := range original.GetDetail().GetResults() {
			var converted Result
			converted.set(element, &call.operation, nil)
			outcome.AtomicResults = append(outcome.AtomicResults, converted)
		}
	}
	return outcome, nil
}

// executeCall returns the successful result of call, or an error. A non-nil argumentFailure is
// returned without sending anything.
func (c *Client) executeCall(ctx context.Context, call *singleCall, argumentFailure *wire.Result) (*wire.Result, error) {
	if argumentFailure != nil {
		return nil, newError(argumentFailure, nil, nil)
	}
	c.core.executeSingle(ctx, c.namespace, call)
	state := &call.state
	if state.result.Code != wire.CodeOK {
		return nil, newError(state.result, state.operation.RequestId, state.cause)
	}
	return state.result, nil
}

func (c *Client) newRequest(operations []*wire.Operation) *wire.Request {
	return &wire.Request{Namespace: c.namespace, Tenant: c.core.config.Tenant, Operations: operations}
}

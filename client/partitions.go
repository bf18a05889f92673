package client

import (
	"context"
	"iter"

	"github.com/kiwave/kvgate/internal/wire"
)

// PartitionOptions selects the partitions of a listing.
type PartitionOptions struct {
	// Prefix restricts the listing to partition keys that start with it. It does not reduce the rows that the cluster passes.
	Prefix string
	// Limit is the most partitions in one page. The default is 1,000.
	Limit int
	// Cursor is the NextCursor of the previous page of the same listing.
	Cursor string
	// Worker selects one of WorkerCount disjoint shares of the partitions, which can be listed concurrently. It may count
	// from 0 or from 1. A WorkerCount of 0 lists all partitions.
	Worker, WorkerCount int
}

// PartitionPage is one page of partition keys. It can be short or empty although more follow.
type PartitionPage struct {
	Partitions []string
	// NextCursor is empty on the last page.
	NextCursor string
}

// ListPartitionsPage returns one page of the namespace's partitions that have a live key, in no useful order.
func (c *Client) ListPartitionsPage(ctx context.Context, options PartitionOptions) (PartitionPage, error) {
	if failure := wire.CheckWorker(options.Worker, options.WorkerCount); failure != nil {
		return PartitionPage{}, newError(failure, nil, nil)
	}
	query := &wire.PartitionQuery{
		Prefix: viewBytes(options.Prefix), WorkerNumber: uint32(options.Worker), WorkerCount: uint32(options.WorkerCount),
	}
	pager, failure := wire.NewPartitionPager(c.namespace, query, options.Limit, options.Cursor)
	if failure != nil {
		return PartitionPage{}, newError(failure, nil, nil)
	}
	// A call of its own for each round, since a late answer can still use the previous one.
	for call := acquireCall(); pager.SetNextOperation(&call.operation); call = acquireCall() {
		result, err := c.executeCall(ctx, call, nil)
		if err == nil {
			if refusal := pager.AddResult(result); refusal != nil {
				err = newError(refusal, nil, nil)
			}
		}
		if call.release(); err != nil && pager.HasAdvanced() {
			break
		} else if err != nil {
			return PartitionPage{}, err
		}
	}
	return PartitionPage{Partitions: pager.Keys, NextCursor: pager.GetNextCursor()}, nil
}

// ListPartitions iterates over the namespace's partitions, reading pages as needed. It yields each partition at most once, and
// every one that has a live key throughout. Its time grows with the partitions of all namespaces. An error is the last element.
func (c *Client) ListPartitions(ctx context.Context, options PartitionOptions) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for pageOptions := options; ; {
			page, err := c.ListPartitionsPage(ctx, pageOptions)
			if err != nil {
				yield("", err)
				return
			}
			for _, partition := range page.Partitions {
				if !yield(partition, nil) {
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

package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/quota"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// changeReadPriority makes overload shed the feed's reads before any request of the default priority.
	changeReadPriority = -1
	// changeReadBytes covers the goroutine of a read, and cursorExpansionFactor its decoded cursor.
	changeReadBytes, cursorExpansionFactor = 8 << 10, 16
)

// A changeRead is one wire.ReadChangesRequest in progress. Its steps follow each other, and it has a goroutine only during a step.
type changeRead struct {
	gateway *Gateway
	request *wire.ReadChangesRequest
	tenant  *quota.Tenant
	// validity cancels the read. ctx also ends when its wait must, because the caller or the gateway is leaving.
	validity, ctx context.Context
	reply         func(*wire.ReadChangesResponse)
	// resultCharge covers the page.
	resultCharge quota.Charge
	// requestCharge covers the read while it is not among the gateway's waiters, which have a limit of their own.
	requestCharge quota.Charge
	chargedBytes  int
	isWaiter      bool
	waitEnd       time.Time
	hasWaited     bool
	// waitRefusal answers an empty page if there has been no room to wait.
	waitRefusal    *wire.Result
	emptyPageCount int
	cursor         *wire.ChangeCursor
}

func (g *Gateway) handleReadChanges(call *transport.Call) {
	fail := func(failure *wire.Result) { call.Reply(g.newChangeFailure(failure)) }
	if call.IsDiscarded {
		fail(g.refuseForMemory("", "requests", 1))
		return
	}
	request, err := wire.DecodeReadChangesRequest(call.Payload)
	if err != nil {
		call.CloseConnection()
		return
	}
	if failure := cmp.Or(call.Grant.AuthorizeRequest(request.Header), checkAddressee(request.Header)); failure != nil {
		fail(failure)
		return
	}
	read := g.newChangeRead(call.Grant.GetContext(), request)
	read.resultCharge.Peer = call.AssignTenant(&read.tenant.Responses)
	read.start(call.GetDrainContext(), call.Grant != nil, func(response *wire.ReadChangesResponse) {
		call.SetReservedBytes(read.resultCharge.Size())
		call.Reply(response)
	})
}

// StartChangeRead implements httpapi.ChangeReader. The caller accounts for the memory of the response.
func (g *Gateway) StartChangeRead(
	ctx, interruption context.Context, request *wire.ReadChangesRequest, reply func(*wire.ReadChangesResponse),
) {
	g.newChangeRead(ctx, request).start(interruption, false, reply)
}

func (g *Gateway) newChangeFailure(failure *wire.Result) *wire.ReadChangesResponse {
	load := &wire.Load{}
	g.view.Load().describeCluster(load)
	return &wire.ReadChangesResponse{Failure: failure, Load: load}
}

func (g *Gateway) newChangeRead(validity context.Context, request *wire.ReadChangesRequest) *changeRead {
	tenant := g.limiter.GetTenant(request.Header.Tenant)
	return &changeRead{
		gateway: g, request: request, tenant: tenant, validity: validity,
		resultCharge:  quota.Charge{Pool: g.limiter.Responses, Tenant: &tenant.Responses},
		requestCharge: quota.Charge{Pool: g.limiter.Requests, Tenant: &tenant.Requests},
		chargedBytes:  changeReadBytes + cursorExpansionFactor*min(len(request.Cursor), wire.MaxChangeCursorBytes),
	}
}

// start calls reply once: with the first page that has a change or is behind, or else with the last one within the wait.
func (r *changeRead) start(interruption context.Context, checksPolicy bool, reply func(*wire.ReadChangesResponse)) {
	g := r.gateway
	if !r.requestCharge.TryAdd(r.chargedBytes) {
		reply(g.newChangeFailure(g.refuseForMemory(r.request.Header.Tenant, "requests", 1)))
		return
	}
	ctx, cancel := context.WithCancel(interruption)
	stopValidity, stopGateway := context.AfterFunc(r.validity, cancel), context.AfterFunc(g.ctx, cancel)
	r.ctx = ctx
	r.waitEnd = time.Now().Add(spreadWait(r.request.GetWait()))
	r.reply = func(response *wire.ReadChangesResponse) {
		stopValidity()
		stopGateway()
		cancel()
		reply(response)
		r.resultCharge.Release()
		r.requestCharge.Release()
	}
	r.runStep(func() {
		if checksPolicy && g.CheckPolicy() != nil {
			r.fail(newOutdatedPolicyRefusal())
		} else if failure := r.resolveCursor(r.validity); failure != nil {
			r.fail(failure)
		} else if r.request.WaitMs == 0 || r.request.Cursor == "" || r.cursor.IsBehind {
			r.queuePage()
		} else {
			r.waitForChange()
		}
	})
}

func (r *changeRead) fail(failure *wire.Result) { r.reply(r.gateway.newChangeFailure(failure)) }

// runStep runs step on a goroutine, or ends the read if the gateway has shut down.
func (r *changeRead) runStep(step func()) {
	if !r.gateway.startGoroutine(step) {
		r.fail(wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, "the gateway shut down"))
	}
}

// servePage reads a page, and replies with it or waits again.
func (r *changeRead) servePage() {
	response := r.readPage(r.validity)
	switch {
	case response.Failure != nil || len(response.Changes) > 0 || !response.IsCaughtUp:
	case r.waitRefusal != nil:
		// The caller would otherwise poll without a pause.
		response = r.gateway.newChangeFailure(r.waitRefusal)
	case r.hasWaited && r.ctx.Err() == nil && time.Now().Before(r.waitEnd):
		r.resultCharge.Release()
		r.emptyPageCount++
		r.waitForChange()
		return
	}
	if response.Failure == nil {
		response.NextCursor = r.cursor.Encode()
	}
	r.reply(response)
}

// resolveCursor sets r.cursor. Without a cursor in the request, its positions have version 0.
func (r *changeRead) resolveCursor(ctx context.Context) *wire.Result {
	request, header := r.request, r.request.Header
	if failure := cmp.Or(wire.ValidateRequest(header), request.Validate()); failure != nil {
		return failure
	}
	var err error
	if request.Cursor != "" {
		if r.cursor, err = wire.ParseChangeCursor(request.Cursor); err != nil {
			return wire.NewFailure(wire.CodeInvalidArgument, "%v", err)
		}
	}
	members := r.gateway.view.Load().membership
	namespace := members.settings.namespaces[header.Namespace]
	if namespace == nil || header.ClusterId != 0 && header.ClusterId != members.clusterID {
		// Admission has the refusals of a gateway that is not ready, and confirms that a namespace does not exist.
		return cmp.Or(r.execute(ctx, nil).Failure,
			wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, "the gateway has only just learned of the namespace"))
	}
	switch cursor := r.cursor; {
	case cursor == nil:
		r.cursor = &wire.ChangeCursor{
			ClusterID: members.clusterID, NamespaceID: namespace.Id, Namespace: namespace.Name,
			Positions: []*wire.ChangePosition{{First: wire.MetadataHash + 1, Last: math.MaxUint64}},
		}
	case cursor.Namespace != header.Namespace:
		return wire.NewFailure(wire.CodeInvalidArgument, "the cursor belongs to namespace=%q, not %q", cursor.Namespace, header.Namespace)
	case cursor.ClusterID != members.clusterID:
		return wire.NewFailure(wire.CodeCursorInvalid,
			"the cursor belongs to cluster_id=%016x, not %016x; start again from an export or a scan",
			cursor.ClusterID, members.clusterID)
	case cursor.NamespaceID != namespace.Id && !members.settings.config.DroppedNamespaces.Contains(cursor.NamespaceID) &&
		(!r.gateway.ConfirmConfig() || r.gateway.view.Load().settings.revision != members.settings.revision):
		return wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter,
			"the cursor's namespace is later than the gateway's configuration")
	case cursor.NamespaceID != namespace.Id:
		return wire.NewFailure(wire.CodeCursorInvalid,
			"the cursor belongs to an earlier namespace=%q, which was dropped or replaced by a restore; "+
				"start again from an export or a scan",
			cursor.Namespace)
	}
	return r.selectPartition(namespace.ShardKey)
}

// selectPartition narrows the cursor to the request's partition, if it has one.
func (r *changeRead) selectPartition(shardKey *wire.ShardKey) *wire.Result {
	cursor, key := r.cursor, r.request.PartitionKey
	if len(key) == 0 {
		key = cursor.PartitionKey
	}
	if len(key) == 0 {
		return nil
	}
	hash := shardKey.HashPartition(key)
	cursor.Positions = wire.ClipPositions(cursor.Positions, hash, hash)
	if len(cursor.Positions) == 0 || len(cursor.PartitionKey) > 0 && !bytes.Equal(cursor.PartitionKey, key) {
		return wire.NewFailure(wire.CodeInvalidArgument, "the cursor does not cover partition_key=%.100q", key)
	}
	cursor.PartitionKey = key
	return nil
}

// buildQueries returns one query for each shard of the cursor, starting at a random one: a full response skips the last ones.
func (r *changeRead) buildQueries() []*wire.ChangeQuery {
	var queries []*wire.ChangeQuery
	table, positions := r.gateway.view.Load().table, r.cursor.Positions
	for first, index := positions[0].First, 0; ; {
		last := table.FindRoute(first).Last
		queries = append(queries, &wire.ChangeQuery{
			Positions: wire.ClipPositions(positions[index:], first, last), IsPartition: len(r.cursor.PartitionKey) > 0,
		})
		for index < len(positions) && positions[index].Last <= last {
			index++
		}
		if index == len(positions) {
			break
		}
		first = max(last+1, positions[index].First)
	}
	start := rand.IntN(len(queries))
	return slices.Concat(queries[start:], queries[:start])
}

// newOperation gives each query of a whole namespace a partition key of its own, so that no read counts as overlapping another.
func (r *changeRead) newOperation(query *wire.ChangeQuery) *wire.Operation {
	first := query.Positions[0].First
	operation := &wire.Operation{
		Type: wire.OpReadChanges, PartitionKey: r.cursor.PartitionKey,
		Options: &wire.OperationOptions{HashRange: &wire.HashRange{First: first, Last: first}},
	}
	if !query.IsPartition {
		operation.PartitionKey = binary.BigEndian.AppendUint64(nil, first)
	}
	operation.Value, _ = query.MarshalVT() // It cannot fail.
	return operation
}

// execute passes operations through admission and routing, like those of any request.
func (r *changeRead) execute(ctx context.Context, operations []*wire.Operation) *wire.Response {
	header, now := r.request.Header, time.Now()
	request := &wire.Request{
		Namespace: header.Namespace, Tenant: header.Tenant, CredentialId: header.CredentialId, ClusterId: header.ClusterId,
		MinGeneration: header.MinGeneration, TimeoutUs: header.TimeoutUs, TraceParent: header.TraceParent,
		Priority: changeReadPriority, MaxResponseBytes: wire.ChangePageBytes, Operations: operations,
	}
	held := resources{tenant: r.tenant, resultCharge: &r.resultCharge}
	if r.cursor != nil {
		held.changeNamespaceID = r.cursor.NamespaceID
	}
	return r.gateway.executeWithResources(ctx, request, now, now.Add(request.Timeout()), request.SizeVT(), held)
}

// readPage reads every shard of the cursor once, and advances the cursor unless it fails. A shard that is unavailable keeps its
// position, so it delays no other.
func (r *changeRead) readPage(ctx context.Context) *wire.ReadChangesResponse {
	queries := r.buildQueries()
	var positions []*wire.ChangePosition
	var parts [][]byte
	var refusal *wire.Result
	response := r.gateway.newChangeFailure(nil)
	response.IsCaughtUp, response.ResolvedTimeMs = true, math.MaxUint64
	hasBacklog, sizeBytes := false, 0
	for group := range slices.Chunk(queries, wire.MaxBatchOperations) {
		operations := make([]*wire.Operation, len(group))
		for index, query := range group {
			operations[index] = r.newOperation(query)
		}
		answer := r.execute(ctx, operations)
		for index, query := range group {
			page := &wire.ShardChanges{Positions: query.Positions}
			switch result := answer.ResultAt(index); {
			case result.Code == wire.CodeOK:
				page.Positions = nil
				if err := page.UnmarshalVTUnsafe(result.Value); err != nil {
					return r.gateway.newChangeFailure(wire.NewFailure(wire.CodeUnavailable, "decode a shard's changes: %v", err))
				}
				hasBacklog = hasBacklog || !page.IsComplete
			case result.Code == wire.CodeResponseFull:
				hasBacklog = true
			case result.Code.IsRetryable():
				refusal = result
			default:
				return r.gateway.newChangeFailure(result)
			}
			positions = append(positions, page.Positions...)
			parts = append(parts, page.Changes)
			sizeBytes += len(page.Changes)
			response.IsCaughtUp = response.IsCaughtUp && page.IsComplete
			response.ResolvedTimeMs = min(response.ResolvedTimeMs, page.TimeMs)
		}
	}
	sorted, err := wire.SortPositions(positions)
	switch {
	case refusal != nil && (sizeBytes == 0 && !hasBacklog || r.request.Cursor == ""):
		return r.gateway.newChangeFailure(refusal)
	case err != nil || slices.ContainsFunc(sorted, func(position *wire.ChangePosition) bool { return position.Version == 0 }):
		return r.gateway.newChangeFailure(wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, "a shard has just been split"))
	case !response.IsCaughtUp:
		response.ResolvedTimeMs = 0
	}
	r.cursor.Positions, r.cursor.IsBehind = sorted, hasBacklog
	if response.Changes = parts[0]; len(parts) > 1 {
		r.resultCharge.Add(sizeBytes)
		response.Changes = slices.Concat(parts...)
	}
	return response
}

// prepareChangeReadLocked routes an operation of a changeRead. A cursor has a meaning only under the ID of its namespace.
func (e *execution) prepareChangeReadLocked(index int) {
	e.tasks[index].hash = e.tasks[index].operation.RoutingHash(nil)
	if e.namespace.Id != e.resources.changeNamespaceID {
		e.setResultLocked(index, wire.NewRefusal(wire.CodeUnavailable, unavailableRetryAfter, "the namespace has just been replaced"))
	}
}

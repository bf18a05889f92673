package sidecar

import (
	"context"

	"github.com/kiwave/kvgate/internal/wire"
)

// StartChangeRead implements httpapi.ChangeReader.
func (u *Upstream) StartChangeRead(
	ctx, interruption context.Context, request *wire.ReadChangesRequest, reply func(*wire.ReadChangesResponse),
) {
	go func() { reply(u.ReadChanges(ctx, request, interruption.Done())) }()
}

// ReadChanges implements resp.ChangeReader. An interrupted read returns an empty page.
func (u *Upstream) ReadChanges(
	ctx context.Context, request *wire.ReadChangesRequest, interrupted <-chan struct{},
) *wire.ReadChangesResponse {
	if _, refusal := u.waitForConnection(request.Header.Timeout()); refusal != nil {
		return &wire.ReadChangesResponse{Failure: refusal}
	}
	if request.WaitMs == 0 || request.Cursor == "" {
		return u.client.ExecuteChangeRead(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan *wire.ReadChangesResponse, 1)
	go func() { responses <- u.client.ExecuteChangeRead(ctx, request) }()
	select {
	case response := <-responses:
		return response
	case <-interrupted:
		cancel()
		<-responses
		return &wire.ReadChangesResponse{NextCursor: request.Cursor}
	}
}

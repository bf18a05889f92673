package httpapi

import "github.com/kiwave/kvgate/internal/wire"

// applyActionHeader makes the request part of the action in Kvgate-Action, whatever the other headers say.
func (e *exchange) applyActionHeader(value string) *problem {
	action := wire.DecodeAction(value)
	if action == nil {
		return newInvalidArgument("header %s=%.100q, expected the value of a response's %[1]s header or a result of client.EncodeAction", headerAction, value)
	}
	e.call.CopyAction(action)
	return nil
}

// announceAction sets the Kvgate-Action of the response if load says that the request has started its action.
func (e *exchange) announceAction(load *wire.Load) {
	if e.hasActionID && !e.call.ActionInProgress && load.GetActionOrigin() != 0 {
		e.addField(headerAction, wire.EncodeAction(&wire.Request{
			ActionId: e.call.ActionId, Priority: e.call.Priority, ActionInProgress: true,
			ActionOrigin: load.ActionOrigin, ActionPartition: e.call.FindDominantPartition(), ShedLevel: load.AdmissionLevel,
		}))
	}
}

"""A client for the kvgate sidecar. Routing, batching and retries happen in the sidecar."""

from ._action import start_action
from ._changes import Change, ChangePage, Mutation
from ._client import AsyncClient, Client
from ._errors import (
    CommandError,
    CursorError,
    DeadlineExceededError,
    KvgateError,
    OutcomeUnknownError,
    OverloadedError,
    RefusedError,
    UnavailableError,
)
from ._stage import Call, Commands, Stage, Transaction, create_request_id

__all__ = [
    "AsyncClient",
    "Call",
    "Change",
    "ChangePage",
    "Client",
    "CommandError",
    "Commands",
    "CursorError",
    "DeadlineExceededError",
    "KvgateError",
    "Mutation",
    "OutcomeUnknownError",
    "OverloadedError",
    "RefusedError",
    "Stage",
    "Transaction",
    "UnavailableError",
    "create_request_id",
    "start_action",
]

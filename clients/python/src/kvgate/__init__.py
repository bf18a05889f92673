"""A client for the kvgate sidecar. Routing, batching and retries happen in the sidecar."""

from ._action import start_action
from ._client import AsyncClient, Client
from ._errors import (
    CommandError,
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
    "Client",
    "CommandError",
    "Commands",
    "DeadlineExceededError",
    "KvgateError",
    "OutcomeUnknownError",
    "OverloadedError",
    "RefusedError",
    "Stage",
    "Transaction",
    "UnavailableError",
    "create_request_id",
    "start_action",
]

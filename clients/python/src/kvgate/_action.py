"""The current user action."""

import math
import secrets
import time
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

DEFAULT_TIMEOUT = 5.0


class Action:
    def __init__(self, timeout: float = DEFAULT_TIMEOUT, priority: int = 0) -> None:
        self._id = secrets.token_hex(8)
        self._priority = priority
        self._deadline = time.monotonic() + timeout

    def get_remaining_seconds(self) -> float:
        return max(self._deadline - time.monotonic(), 0)

    def build_command(self) -> tuple[str | int, ...]:
        timeout_ms = math.ceil(1000 * self.get_remaining_seconds())
        return ("KVGATE.ACTION", self._id, "PRIORITY", self._priority, "TIMEOUT", timeout_ms, "ORDERING", "PARTITION")


_current_action: ContextVar[Action | None] = ContextVar("kvgate_action", default=None)


@contextmanager
def start_action(*, timeout: float = DEFAULT_TIMEOUT, priority: int = 0) -> Iterator[None]:
    """Make the stages of the block, and of the tasks that it creates, one user action.

    Under overload the action is admitted or refused at its first stage, lowest `priority` (-4 to 3) first.
    `timeout` is in seconds and covers the whole action.
    """
    token = _current_action.set(Action(timeout, priority))
    try:
        yield
    finally:
        _current_action.reset(token)


def get_action() -> Action:
    """Return the current action, or a new one outside `start_action`."""
    return _current_action.get() or Action()

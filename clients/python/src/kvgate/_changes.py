"""The change feed of one partition. See docs/change-feed.md."""

import random
from dataclasses import dataclass
from typing import Any

from ._errors import DeadlineExceededError, RefusedError, convert_error
from ._stage import Command, Key

_WAIT_MS = 10_000
# Seconds for one read: the wait, and the sidecar's retries after it.
READ_TIMEOUT = 20.0
_MIN_RETRY_DELAY = 0.1
_MAX_RETRY_DELAY = 2.0


@dataclass(frozen=True, slots=True)
class Mutation:
    """One effect of a write. `op` is "put", "delete", "delete_prefix", "expire_hash" or "list_changed"."""

    op: str
    key: bytes | None
    """None if the mutation covers every key with the hash tag, or a row that is no Redis key."""
    field: bytes
    """Empty for a string, a list or a whole key."""
    value: bytes | None
    expires_at_ms: int | None
    is_purge: bool


@dataclass(frozen=True, slots=True)
class Change:
    """The effect of one command, transaction or script. Its mutations take effect in order."""

    version: int
    commit_time_ms: int
    is_continued: bool
    mutations: list[Mutation]


@dataclass(frozen=True, slots=True)
class ChangePage:
    """The result of one read, which is empty after a wait without a change."""

    next_cursor: str
    is_caught_up: bool
    changes: list[Change]


class Follower:
    """The position and the backoff of one follow_changes loop."""

    def __init__(self, key: Key, cursor: str) -> None:
        if not cursor:
            raise ValueError(f"cursor={cursor!r}, expected the result of get_change_cursor or a page's next_cursor")
        self._key, self._cursor = key, cursor
        self._retry_delay = _MIN_RETRY_DELAY

    def build_command(self) -> Command:
        return (b"KVGATE.CHANGES", self._key, self._cursor, _WAIT_MS)

    def record_reply(self, reply: Any) -> ChangePage:
        cursor, is_caught_up, changes = reply
        self._cursor = cursor.decode()
        self._retry_delay = _MIN_RETRY_DELAY
        return ChangePage(self._cursor, bool(is_caught_up), [_convert_change(*change) for change in changes])

    def record_failure(self, cause: Exception) -> float:
        """Return the seconds until the next read, or raise if that would fail too."""
        error = convert_error(cause)
        if not isinstance(error, RefusedError | DeadlineExceededError):
            raise error from None
        delay = max(self._retry_delay, error.retry_after if isinstance(error, RefusedError) else 0)
        self._retry_delay = min(2 * self._retry_delay, _MAX_RETRY_DELAY)
        return delay * (1 + random.random())


def _convert_change(version: bytes, commit_time_ms: int, is_continued: int, mutations: list[Any]) -> Change:
    converted = [
        Mutation(op.decode(), key, field, value, expires_at_ms or None, bool(is_purge))
        for op, key, field, value, expires_at_ms, is_purge in mutations
    ]
    return Change(int(version), commit_time_ms, bool(is_continued), converted)

"""The calls of one stage. This module does no I/O."""

import re
import secrets
import time
import uuid
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping, Sequence
from itertools import chain
from typing import Any, Generic, TypeVar

from ._errors import CommandError, KvgateError, OutcomeUnknownError, convert_reply

T = TypeVar("T")
Key = str | bytes
Argument = str | bytes | int | float
Command = tuple[Argument, ...]
Decode = Callable[[object], object]

# Only these codes are final for a request ID. Any other may come from an attempt that did not reach its record.
_FINAL_CODES = frozenset({"FENCED", "IDCONFLICT", "IDEXPIRED", "RESULTEXPIRED", "WRONGTYPE"})
# After these errors a write has not run. Any other CommandError may be that of a script which has written.
_NOT_RUN_PATTERN = re.compile(
    r"(NOSCRIPT|NOAUTH|WRONGPASS|NOPERM|FENCED|IDCONFLICT|READONLY) "
    r"|ERR (namespace_not_found:|invalid_argument:|an earlier .* of this connection was refused)"
)
_NO_REPLY = object()


def create_request_id() -> str:
    """Return a UUIDv7."""
    timestamp_ms = time.time_ns() // 1_000_000
    random_bits = secrets.randbits(76) & ~(0b11 << 62)
    return str(uuid.UUID(int=timestamp_ms << 80 | 7 << 76 | 0b10 << 62 | random_bits))


class Call(Generic[T]):
    """One command of a stage."""

    __slots__ = ("_convert", "_decode", "_reply")

    def __init__(self, convert: Callable[[Any], T]) -> None:
        self._convert = convert
        self._decode: Decode | None = None
        self._reply: object = _NO_REPLY

    def result(self) -> T:
        """Return the command's result or raise its KvgateError."""
        if self._reply is _NO_REPLY:
            raise RuntimeError("the call's stage has not run")
        if isinstance(self._reply, KvgateError):
            raise self._reply
        return self._convert(self._decode(self._reply) if self._decode else self._reply)


class Request:
    """A command or a transaction. `request_id` is None for a read.

    One that `is_applied` is never sent again. That includes a write that may have run before it failed.
    """

    __slots__ = ("calls", "commands", "failure", "has_run", "is_applied", "is_uncertain", "is_write", "request_id")

    def __init__(self, commands: list[Command], calls: list[Call[Any]], request_id: str | None) -> None:
        self.commands, self.calls, self.request_id = commands, calls, request_id
        self.has_run = self.is_applied = self.is_uncertain = False
        self.is_write = request_id is not None
        self.failure: KvgateError | None = None

    def has_answer(self) -> bool:
        """Report whether the latest run gave a result or a CommandError."""
        return isinstance(self.failure, CommandError) if self.failure else self.has_run

    def assign_transaction_id(self, request_id: str) -> None:
        self.request_id, self.is_write = request_id, True
        self.commands[-1] = (b"KVGATE.ONCE", request_id, b"EXEC")

    def record_replies(self, replies: Sequence[Any], decode: Decode | None) -> None:
        """Take one reply for each of `commands`. `decode` is for the results that have user data."""
        for reply in replies:
            if isinstance(reply, Exception):
                self.record_failure(convert_reply(reply))
                self.is_applied = self.is_write and self._may_have_run_before_failure()
                return
        self.has_run, self.is_applied, self.failure = True, self.request_id is not None, None
        if decode and self.commands[0][0] != b"KVGATE.RESOLVE":
            for call in self.calls:
                call._decode = decode
        if len(self.commands) == 1:
            self.calls[0]._reply = replies[0]
            return
        for call, reply in zip(self.calls, replies[-1], strict=True):
            call._reply = convert_reply(reply) if isinstance(reply, Exception) else reply

    def _may_have_run_before_failure(self) -> bool:
        if not isinstance(self.failure, CommandError) or _NOT_RUN_PATTERN.match(str(self.failure)):
            return False
        # The errors of a transaction that has run are inside its reply.
        return len(self.commands) == 1 or self.failure.code in _FINAL_CODES

    def record_failure(self, error: KvgateError) -> None:
        self.is_uncertain = self.is_uncertain or error.code == "OUTCOMEUNKNOWN"
        is_accurate = isinstance(error, OutcomeUnknownError) or error.code in _FINAL_CODES
        if self.request_id is not None and self.is_uncertain and not is_accurate:
            error = OutcomeUnknownError(f"OUTCOMEUNKNOWN request_id={self.request_id}: {error}", self.request_id)
        self.failure = error
        for call in self.calls:
            call._reply = error


def _keep_reply(reply: Any) -> Any:
    return reply


def _convert_outcome(reply: Any) -> bool:
    fields = _convert_map(reply)
    match fields[b"replies"]:
        case [Exception() as error]:
            raise convert_reply(error)
    return bool(fields[b"outcome"] == b"applied")


def _convert_cursor(reply: Any) -> str:
    return reply[0] if isinstance(reply[0], str) else reply[0].decode()


def _convert_map(reply: Any) -> dict[bytes, Any]:
    return reply if isinstance(reply, dict) else dict(zip(reply[::2], reply[1::2], strict=True))


class Commands(ABC):
    """Redis commands with typed results. Times are in seconds."""

    @abstractmethod
    def _add_call(self, command: Command, convert: Callable[[Any], T], *, is_write: bool = False) -> Call[T]: ...

    def read(self, name: str, *arguments: Argument) -> Call[Any]:
        """Add any read command."""
        return self._add_call((name, *arguments), _keep_reply)

    def write(self, name: str, *arguments: Argument) -> Call[Any]:
        """Add any command that writes to one partition."""
        return self._add_call((name, *arguments), _keep_reply, is_write=True)

    def get(self, key: Key) -> Call[bytes | None]:
        return self._add_call((b"GET", key), _keep_reply)

    def set(self, key: Key, value: Argument, *, ex: int | None = None, nx: bool = False) -> Call[bool]:
        options: Command = (*(() if ex is None else (b"EX", ex)), *((b"NX",) if nx else ()))
        return self._add_call((b"SET", key, value, *options), bool, is_write=True)

    def delete(self, key: Key) -> Call[bool]:
        return self._add_call((b"DEL", key), bool, is_write=True)

    def incrby(self, key: Key, amount: int = 1) -> Call[int]:
        return self._add_call((b"INCRBY", key, amount), int, is_write=True)

    def expire(self, key: Key, seconds: int, *, nx: bool = False) -> Call[bool]:
        return self._add_call((b"EXPIRE", key, seconds, *((b"NX",) if nx else ())), bool, is_write=True)

    def hget(self, key: Key, field: Key) -> Call[bytes | None]:
        return self._add_call((b"HGET", key, field), _keep_reply)

    def hgetall(self, key: Key) -> Call[dict[bytes, bytes]]:
        return self._add_call((b"HGETALL", key), _convert_map)

    def hset(self, key: Key, fields: Mapping[str, Argument] | Mapping[bytes, Argument]) -> Call[int]:
        return self._add_call((b"HSET", key, *chain.from_iterable(fields.items())), int, is_write=True)

    def hdel(self, key: Key, *fields: Key) -> Call[int]:
        return self._add_call((b"HDEL", key, *fields), int, is_write=True)

    def hincrby(self, key: Key, field: Key, amount: int = 1) -> Call[int]:
        return self._add_call((b"HINCRBY", key, field, amount), int, is_write=True)

    def rpush(self, key: Key, *values: Argument) -> Call[int]:
        return self._add_call((b"RPUSH", key, *values), int, is_write=True)

    def lrange(self, key: Key, start: int, stop: int) -> Call[list[bytes]]:
        return self._add_call((b"LRANGE", key, start, stop), _keep_reply)

    def ltrim(self, key: Key, start: int, stop: int) -> Call[bool]:
        return self._add_call((b"LTRIM", key, start, stop), bool, is_write=True)


class Transaction(Commands):
    """Commands on one partition that run atomically, as between MULTI and EXEC."""

    def __init__(self, request: Request) -> None:
        self._request = request

    def _add_call(self, command: Command, convert: Callable[[Any], T], *, is_write: bool = False) -> Call[T]:
        if self._request.is_applied or self._request.is_uncertain:
            raise RuntimeError(f"the transaction with request_id={self._request.request_id} has already run")
        if is_write and not self._request.is_write:
            self._request.assign_transaction_id(create_request_id())
        call = Call(convert)
        self._request.commands.insert(-1, command)
        self._request.calls.append(call)
        return call


class Stage(Commands):
    """Calls that are sent together. Those on one partition keep their order, and the others are concurrent.

    Each write gets a request ID when it is added, so it applies at most once however often the stage runs.
    """

    def __init__(self) -> None:
        self._requests: list[Request] = []

    def _add_call(self, command: Command, convert: Callable[[Any], T], *, is_write: bool = False) -> Call[T]:
        call, request_id = Call(convert), None
        if is_write:
            request_id = create_request_id()
            command = (b"KVGATE.ONCE", request_id, *command)
        self._requests.append(Request([command], [call], request_id))
        return call

    def add_transaction(self, request_id: str | None = None) -> Transaction:
        """Add a transaction. A saved `request_id` extends at-most-once across stages and processes."""
        request = Request([(b"MULTI",), (b"EXEC",)], [], None)
        if request_id is not None:
            request.assign_transaction_id(request_id)
        self._requests.append(request)
        return Transaction(request)

    def get_change_cursor(self, key: Key) -> Call[str]:
        """Get the current position in the feed of `key`'s partition. It precedes the stage's later reads of that."""
        return self._add_call((b"KVGATE.CHANGES", key), _convert_cursor)

    def resolve(self, request_id: str, key: Key) -> Call[bool]:
        """Ask whether the write to `key` with `request_id` has applied. If it has not, it never will.

        If a single command has run and failed, the call's result raises that error.
        """
        call: Call[bool] = Call(_convert_outcome)
        request = Request([(b"KVGATE.RESOLVE", request_id, key)], [call], request_id)
        # The failure of a resolve says nothing about the write.
        request.is_write, request.is_uncertain = False, True
        self._requests.append(request)
        return call

    def _raise_error(self) -> None:
        """Raise an unknown outcome if there is one, because no other error may hide it, or else the first error."""
        calls = chain.from_iterable(request.calls for request in self._requests)
        if errors := [call._reply for call in calls if isinstance(call._reply, KvgateError)]:
            raise next((error for error in errors if isinstance(error, OutcomeUnknownError)), errors[0])

"""Clients that run each stage on a pooled connection of its own."""

import asyncio
import socket
import time
from collections.abc import AsyncGenerator, Generator, Iterable
from contextvars import ContextVar
from typing import Any, Self, cast

import hiredis
import redis
import redis.asyncio
from redis._parsers.hiredis import NOT_ENOUGH_DATA
from redis.driver_info import DriverInfo

from ._action import DEFAULT_TIMEOUT, Action, get_action
from ._changes import READ_TIMEOUT, ChangePage, Follower
from ._errors import DeadlineExceededError, convert_error
from ._order import iterate_rounds
from ._stage import Argument, Command, Key, Request, Stage

DEFAULT_URL = "redis://127.0.0.1:6379"
# The sidecar answers at the deadline. Its reply may take this many more seconds to arrive.
_REPLY_MARGIN = 0.25
# A timeout of 0 would make a socket raise BlockingIOError instead of TimeoutError.
_MIN_SOCKET_TIMEOUT = 1e-6
# The monotonic time at which the blocking client's current attempt stops waiting for its socket.
_socket_deadline: ContextVar[float] = ContextVar("kvgate_socket_deadline")
# A ResponseError is raised only by the handshake, such as for SELECT.
_CONNECTION_ERRORS = (redis.ConnectionError, redis.TimeoutError, redis.InvalidResponse, redis.ResponseError, OSError)
# By default each connection parses redis-py's metadata and sends CLIENT SETINFO, and a burst opens hundreds.
_DEFAULT_OPTIONS: dict[str, Any] = {"driver_info": DriverInfo(name="", lib_version="")}


def _create_parser_class(base: Any) -> type:
    """Return a subclass of `base` that parses only the errors with which a sidecar rejects a connection.

    Any other may be a script's, which redis-py could fail to parse, or take for a failure of the connection.
    """
    error_types = {
        "NOAUTH": redis.AuthenticationError,
        "WRONGPASS": redis.AuthenticationError,
        "ERR": {"max number of clients reached": redis.ConnectionError},
    }
    return type("Parser", (base,), {"EXCEPTION_CLASSES": error_types})


def _append_received_replies(connection: Any, replies: list[object], reply_count: int) -> None:
    """Append the replies that hiredis has received already, because read_response takes longer than parsing one."""
    parse_reply = connection._parser._reader.gets
    for _ in range(reply_count - len(replies)):
        reply = parse_reply()
        if reply is NOT_ENOUGH_DATA:
            return
        if isinstance(reply, redis.ConnectionError):
            raise reply
        replies.append(reply)


_BLOCKING_PARSER = _create_parser_class(redis.connection.DefaultParser)
_ASYNC_PARSER = _create_parser_class(redis.asyncio.connection.DefaultParser)


class _Codec:
    """Applies the pool's encoding options to each call, so that a value which cannot be decoded fails only its own."""

    def __init__(self, pool: Any) -> None:
        self._encoder = pool.get_encoder()
        self._is_utf8 = (self._encoder.encoding, self._encoder.encoding_errors) == ("utf-8", "strict")
        self.decode_reply = self._decode_strings if self._encoder.decode_responses else None
        pool.connection_kwargs["decode_responses"] = False

    def encode_argument(self, argument: Argument) -> bytes:
        return bytes(self._encoder.encode(argument))

    def encode_commands(self, commands: Iterable[Command]) -> list[bytes]:
        if not self._is_utf8:
            commands = (tuple(map(self._encoder.encode, command)) for command in commands)
        # The encoder of redis.asyncio is written in Python, and takes a third of a stage's CPU time.
        # The type stub of pack_command declares a tuple of one element, but the function accepts any length.
        return [b"".join(map(hiredis.pack_command, commands))]  # type: ignore[arg-type]

    def _decode_strings(self, reply: object) -> object:
        if isinstance(reply, list):
            return list(map(self._decode_strings, reply))
        if isinstance(reply, dict):
            return {self._decode_strings(key): self._decode_strings(value) for key, value in reply.items()}
        return self._encoder.decode(reply)


class _DeadlineSocket:
    """Limits each call of a socket to the time that remains, because one reply can take any number of them."""

    def __init__(self, wrapped: socket.socket) -> None:
        self._wrapped, self._timeout = wrapped, wrapped.gettimeout()

    def __getattr__(self, name: str) -> object:
        return getattr(self._wrapped, name)

    def settimeout(self, timeout: float | None) -> None:
        self._timeout = timeout

    def recv(self, size: int) -> bytes:
        return self._apply_timeout().recv(size)

    def recv_into(self, buffer: bytearray) -> int:
        return self._apply_timeout().recv_into(buffer)

    def sendall(self, data: bytes) -> None:
        self._apply_timeout().sendall(data)

    def _apply_timeout(self) -> socket.socket:
        self._wrapped.settimeout(_limit_timeout(self._timeout))
        return self._wrapped


class _ActionTimeouts:
    """Makes a blocking connection's timeouts end with the current attempt."""

    def _connect(self) -> _DeadlineSocket:
        return _DeadlineSocket(cast("Any", super())._connect())

    @property
    def socket_timeout(self) -> float:
        return _limit_timeout(cast("Any", super()).socket_timeout)

    @property
    def socket_connect_timeout(self) -> float:
        return _limit_timeout(cast("Any", super()).socket_connect_timeout)


def _limit_timeout(timeout: float | None) -> float:
    now = time.monotonic()
    limit = max(_socket_deadline.get(now + DEFAULT_TIMEOUT) - now, _MIN_SOCKET_TIMEOUT)
    return limit if timeout is None else min(timeout, limit)


class _Attempt:
    """One round trip to the sidecar."""

    def __init__(self, action: Action, requests: list[Request], codec: _Codec) -> None:
        self._action, self._requests, self._codec = action, requests, codec

    def get_timeout(self) -> float:
        return self._action.get_remaining_seconds() + _REPLY_MARGIN

    def check_deadline(self) -> None:
        """Raise after the deadline. If the stage were sent then, a late reply would leave its outcome unknown."""
        if self._action.get_remaining_seconds() == 0:
            raise DeadlineExceededError("TIMEOUT the action's deadline passed before the stage was sent")

    def build_commands(self) -> list[Command]:
        commands: list[Command] = [self._action.build_command()]
        for request in self._requests:
            commands += request.commands
        return commands

    def record_replies(self, replies: list[object]) -> None:
        # If KVGATE.ACTION has failed, so has every command after it.
        if isinstance(replies[0], redis.ConnectionError):
            self.record_failure(replies[0])
            return
        start, decode = 1, self._codec.decode_reply
        for request in self._requests:
            end = start + len(request.commands)
            request.record_replies(replies[start:end], decode)
            start = end

    def record_interruption(self, cause: BaseException, reply_count: int) -> None:
        """Record that the commands may have been sent, and that their replies after `reply_count` will not be read."""
        # redis-py raises some error replies, such as NOAUTH. If that is KVGATE.ACTION's, no command after it runs.
        if reply_count == 0 and isinstance(cause, redis.ConnectionError) and cause.status_code:
            return
        error = convert_error(ConnectionError(repr(cause)))
        for request in self._requests:
            request.is_uncertain = request.request_id is not None
            request.record_failure(error)

    def record_failure(self, cause: Exception) -> None:
        error = convert_error(cause)
        for request in self._requests:
            request.record_failure(error)


class Client:
    """A thread-safe client. `options` are those of redis.ConnectionPool, such as password and ssl_ca_certs."""

    def __init__(self, url: str = DEFAULT_URL, **options: Any) -> None:
        options = {**_DEFAULT_OPTIONS, "socket_timeout": DEFAULT_TIMEOUT, **options, "parser_class": _BLOCKING_PARSER}
        self._pool: Any = redis.ConnectionPool.from_url(url, **options)
        self._pool.connection_class = type("Connection", (_ActionTimeouts, self._pool.connection_class), {})
        self._codec = _Codec(self._pool)

    def run(self, stage: Stage) -> None:
        """Run `stage` in the current action. If a call fails, raise its KvgateError; the others may have applied."""
        action = get_action()
        for requests in iterate_rounds(stage._requests, self._codec.encode_argument):
            attempt = _Attempt(action, requests, self._codec)
            _socket_deadline.set(time.monotonic() + attempt.get_timeout())
            try:
                attempt.check_deadline()
                attempt.record_replies(self._fetch_replies(attempt))
            except (DeadlineExceededError, *_CONNECTION_ERRORS) as error:
                attempt.record_failure(error)
        stage._raise_error()

    def _fetch_replies(self, attempt: _Attempt) -> list[object]:
        connection = self._pool.get_connection()
        replies: list[object] = []
        try:
            commands = attempt.build_commands()
            connection.update_current_socket_timeout(connection.socket_timeout)
            connection.send_packed_command(self._codec.encode_commands(commands))
            while len(replies) < len(commands):
                if not connection.can_read(attempt.get_timeout()):
                    raise TimeoutError
                try:
                    replies.append(connection.read_response())
                except redis.ResponseError as error:
                    replies.append(error)
                _append_received_replies(connection, replies, len(commands))
        except BaseException as error:
            attempt.record_interruption(error, len(replies))
            connection.disconnect()
            raise
        finally:
            self._pool.release(connection)
        return replies

    def follow_changes(self, key: Key, cursor: str) -> Generator[ChangePage, None, None]:
        """Yield the changes of `key`'s partition after `cursor`, through overloads and outages.

        The generator has a connection of its own until it is closed. It raises CursorError in place of a gap.
        """
        follower = Follower(key, cursor)
        connection = self._pool.connection_class(**self._pool.connection_kwargs)
        try:
            while True:
                _socket_deadline.set(time.monotonic() + READ_TIMEOUT)
                try:
                    connection.send_packed_command(self._codec.encode_commands([follower.build_command()]))
                    if not connection.can_read(READ_TIMEOUT):
                        raise TimeoutError
                    reply = connection.read_response()
                except _CONNECTION_ERRORS as error:
                    connection.disconnect()
                    time.sleep(follower.record_failure(error))
                else:
                    yield follower.record_reply(reply)
        finally:
            connection.disconnect()

    def close(self) -> None:
        self._pool.disconnect()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class AsyncClient:
    """A client for one event loop. `options` are those of redis.asyncio.ConnectionPool."""

    def __init__(self, url: str = DEFAULT_URL, **options: Any) -> None:
        options = {**_DEFAULT_OPTIONS, **options, "parser_class": _ASYNC_PARSER}
        self._pool: Any = redis.asyncio.ConnectionPool.from_url(url, **options)
        self._codec = _Codec(self._pool)

    async def run(self, stage: Stage) -> None:
        """Run `stage` in the current action. If a call fails, raise its KvgateError; the others may have applied."""
        action = get_action()
        for requests in iterate_rounds(stage._requests, self._codec.encode_argument):
            attempt = _Attempt(action, requests, self._codec)
            try:
                attempt.check_deadline()
                async with asyncio.timeout(attempt.get_timeout()):
                    attempt.record_replies(await self._fetch_replies(attempt))
            except (DeadlineExceededError, *_CONNECTION_ERRORS) as error:
                attempt.record_failure(error)
        stage._raise_error()

    async def _fetch_replies(self, attempt: _Attempt) -> list[object]:
        connection = await self._pool.get_connection()
        replies: list[object] = []
        try:
            commands = attempt.build_commands()
            await connection.send_packed_command(self._codec.encode_commands(commands))
            while len(replies) < len(commands):
                try:
                    replies.append(await connection.read_response())
                except redis.ResponseError as error:
                    replies.append(error)
                _append_received_replies(connection, replies, len(commands))
        except BaseException as error:
            attempt.record_interruption(error, len(replies))
            await connection.disconnect(nowait=True)
            raise
        finally:
            await self._pool.release(connection)
        return replies

    async def follow_changes(self, key: Key, cursor: str) -> AsyncGenerator[ChangePage, None]:
        """Yield the changes of `key`'s partition after `cursor`, through overloads and outages.

        The generator has a connection of its own until it is closed. It raises CursorError in place of a gap.
        """
        follower = Follower(key, cursor)
        connection = self._pool.connection_class(**{**self._pool.connection_kwargs, "socket_timeout": READ_TIMEOUT})
        try:
            while True:
                try:
                    await connection.send_packed_command(self._codec.encode_commands([follower.build_command()]))
                    reply = await connection.read_response()
                except _CONNECTION_ERRORS as error:
                    await connection.disconnect(nowait=True)
                    await asyncio.sleep(follower.record_failure(error))
                else:
                    yield follower.record_reply(reply)
        finally:
            await connection.disconnect(nowait=True)

    async def aclose(self) -> None:
        await self._pool.disconnect()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

"""Errors, classified by what the caller may conclude."""

import re

import redis


class KvgateError(Exception):
    """The failure of a call. `code` is the first word of the sidecar's error."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        self.code = message.partition(" ")[0]


class RefusedError(KvgateError):
    """The call was not applied and never will be. Try again in a new action after `retry_after` seconds."""

    def __init__(self, message: str) -> None:
        super().__init__(message)
        hint = re.search(r"retry_after_ms=(\d+)", message)
        self.retry_after = int(hint[1]) / 1000 if hint else 0.1


class OverloadedError(RefusedError):
    """The cluster or the sidecar is shedding load."""


class UnavailableError(RefusedError):
    """The sidecar or the key's shard cannot be reached."""


class DeadlineExceededError(KvgateError):
    """A read was not answered in time, or the action's deadline passed before a write was sent."""


class OutcomeUnknownError(KvgateError):
    """The write may have applied or may still apply. Run its stage again, or resolve `request_id`."""

    def __init__(self, message: str, request_id: str = "") -> None:
        super().__init__(message)
        self.request_id = request_id


class CommandError(KvgateError):
    """Any other error, such as WRONGTYPE, CROSSSLOT or FENCED."""


class CursorError(CommandError):
    """A cursor of the change feed cannot continue without a gap. Get a new one, and read the keys again."""


_ERROR_TYPES: dict[str, type[KvgateError]] = {
    "CURSOREXPIRED": CursorError,
    "CURSORINVALID": CursorError,
    "OVERLOADED": OverloadedError,
    "UNAVAILABLE": UnavailableError,
    "TIMEOUT": DeadlineExceededError,
}


def convert_error(error: Exception) -> KvgateError:
    """Classify an error reply, or a connection error that cannot have followed a write."""
    if isinstance(error, KvgateError):
        return error
    if isinstance(error, TimeoutError | redis.TimeoutError):
        return DeadlineExceededError("TIMEOUT the sidecar did not answer before the action's deadline")
    if not isinstance(error, redis.ResponseError | redis.AuthenticationError):
        return UnavailableError(f"UNAVAILABLE the connection to the sidecar failed: {error}")
    return convert_reply(error)


def convert_reply(error: Exception) -> KvgateError:
    """Classify an error reply. A script can return one that redis-py parses as a ConnectionError."""
    # redis-py moves the codes that it knows from the message to status_code.
    status_code = getattr(error, "status_code", None)
    message = f"{status_code} {error}" if status_code else str(error)
    if unknown := re.match(r"OUTCOMEUNKNOWN request_id=(.*?) index=", message):
        return OutcomeUnknownError(message, unknown[1])
    return _ERROR_TYPES.get(message.partition(" ")[0], CommandError)(message)

"""The order of a stage's calls on one partition, across failures and runs. This module does no I/O."""

from collections.abc import Callable, Iterator

from ._errors import DeadlineExceededError, KvgateError, RefusedError, UnavailableError
from ._stage import Argument, Command, Request

Encode = Callable[[Argument], bytes]


def _list_keys(command: Command, encode: Encode) -> Command:
    """Return a key of each partition that `command` uses."""
    match encode(command[0]).upper():
        case b"KVGATE.ONCE":
            return _list_keys(command[2:], encode) if len(command) > 2 else ()
        case b"KVGATE.RESOLVE":
            return command[2:3]
        case b"EVAL" | b"EVALSHA" | b"EVAL_RO" | b"EVALSHA_RO":
            return command[3:4]
        case b"MGET" | b"EXISTS" | b"TOUCH":
            return command[1:]
    return command[1:2]


def _get_partition(key: bytes) -> bytes:
    start = key.find(b"{")
    end = key.find(b"}", start + 1)
    return key[start : end + 1] if 0 <= start < end - 1 else key


def _find_partitions(request: Request, encode: Encode) -> set[bytes]:
    return {_get_partition(encode(key)) for command in request.commands for key in _list_keys(command, encode)}


def _list_due_requests(partitions: dict[Request, set[bytes]]) -> list[Request]:
    """Return the requests to send. One that has an answer keeps it if it could otherwise follow a later call."""
    due: list[Request] = []
    # The partitions of the later writes, and of those that may have applied. A kept answer extends both to its own.
    written: set[bytes] = set()
    changed: set[bytes] = set()
    for request, own in reversed(partitions.items()):
        is_kept = request.has_answer() and not own.isdisjoint(changed if request.failure else written)
        if not request.is_applied and not is_kept:
            due.append(request)
        if request.is_write or is_kept:
            written |= own
            if request.is_applied or request.is_uncertain or (is_kept and not own.isdisjoint(changed)):
                changed |= own
    return due[::-1]


def _convert_to_refusal(cause: KvgateError) -> KvgateError:
    if isinstance(cause, RefusedError | DeadlineExceededError):
        return cause
    return UnavailableError(f"UNAVAILABLE not applied: an earlier call on its partition failed with {cause.code}")


def iterate_rounds(requests: list[Request], encode: Encode) -> Iterator[list[Request]]:
    """Yield the requests to send together. The caller records their replies before it continues.

    A write is sent only once the earlier calls on its partition have their answers, because it cannot be undone
    if one of those has to be sent again.
    """
    if len(requests) == 1 or not any(request.is_write for request in requests):
        if due := [request for request in requests if not request.is_applied]:
            yield due
        return
    partitions = {request: _find_partitions(request, encode) for request in requests}
    rounds: dict[int, list[Request]] = {}
    round_indexes: dict[bytes, int] = {}
    for request in _list_due_requests(partitions):
        earlier_indexes = (round_indexes[partition] for partition in partitions[request] if partition in round_indexes)
        index = max((earlier + request.is_write for earlier in earlier_indexes), default=0)
        rounds.setdefault(index, []).append(request)
        round_indexes.update(dict.fromkeys(partitions[request], index))

    failures: dict[bytes, KvgateError] = {}
    for planned in rounds.values():
        sent = []
        for request in planned:
            if blocked := partitions[request] & failures.keys():
                cause = _convert_to_refusal(failures[blocked.pop()])
                request.record_failure(cause)
                failures.update(dict.fromkeys(partitions[request], cause))
            else:
                sent.append(request)
        if sent:
            yield sent
        for request in sent:
            if request.failure and (not request.has_answer() or request.failure.code == "FENCED"):
                failures.update(dict.fromkeys(partitions[request], request.failure))

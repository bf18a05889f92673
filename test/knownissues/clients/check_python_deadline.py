"""The Python client must return at its action's deadline when the sidecar stalls in the middle of a reply.

A mock sidecar sends the start of a reply shortly before the deadline. With --control it sends nothing.
"""

import contextlib
import socket
import threading
import time

import kvgate

from lib.cluster import IS_CONTROL, run_check

TIMEOUT_S = 3


def stall_reply(server: socket.socket) -> None:
    with server.accept()[0] as connection:
        while b"stalled-key" not in (request := connection.recv(1 << 16)):
            reply = b"%1\r\n+proto\r\n:3\r\n" if b"HELLO" in request else b"+OK\r\n"
            connection.sendall(reply * (request.count(b"\r\n*") + 1))
        time.sleep(0.9 * TIMEOUT_S)
        connection.sendall(b"" if IS_CONTROL else b"$100\r\nstart")
        time.sleep(3 * TIMEOUT_S)


def check() -> tuple[bool, str]:
    stage = kvgate.Stage()
    stage.get("stalled-key")
    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=stall_reply, args=(server,), daemon=True).start()
        started_at, url = time.monotonic(), f"redis://127.0.0.1:{server.getsockname()[1]}"
        with (
            kvgate.Client(url) as client,
            kvgate.start_action(timeout=TIMEOUT_S),
            contextlib.suppress(kvgate.KvgateError),
        ):
            client.run(stage)
        elapsed_s = time.monotonic() - started_at
    return elapsed_s > 1.5 * TIMEOUT_S, f"an action with timeout={TIMEOUT_S} s ended after {elapsed_s:.1f} s"


run_check(check)

"""Tests of the options that go to redis-py, against the sidecar at KVGATE_URL."""

import contextlib
import os
import socket
import threading
import time
import unittest
import uuid

import kvgate

URL = os.environ["KVGATE_URL"]


def send_reply_slowly(server, duration):
    with server.accept()[0] as connection, contextlib.suppress(OSError):
        while b"slow-key" not in (request := connection.recv(1 << 16)):
            connection.sendall(b"+OK\r\n" * (request.count(b"\r\n*") + 1))
        connection.sendall(b"+OK\r\n$1000000\r\n")
        for _ in range(duration * 20):
            time.sleep(0.05)
            connection.sendall(b"x")


class OptionsTest(unittest.TestCase):
    def test_decode_responses_affects_only_the_values_of_each_call(self):
        for protocol in (2, 3):
            text, binary, fields, request_id = (str(uuid.uuid4()) for _ in range(4))
            stage = kvgate.Stage()
            stage.set(text, "é")
            stage.hset(fields, {"name": "é"})
            stage.add_transaction(request_id).write("GETSET", binary, b"\xff")
            undecodable = stage.get(binary)
            calls = [stage.get(text), stage.hgetall(fields)]
            calls += [stage.resolve(request_id, binary), stage.resolve(text, binary)]
            with kvgate.Client(URL, decode_responses=True, protocol=protocol) as client:
                client.run(stage)
            self.assertEqual([call.result() for call in calls], ["é", {"name": "é"}, True, False])
            self.assertRaises(UnicodeDecodeError, undecodable.result)

    def test_encoding_applies_to_arguments(self):
        stage, key = kvgate.Stage(), str(uuid.uuid4())
        stage.set(key, "é")
        value = stage.get(key)
        with kvgate.Client(URL, decode_responses=True, encoding="latin-1") as client:
            client.run(stage)
        self.assertEqual(value.result(), "é")

    def test_encoding_applies_to_the_partitions_of_a_stage(self):
        for options, suffix in (({"encoding_errors": "surrogateescape"}, "\udcff"), ({"encoding": "latin-1"}, "ÿ")):
            stage, key = kvgate.Stage(), str(uuid.uuid4())
            value = stage.get(key + suffix)
            stage.set(key.encode() + b"\xff", "new")
            with kvgate.Client(URL, **options) as client:
                # The read keeps its result only if the write is known to be on its partition.
                client.run(stage)
                client.run(stage)
            self.assertIsNone(value.result())

    def test_rejected_handshake_is_a_kvgate_error(self):
        stage = kvgate.Stage()
        stage.get("key")
        with kvgate.Client(URL, db=1) as client:
            self.assertRaises(kvgate.CommandError, client.run, stage)

    def test_action_timeout_bounds_a_reply_that_arrives_in_parts(self):
        stage = kvgate.Stage()
        stage.get("slow-key")
        with socket.create_server(("127.0.0.1", 0)) as server:
            threading.Thread(target=send_reply_slowly, args=(server, 30), daemon=True).start()
            started_at, url = time.monotonic(), f"redis://127.0.0.1:{server.getsockname()[1]}"
            with kvgate.Client(url, protocol=2) as client, kvgate.start_action(timeout=0.5):
                self.assertRaises(kvgate.KvgateError, client.run, stage)
            self.assertLess(time.monotonic() - started_at, 15)

    def test_action_timeout_bounds_the_handshake_and_the_send(self):
        for options, value in (({"password": "secret"}, b""), ({}, bytes(32 << 20))):
            stage = kvgate.Stage()
            stage.set("key", value)
            # The kernel accepts the connection, and nothing reads it.
            with socket.create_server(("127.0.0.1", 0)) as server, kvgate.start_action(timeout=0.1):
                started_at, url = time.monotonic(), f"redis://127.0.0.1:{server.getsockname()[1]}"
                with kvgate.Client(url, socket_timeout=30, **options) as client:
                    self.assertRaises(kvgate.KvgateError, client.run, stage)
                self.assertLess(time.monotonic() - started_at, 15)

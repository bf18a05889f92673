"""Tests of the change feed against the sidecar at KVGATE_URL, whose namespace has a feed."""

import asyncio
import contextlib
import os
import threading
import unittest
import uuid

import kvgate

URL = os.environ["KVGATE_URL"]


def run_commands(client, *commands):
    for command in commands:
        stage = kvgate.Stage()
        stage.write(*command)
        with kvgate.start_action(timeout=30):
            client.run(stage)


def get_cursor(client, key):
    stage = kvgate.Stage()
    cursor = stage.get_change_cursor(key)
    with kvgate.start_action(timeout=30):
        client.run(stage)
    return cursor.result()


class ChangesTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.tag = f"{{{uuid.uuid4()}}}"
        options = {"socket_timeout": 0.2, "max_connections": 1, "decode_responses": True}
        self.client = self.enterContext(kvgate.Client(URL, **options))
        self.cursor = get_cursor(self.client, self.tag)

    def test_mutations_name_redis_keys(self):
        text, fields, items = (f"{self.tag}{name}".encode() for name in ("text", "fields", "items"))
        run_commands(
            self.client,
            ("SET", text, b"\xff", "PXAT", 1 << 42),
            ("SET", str(uuid.uuid4()), "another partition"),
            ("HSET", fields, "a", "", "b", "2"),
            ("HDEL", fields, "b"),
            ("RPUSH", items, "x"),
        )
        with contextlib.closing(self.client.follow_changes(text, self.cursor)) as pages:
            page = next(pages)
            self.assertTrue(page.is_caught_up)
            self.assertEqual(
                [[(m.op, m.key, m.field, m.value, m.expires_at_ms) for m in c.mutations] for c in page.changes],
                [
                    [("put", text, b"", b"\xff", 1 << 42)],
                    [("put", fields, b"a", b"", None), ("put", fields, b"b", b"2", None)],
                    [("delete", fields, b"b", None, None)],
                    [("list_changed", items, b"", None, None)],
                ],
            )
            # The wait outlasts socket_timeout, and leaves the pool's one connection to the writer.
            writer = threading.Timer(0.5, run_commands, (self.client, ("KVGATE.PURGE", text)))
            writer.start()
            (purge,) = next(pages).changes
            writer.join()
        self.assertGreater(purge.version, page.changes[-1].version)
        self.assertEqual(purge.mutations, [kvgate.Mutation("delete_prefix", None, b"", None, None, is_purge=True)])

    async def test_async_wait_outlasts_socket_timeout(self):
        client = kvgate.AsyncClient(URL, socket_timeout=0.2)
        async with client, contextlib.aclosing(client.follow_changes(self.tag, self.cursor)) as pages:
            reading = asyncio.ensure_future(anext(pages))
            await asyncio.sleep(0.5)
            run_commands(self.client, ("SET", self.tag, "value"))
            self.assertEqual([change.mutations[0].value for change in (await reading).changes], [b"value"])

    def test_invalid_cursor_raises(self):
        self.assertRaises(ValueError, next, self.client.follow_changes(self.tag, ""))
        self.assertRaises(kvgate.CommandError, next, self.client.follow_changes("another", self.cursor))

    async def test_failures_are_retried_at_the_same_cursor_until_it_expires(self):
        page = b"*3\r\n$6\r\nsecond\r\n:1\r\n*0\r\n"
        script = [None, b"-OVERLOADED retry_after_ms=1\r\n", page, b"-TIMEOUT\r\n", b"-CURSOREXPIRED gone\r\n"]
        cursors = []

        async def serve_connection(reader, writer):
            while data := await reader.read(65536):
                if b"KVGATE.CHANGES" not in data:
                    writer.write(b"+OK\r\n" * data.count(b"*"))
                    continue
                reply = script[len(cursors) % len(script)]
                cursors.append(data.split(b"\r\n")[6])
                if reply is None:
                    break
                writer.write(reply)
            writer.close()

        server = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
        self.addCleanup(server.close)
        url = f"redis://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        with self.assertRaises(kvgate.CursorError):
            _ = [page async for page in kvgate.AsyncClient(url).follow_changes("key", "first")]
        with self.assertRaises(kvgate.CursorError):
            await asyncio.to_thread(list, kvgate.Client(url).follow_changes("key", "first"))
        self.assertEqual(cursors, 2 * [b"first", b"first", b"first", b"second", b"second"])

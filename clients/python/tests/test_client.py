"""Tests against the sidecar at KVGATE_URL, which `go test ./test/chat` starts."""

import asyncio
import os
import socket
import unittest
import urllib.parse
import uuid

import kvgate
from kvgate._action import get_action


class AsyncClientTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        self.key = f"{{{uuid.uuid4()}}}"

    async def run_stage(self, stage, url=os.environ["KVGATE_URL"]):
        async with kvgate.AsyncClient(url) as client:
            await client.run(stage)

    async def start_mock(self, write_reply, action_reply=b"+OK\r\n"):
        """Return the URL of a sidecar that answers one write with write_reply, or disconnects if that is None."""

        async def serve_connection(reader, writer):
            while data := await reader.read(65536):
                if b"KVGATE.ONCE" not in data and b"KVGATE.RESOLVE" not in data:
                    writer.write(b"+OK\r\n" * data.count(b"*"))
                elif write_reply is None:
                    break
                else:
                    writer.write(action_reply + write_reply)
            writer.close()

        server = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
        self.addCleanup(server.close)
        return f"redis://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def test_typed_results(self):
        stage, text, fields, items = kvgate.Stage(), *(str(uuid.uuid4()) for _ in range(3))
        cases = [
            (stage.get(text), None),
            (stage.set(text, b"\xff\r\n", ex=60), True),
            (stage.set(text, "other", nx=True), False),
            (stage.expire(text, 5, nx=True), False),
            (stage.write("APPEND", text, "!"), 4),
            (stage.get(text), b"\xff\r\n!"),
            (stage.delete(text), True),
            (stage.hset(fields, {"a": 1, "b": "2"}), 2),
            (stage.hincrby(fields, "a", 2), 3),
            (stage.hget(fields, "b"), b"2"),
            (stage.hdel(fields, "b"), 1),
            (stage.hgetall(fields), {b"a": b"3"}),
            (stage.rpush(items, "x", "y", "z"), 3),
            (stage.ltrim(items, -2, -1), True),
            (stage.lrange(items, 0, -1), [b"y", b"z"]),
            (stage.read("LLEN", items), 2),
        ]
        self.assertRaises(RuntimeError, cases[0][0].result)
        await self.run_stage(stage)
        self.assertEqual([call.result() for call, _ in cases], [expected for _, expected in cases])

    async def test_request_id_applies_once(self):
        request_id = kvgate.create_request_id()
        self.assertEqual(uuid.UUID(request_id).version, 7)
        for _ in range(2):
            stage = kvgate.Stage()
            count = stage.add_transaction(request_id).incrby(self.key)
            outcomes = [stage.resolve(resolved, self.key) for resolved in (request_id, kvgate.create_request_id())]
            await self.run_stage(stage)
            self.assertEqual([call.result() for call in (count, *outcomes)], [1, True, False])

    async def test_calls_fail_separately(self):
        stage = kvgate.Stage()
        count, wrong_type = stage.incrby(self.key), stage.add_transaction().hget(self.key, "a")
        transaction = stage.add_transaction()
        aborted = transaction.incrby(self.key)
        transaction.incrby("another partition")
        with self.assertRaises(kvgate.CommandError):
            await self.run_stage(stage)
        self.assertEqual(count.result(), 1)
        self.assertRaisesRegex(kvgate.CommandError, "^WRONGTYPE", wrong_type.result)
        self.assertRaisesRegex(kvgate.CommandError, "^CROSSSLOT", aborted.result)

    async def test_write_after_the_deadline_is_not_applied(self):
        late, stage = kvgate.Stage(), kvgate.Stage()
        late.incrby(self.key)
        with kvgate.start_action(timeout=0), self.assertRaises(kvgate.DeadlineExceededError):
            await self.run_stage(late)
        value = stage.get(self.key)
        await self.run_stage(stage)
        self.assertIsNone(value.result())

    async def test_stage_after_the_deadline_is_not_sent(self):
        stage, silent_url = kvgate.Stage(), await self.start_mock(b"")
        stage.incrby(self.key)
        with kvgate.start_action(timeout=0), self.assertRaises(kvgate.DeadlineExceededError):
            await self.run_stage(stage, silent_url)
        with kvgate.start_action(timeout=1), self.assertRaises(kvgate.OutcomeUnknownError):
            await self.run_stage(stage, silent_url)
        with kvgate.start_action(timeout=0), self.assertRaises(kvgate.OutcomeUnknownError):
            await self.run_stage(stage, silent_url)

    async def test_refusal_does_not_hide_an_earlier_unknown_outcome(self):
        overloaded_url = await self.start_mock(b"-OVERLOADED retry_after_ms=250 not applied\r\n")
        for write_reply in (None, b"", b"-OUTCOMEUNKNOWN request_id=x index=0 no quorum\r\n"):
            stage = kvgate.Stage()
            count = stage.incrby(str(uuid.uuid4()))
            with self.assertRaises(kvgate.OverloadedError) as raised:
                await self.run_stage(stage, overloaded_url)
            self.assertEqual(raised.exception.retry_after, 0.25)
            with kvgate.start_action(timeout=1), self.assertRaises(kvgate.OutcomeUnknownError):
                await self.run_stage(stage, await self.start_mock(write_reply))
            with self.assertRaises(kvgate.OutcomeUnknownError):
                await self.run_stage(stage, overloaded_url)
            await self.run_stage(stage)
            self.assertEqual(count.result(), 1)

    async def test_only_a_final_error_replaces_an_unknown_outcome(self):
        stage = kvgate.Stage()
        stage.write("EVALSHA", "0" * 40, 1, self.key)
        for write_reply, expected_type in (
            (b"-NOSCRIPT No matching script\r\n", kvgate.CommandError),
            (None, kvgate.OutcomeUnknownError),
            (b"-NOSCRIPT No matching script\r\n", kvgate.OutcomeUnknownError),
            (b"-ERR an earlier KVGATE.ACTION was refused\r\n", kvgate.OutcomeUnknownError),
            (b"-TRYAGAIN the script's keys have changed\r\n", kvgate.OutcomeUnknownError),
            (b"-FENCED the ID was resolved as not applied\r\n", kvgate.CommandError),
        ):
            with self.assertRaises(expected_type):
                await self.run_stage(stage, await self.start_mock(write_reply))

    async def test_write_that_has_run_and_failed_keeps_its_error(self):
        stage, check = kvgate.Stage(), kvgate.Stage()
        stage.write("EVAL", "redis.call('INCR', KEYS[1]) return redis.error_reply('LIMIT exceeded')", 1, self.key)
        refusal = b"-UNAVAILABLE retry_after_ms=1 not applied\r\n"
        for url in (os.environ["KVGATE_URL"], await self.start_mock(refusal), await self.start_mock(None)):
            with self.assertRaisesRegex(kvgate.CommandError, "^LIMIT"):
                await self.run_stage(stage, url)
        with kvgate.start_action(timeout=0), self.assertRaisesRegex(kvgate.CommandError, "^LIMIT"):
            await self.run_stage(stage)
        count = check.get(self.key)
        await self.run_stage(check)
        self.assertEqual(count.result(), b"1")

    async def test_write_that_has_failed_without_running_is_sent_again(self):
        stage = kvgate.Stage()
        count = stage.incrby(self.key)
        for write_reply in (
            b"-NOSCRIPT No matching script\r\n",
            b"-ERR namespace_not_found: namespace=default does not exist\r\n",
            b"-NOPERM the token may not write\r\n",
            b"-ERR an earlier KVGATE.ACTION of this connection was refused\r\n",
        ):
            with self.assertRaises(kvgate.CommandError):
                await self.run_stage(stage, await self.start_mock(write_reply))
        await self.run_stage(stage)
        self.assertEqual(count.result(), 1)

    async def test_rejected_connection_leaves_no_unknown_outcome(self):
        for reply, expected_type in (
            (b"-NOAUTH Authentication required.\r\n", kvgate.CommandError),
            (b"-ERR max number of clients reached\r\n", kvgate.UnavailableError),
        ):
            stage = kvgate.Stage()
            stage.incrby(self.key)
            with self.assertRaises(expected_type):
                await self.run_stage(stage, await self.start_mock(reply, action_reply=reply))
            # After KVGATE.ACTION has succeeded, the error says nothing about the next write.
            stage.incrby(str(uuid.uuid4()))
            with kvgate.start_action(timeout=1), self.assertRaises(kvgate.OutcomeUnknownError):
                await self.run_stage(stage, await self.start_mock(reply))

    async def test_error_of_a_script_that_has_written_is_no_refusal(self):
        for message in ("LOADING the history", "ERR max number of clients reached"):
            stage = kvgate.Stage()
            stage.write("EVAL", "redis.call('INCR', KEYS[1]) return redis.error_reply(ARGV[1])", 1, self.key, message)
            with kvgate.start_action(timeout=1), self.assertRaises((kvgate.CommandError, kvgate.OutcomeUnknownError)):
                await self.run_stage(stage)

    async def test_script_error_with_a_code_of_redis_cluster_is_a_command_error(self):
        script = "redis.call('INCR', KEYS[1]) return redis.error_reply(ARGV[1])"
        messages = ("MOVED to the archive", "ASK the user", "MOVED 1 localhost:1", "TRYAGAIN later")
        for message in (*messages, "LOADING the history", "ERR invalid password"):
            stage, check, key = kvgate.Stage(), kvgate.Stage(), str(uuid.uuid4())
            single = stage.write("EVAL", script, 1, key, message)
            nested = stage.add_transaction().write("EVAL", script, 1, key, message)
            for _ in range(2):
                with self.assertRaises(kvgate.CommandError):
                    await self.run_stage(stage)
                for call in (single, nested):
                    self.assertRaisesRegex(kvgate.CommandError, f"^{message}$", call.result)
            count = check.get(key)
            await self.run_stage(check)
            self.assertEqual(count.result(), b"2")

    async def test_unanswered_resolve_names_its_request_id(self):
        for reply in (None, b"-OUTCOMEUNKNOWN no quorum\r\n"):
            stage = kvgate.Stage()
            stage.resolve("earlier-id", self.key)
            with self.assertRaises(kvgate.OutcomeUnknownError) as raised:
                await self.run_stage(stage, await self.start_mock(reply))
            self.assertEqual(raised.exception.request_id, "earlier-id")

    async def test_refused_resolve_has_an_unknown_outcome(self):
        stage = kvgate.Stage()
        stage.resolve("earlier-id", self.key)
        with kvgate.start_action(timeout=0), self.assertRaises(kvgate.OutcomeUnknownError):
            await self.run_stage(stage)
        stage = kvgate.Stage()
        stage.resolve("earlier-id", self.key)
        with self.assertRaises(kvgate.OutcomeUnknownError):
            await self.run_stage(stage, await self.start_mock(b"-UNAVAILABLE retry_after_ms=1 not applied\r\n"))

    async def start_lossy_proxy(self, lost_reply):
        """Return the URL of a proxy that disconnects instead of forwarding lost_reply."""

        async def forward_bytes(reader, writer, is_lossy):
            while (data := await reader.read(65536)) and not (is_lossy and lost_reply in data):
                writer.write(data)
            writer.close()

        async def serve_connection(reader, writer):
            sidecar = urllib.parse.urlsplit(os.environ["KVGATE_URL"])
            upstream_reader, upstream_writer = await asyncio.open_connection(sidecar.hostname, sidecar.port)
            await asyncio.gather(
                forward_bytes(reader, upstream_writer, False), forward_bytes(upstream_reader, writer, True)
            )

        server = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
        self.addCleanup(server.close)
        return f"redis://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def test_second_run_does_not_read_its_own_later_write(self):
        for lost_reply, expected_type in ((b"1000", kvgate.UnavailableError), (b":1001", kvgate.OutcomeUnknownError)):
            setup, stage = kvgate.Stage(), kvgate.Stage()
            setup.set(self.key + "count", 1000)
            await self.run_stage(setup)
            reads = [stage.get(self.key + "count"), stage.add_transaction().get(self.key + "count")]
            count = stage.incrby(self.key + "count")
            with self.assertRaises(expected_type):
                await self.run_stage(stage, await self.start_lossy_proxy(lost_reply))
            for _ in range(2):
                await self.run_stage(stage)
                self.assertEqual([call.result() for call in (*reads, count)], [b"1000", b"1000", 1001])

    async def test_second_run_keeps_reads_before_a_kept_read_of_several_partitions(self):
        stage, update = kvgate.Stage(), kvgate.Stage()
        first, second = stage.get(self.key + "a"), stage.read("MGET", self.key + "a", "b" + self.key[1:])
        stage.incrby("b" + self.key[1:], 1001)
        with self.assertRaises(kvgate.OutcomeUnknownError):
            await self.run_stage(stage, await self.start_lossy_proxy(b":1001"))
        update.set(self.key + "a", 1)
        await self.run_stage(update)
        await self.run_stage(stage)
        self.assertEqual([first.result(), second.result()], [None, [None, None]])

    async def test_write_is_not_sent_after_a_failure_on_its_partition(self):
        for write_reply, expected_type in (
            (b"-UNAVAILABLE retry_after_ms=1 not applied\r\n", kvgate.UnavailableError),
            (b"-OUTCOMEUNKNOWN request_id=x index=0 no quorum\r\n", kvgate.OutcomeUnknownError),
            (b"-FENCED the ID was resolved as not applied\r\n", kvgate.CommandError),
        ):
            stage = kvgate.Stage()
            stage.set(self.key + "data", 1)
            ready = stage.set(f"ready{self.key}".encode(), 1)
            with self.assertRaises(expected_type):
                await self.run_stage(stage, await self.start_mock(write_reply))
            self.assertRaisesRegex(kvgate.UnavailableError, "not applied", ready.result)

    async def test_resolve_raises_the_error_of_a_failed_write(self):
        failing, stage, request_id = kvgate.Stage(), kvgate.Stage(), kvgate.create_request_id()
        failing.set(self.key, "text")
        failing.read("KVGATE.ONCE", request_id, "INCR", self.key)
        with self.assertRaises(kvgate.CommandError):
            await self.run_stage(failing)
        outcome = stage.resolve(request_id, self.key)
        await self.run_stage(stage)
        self.assertRaisesRegex(kvgate.CommandError, "not an integer", outcome.result)

    async def test_resent_transaction_ignores_the_script_cache_and_the_case_of_the_sha(self):
        request_id, stage = kvgate.create_request_id(), kvgate.Stage()
        sha = stage.read("SCRIPT", "LOAD", "return redis.call('INCR', KEYS[1])")
        await self.run_stage(stage)
        for _ in range(2):
            stage, flush = kvgate.Stage(), kvgate.Stage()
            count = stage.add_transaction(request_id).write("EVALSHA", sha.result().upper(), 1, self.key)
            await self.run_stage(stage)
            self.assertEqual(count.result(), 1)
            flush.read("SCRIPT", "FLUSH")
            await self.run_stage(flush)

    async def test_unsent_write_is_refused(self):
        stage = kvgate.Stage()
        stage.incrby(self.key)
        with socket.socket() as reserved, self.assertRaises(kvgate.UnavailableError):
            reserved.bind(("127.0.0.1", 0))
            await self.run_stage(stage, f"redis://127.0.0.1:{reserved.getsockname()[1]}")


class ClientTest(AsyncClientTest):
    async def run_stage(self, stage, url=os.environ["KVGATE_URL"]):
        with kvgate.Client(url) as client:
            await asyncio.to_thread(client.run, stage)


class ActionTest(unittest.IsolatedAsyncioTestCase):
    async def test_tasks_inherit_only_their_own_action(self):
        async def get_action_id():
            return get_action().build_command()[1]

        async def collect_action_ids():
            with kvgate.start_action():
                return set(await asyncio.gather(get_action_id(), get_action_id()))

        first, second = await asyncio.gather(collect_action_ids(), collect_action_ids())
        self.assertEqual((len(first), len(second), len(first | second)), (1, 1, 2))

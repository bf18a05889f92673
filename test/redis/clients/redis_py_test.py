"""Run by TestRedisPy, which sets REDIS_URL."""

import os
import unittest

import redis


class RESP2Test(unittest.TestCase):
    protocol = 2

    def setUp(self) -> None:
        self.client = redis.Redis.from_url(os.environ["REDIS_URL"], protocol=self.protocol, client_name="test")
        self.addCleanup(self.client.close)
        self.key = self.id()

    def test_strings(self) -> None:
        self.assertTrue(self.client.set(self.key, b"\x00\xff\r\n", ex=1000, nx=True))
        self.assertIsNone(self.client.set(self.key, "other", nx=True))
        self.assertEqual(self.client.set(self.key, "1", keepttl=True, get=True), b"\x00\xff\r\n")
        self.assertEqual(self.client.incrbyfloat(self.key, 0.5), 1.5)
        self.assertGreater(self.client.ttl(self.key), 500)
        self.assertEqual(self.client.mget(self.key, self.key + ":absent"), [b"1.5", None])

    def test_hashes(self) -> None:
        fields = {b"field-%d" % index: b"%d" % index for index in range(500)}
        self.assertEqual(self.client.hset(self.key, mapping=fields), 500)
        self.assertEqual(self.client.hgetall(self.key), fields)
        self.assertEqual(dict(self.client.hscan_iter(self.key, count=70)), fields)
        with self.assertRaisesRegex(redis.ResponseError, "WRONGTYPE"):
            self.client.get(self.key)

    def test_pipeline_larger_than_socket_buffers_in_both_directions(self) -> None:
        pipeline = self.client.pipeline(transaction=False)
        values = [b"%d" % index * 20_000 for index in range(300)]
        for index, value in enumerate(values):
            pipeline.set(f"{self.key}:{index}", value).get(f"{self.key}:{index}")
        self.assertEqual(pipeline.execute()[1::2], values)

    def test_transaction(self) -> None:
        first, second = f"{{{self.key}}}:first", f"{{{self.key}}}:second"
        self.assertEqual(self.client.pipeline().incr(first).expire(first, 100).get(second).execute(), [1, True, None])
        with self.assertRaisesRegex(redis.ResponseError, "different partitions"):
            self.client.pipeline().incr(first).incr(self.key).execute()
        self.assertEqual(self.client.get(first), b"1")

    def test_request_id(self) -> None:
        for _ in range(2):
            self.assertEqual(self.client.execute_command("KVGATE.ONCE", self.key, "INCR", self.key), 1)

    def test_introspection(self) -> None:
        self.assertEqual(self.client.info()["server_name"], "kvgate")
        self.assertEqual(self.client.command()["mset"]["step_count"], 2)


class RESP3Test(RESP2Test):
    protocol = 3


if __name__ == "__main__":
    unittest.main()

"""Run by TestPythonLibraries, which sets REDIS_URL."""

import os
import unittest
from concurrent.futures import ThreadPoolExecutor

import redis
from django.core.cache.backends.redis import RedisCache
from langchain_community.chat_message_histories import RedisChatMessageHistory

REDIS_URL = os.environ["REDIS_URL"]


class LibraryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = redis.Redis.from_url(REDIS_URL)
        self.addCleanup(self.client.close)
        self.key = self.id()

    def test_langchain_chat_history(self) -> None:
        history = RedisChatMessageHistory(self.key, url=REDIS_URL, ttl=1000)
        history.add_user_message("question")
        history.add_ai_message("answer")
        messages = RedisChatMessageHistory(self.key, url=REDIS_URL).messages
        self.assertEqual([(message.type, message.content) for message in messages], [("human", "question"), ("ai", "answer")])
        self.assertGreater(self.client.ttl(history.key), 500)
        history.clear()
        self.assertEqual(history.messages, [])

    def test_lock(self) -> None:
        lock, rival = self.client.lock(self.key, timeout=1000), self.client.lock(self.key)
        self.assertTrue(lock.acquire())
        self.assertFalse(rival.acquire(blocking=False))
        lock.extend(1000)
        self.assertGreater(self.client.ttl(self.key), 1500)
        lock.reacquire()
        self.assertLess(self.client.ttl(self.key), 1500)
        self.client.delete(self.key)
        self.assertTrue(rival.acquire(blocking=False))
        self.assertRaises(redis.exceptions.LockNotOwnedError, lock.release)
        rival.release()
        self.assertFalse(rival.locked())

    def test_lock_excludes_other_threads(self) -> None:
        def increment_counter(_: int) -> None:
            with self.client.lock(self.key + ":lock", timeout=1000, sleep=0.005):
                self.client.set(self.key, int(self.client.get(self.key) or 0) + 1)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(increment_counter, range(40)))
        self.assertEqual(self.client.get(self.key), b"40")

    def test_watch_loses_no_update(self) -> None:
        def increment_counter(pipeline: redis.client.Pipeline) -> None:
            count = int(pipeline.get(self.key) or 0)
            pipeline.multi()
            pipeline.set(self.key, count + 1)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda _: self.client.transaction(increment_counter, self.key), range(40)))
        self.assertEqual(self.client.get(self.key), b"40")

    def test_django_cache(self) -> None:
        cache = RedisCache(REDIS_URL, {"KEY_PREFIX": self.key})
        cache.set("settings", {"theme": "dark"})
        self.assertFalse(cache.add("settings", {}))
        self.assertEqual(cache.get_or_set("count", 1), 1)
        self.assertEqual(cache.incr("count", 4), 5)
        self.assertEqual(cache.get_many(["settings", "count", "absent"]), {"settings": {"theme": "dark"}, "count": 5})
        self.assertTrue(cache.touch("count", None))
        self.assertTrue(cache.delete("count"))
        self.assertNotIn("count", cache)

        tagged = {"{django}a": 1, "{django}b": 2}
        cache.set_many(tagged)
        self.assertEqual(cache.get_many(tagged), tagged)
        cache.delete_many(tagged)
        self.assertEqual(cache.get_many(tagged), {})

        self.assertRaisesRegex(redis.RedisError, "different partitions", cache.set_many, {"a": 1, "b": 2})
        self.assertRaisesRegex(redis.RedisError, "different partitions", cache.delete_many, ["a", "b"])
        self.assertRaisesRegex(redis.RedisError, "does not support", cache.clear)

    def test_django_cache_with_split_transactions(self) -> None:
        cache = RedisCache(REDIS_URL, {"KEY_PREFIX": self.key})
        # The pool has one connection, which the cache then reuses.
        cache._cache.get_client(write=True).execute_command("KVGATE.CROSSPARTITION", "SPLIT-TRANSACTIONS")
        values = {"a": 1, "b": 2}
        cache.set_many(values)
        self.assertEqual(cache.get_many(values), values)
        cache.delete_many(values)
        self.assertEqual(cache.get_many(values), {})


if __name__ == "__main__":
    unittest.main()

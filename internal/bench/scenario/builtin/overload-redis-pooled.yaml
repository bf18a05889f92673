# overload-redis with a pool that reuses its latest connection, as those of redis-py, go-redis and Jedis do.
# The pipelines of an action then mostly share a connection.
extends: overload-redis
burst: {redis_reuses_latest: true}

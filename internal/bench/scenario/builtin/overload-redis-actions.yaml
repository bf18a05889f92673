# overload-redis with clients that name their actions with KVGATE.ACTION.
extends: overload-redis
burst:
  redis_names_actions: true

# `redis` in about 3 minutes. The confirmation is too short for the definition of capacity.
extends: redis
warmup: 1s
duration: 5s
search: {step_duration: 2s, precision: 0.1, cooldown: 1s}

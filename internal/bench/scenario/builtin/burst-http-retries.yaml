# HTTP clients that send no timeout or action ID, and retry at once whatever the hint.
extends: burst-http
burst:
  http: {send_action_headers: false, send_timeout: false, max_attempts: 3}
  targets:
    broken_action_ratio: {max: 0.01}
    hint_ignoring_refusal_p99_ms: {max: 100}
    timeout_ratio: {max: 0.01}
    recovery_seconds: {max: 30}
    max_concurrency_ratio: {max: 2}

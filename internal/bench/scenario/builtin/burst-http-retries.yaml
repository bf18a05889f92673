# HTTP clients that send no timeout or action ID, and retry at once whatever the hint.
extends: burst-http
burst:
  http: {send_action_headers: false, send_timeout: false, max_attempts: 3}

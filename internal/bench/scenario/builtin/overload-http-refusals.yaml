# One tenant's 1,200 HTTP callers make one attempt per request, and send the next request at once.
extends: overload-http-flood
burst:
  source: {clients: 40, rate: 7000, max_outstanding_actions: 1200}
  http: {max_attempts: 1}

# overload-http-tenant with a deadline of 250 ms, which only the SDK sends.
extends: overload-http-tenant
action_timeout: 250ms

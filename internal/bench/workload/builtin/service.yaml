# chat as ordinary service code writes it: single calls from 30 goroutines, about 10 each, after a
# write to a rate-limit counter.
extends: chat
tenants: {count: 400, zipf_exponent: 0.99, multi_tenant_fraction: 0.1, tenants_per_action: 3}
action: {goroutines: 30, starts_with_write: true, writes: 14}
get_mix: {settings: 43, sessions: 10, counters: 3, absent: 14, shared: 10, flags: 20}
write_mix: {append: 4, ttl_overwrite: 5, conditional: 2, increment: 2, delete: 1, shared_put: 0.1}
flags: {keys: 200, updates_per_second: 10}

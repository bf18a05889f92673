# One put of 16 KiB.
extends: flat
action: {stages: 1, write_stages: 1, gets: 0, writes: 1}
shared: {keys: 1000, size: {bytes: 16384}, zipf_exponent: 0}

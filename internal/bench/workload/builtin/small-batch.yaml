# One stage of 10 gets.
extends: flat
action: {stages: 1, write_stages: 1, gets: 10, writes: 0}
shared: {keys: 10000}

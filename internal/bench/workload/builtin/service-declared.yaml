# The calls and keys of service, in a namespace whose shard key is the user and whose shared keys and flags are cached.
extends: service
declared: true

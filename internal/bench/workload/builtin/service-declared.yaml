# The calls and keys of service, in a namespace whose shard key is the user.
extends: service
declared: true

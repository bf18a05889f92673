# The calls and keys of chat, in a namespace whose shard key is the user and whose shared keys are cached.
extends: chat
declared: true

# The calls and keys of chat, in a namespace whose shard key is the user.
extends: chat
declared: true

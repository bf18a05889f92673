// Package chat tests the Python and Node packages and the chat backends of examples/chat against a real cluster.
package chat

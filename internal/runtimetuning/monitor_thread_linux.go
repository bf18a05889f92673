package runtimetuning

// The option activates monitor_thread_linux.c. A build without cgo has neither file.

// #cgo LDFLAGS: -Wl,--wrap=pthread_create
import "C"

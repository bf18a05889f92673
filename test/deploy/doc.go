// Package deploy tests the files in deploy/ by running the command lines and configuration files
// that they contain. Each machine or pod is a directory and a loopback address of its own; only
// paths and hosts are substituted, so the tests need no container runtime and no service manager.
package deploy

// Package adminclient calls the control plane: the status, bootstrap, changes of the cluster state, splits and recovery.
// The CLI, backups and the controller itself use it. A *wire.RequestError means that no attempt has changed anything.
package adminclient

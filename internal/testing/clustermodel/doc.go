// Package clustermodel imitates the reports of storage nodes and the effect of the controller's steps, without Raft or data.
package clustermodel

//go:build !linux

package runtimetuning

func adviseHugePages(int64) {}

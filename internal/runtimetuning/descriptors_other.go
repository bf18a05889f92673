//go:build !linux

package runtimetuning

func growDescriptorTable() {}

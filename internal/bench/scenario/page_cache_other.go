//go:build !linux

package scenario

const canEvictFiles = false

func evictFile(string) {}

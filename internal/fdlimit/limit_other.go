//go:build !unix

package fdlimit

// GetLimit returns FullLimit, because this system has no limit per process.
func GetLimit() int { return FullLimit }

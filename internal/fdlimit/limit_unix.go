//go:build unix

package fdlimit

import "syscall"

// maxLimit stands for an unlimited count.
const maxLimit = 1 << 24

// GetLimit returns the process's limit on open files. Go raises it to the hard limit at startup.
func GetLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return FullLimit
	}
	return int(min(limit.Cur, maxLimit))
}

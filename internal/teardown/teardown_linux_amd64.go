package teardown

import (
	"errors"
	"fmt"
	"math"
	"runtime"

	"golang.org/x/sys/unix"
)

// holderName is the second process's name, in the format of PR_SET_NAME.
var holderName = [16]byte([]byte("kvgate-teardown\x00"))

// cloneHolder starts a process that shares the address space, and exits at the end of file of
// readDescriptor. It returns the PID, or a negated errno.
func cloneHolder(readDescriptor int, name *[16]byte) int

// StartCleanupProcess lasts for the rest of the process's life. It needs Linux 5.9.
func StartCleanupProcess() error {
	// A holder that could not close its copies of the descriptors would keep them open.
	if err := unix.CloseRange(math.MaxUint32, math.MaxUint32, 0); err != nil {
		return fmt.Errorf("close_range: %w", err)
	}
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return fmt.Errorf("pipe2: %w", err)
	}
	// Only the exit of this process closes the write end.
	return errors.Join(startHolder(pipe[0]), unix.Close(pipe[0]))
}

// startHolder blocks every signal for the holder to inherit, because it has no stack for a handler.
func startHolder(readDescriptor int) (err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = math.MaxUint64
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &blocked, &previous); err != nil {
		return fmt.Errorf("block signals: %w", err)
	}
	if result := cloneHolder(readDescriptor, &holderName); result < 0 {
		err = fmt.Errorf("clone: %w", unix.Errno(-result))
	}
	return errors.Join(err, unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil))
}

package tailprobe

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

func setKernelSlices(isShort bool) {
	attributes := unix.SchedAttr{}
	if isShort {
		attributes.Runtime = 200_000
	}
	tasks, _ := os.ReadDir("/proc/self/task")
	for _, task := range tasks {
		id, _ := strconv.Atoi(task.Name())
		_ = unix.SchedSetAttr(id, &attributes, 0)
	}
}

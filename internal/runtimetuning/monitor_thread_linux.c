//go:build cgo

// Lowers the polling rate of the Go runtime's monitor thread, sysmon (journal/write-path.md).
//
// A system call in an idle process wakes that thread, which then sleeps for 20 us up to 50 times. A storage
// node syncs its log hundreds of times a second, so those sleeps were up to half of its context switches. The
// runtime has no setting for them, but a sleep may end late by its thread's timer slack. The monitor then takes
// the scheduler slot from a thread that is blocked in a system call after at most 2 ms instead of 0.15 ms.

#include <pthread.h>
#include <sys/prctl.h>

enum { MONITOR_TIMER_SLACK_NS = 1000 * 1000 };

int __real_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument);

// The linker's --wrap option routes pthread_create here. A thread inherits the slack of its creator, and changing
// it later from another thread needs a privilege. The monitor is the first thread that the runtime creates, and
// it creates others itself.
int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
	// The process has one thread during the first call, and only that call writes these.
	static int has_monitor;
	static unsigned long process_slack_ns;

	unsigned long own_slack_ns = prctl(PR_GET_TIMERSLACK, 0, 0, 0, 0), new_slack_ns = process_slack_ns;
	if (!has_monitor) {
		has_monitor = 1;
		process_slack_ns = own_slack_ns;
		new_slack_ns = MONITOR_TIMER_SLACK_NS;
	}
	// A sandbox that rejects prctl leaves every thread with the same slack.
	(void)prctl(PR_SET_TIMERSLACK, new_slack_ns, 0, 0, 0);
	int error = __real_pthread_create(thread, attributes, start, argument);
	(void)prctl(PR_SET_TIMERSLACK, own_slack_ns, 0, 0, 0);
	return error;
}

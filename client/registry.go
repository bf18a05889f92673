package client

import "sync"

// executionRegistry lists the running executions, so that Close can end them. Unlike context.AfterFunc,
// it allocates nothing. Its mutex is taken after an execution's.
type executionRegistry struct {
	mutex      sync.Mutex
	executions []*execution
}

func (r *executionRegistry) add(started *execution) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	started.registryIndex, r.executions = len(r.executions), append(r.executions, started)
}

func (r *executionRegistry) remove(completed *execution) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lastIndex := len(r.executions) - 1
	moved := r.executions[lastIndex]
	r.executions[completed.registryIndex], moved.registryIndex = moved, completed.registryIndex
	r.executions[lastIndex], r.executions = nil, r.executions[:lastIndex]
}

// abortAll must follow the closing of the fleet, which ends any execution that starts later.
func (r *executionRegistry) abortAll() {
	r.mutex.Lock()
	running := append([]*execution(nil), r.executions...)
	r.mutex.Unlock()
	for _, run := range running {
		run.abort(ErrClosed)
	}
}

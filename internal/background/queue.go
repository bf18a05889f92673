package background

import "sync"

// A Queue runs jobs in order on one goroutine, so together they take at most one CPU and one scheduler slot. That
// goroutine exists only while there are jobs. The zero value is an empty queue.
type Queue struct {
	mutex sync.Mutex
	// jobs starts with the running job.
	jobs []Job
}

// A Job returns soon after its slice is used up, and adds itself again if it has work left.
type Job func(*Slice)

// Add never blocks. The owner of job must bound how often it is in the queue.
func (q *Queue) Add(job Job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.jobs = append(q.jobs, job); len(q.jobs) == 1 {
		go q.runJobs(job)
	}
}

func (q *Queue) runJobs(job Job) {
	for slice := new(Slice); job != nil; job = q.finishJob() {
		slice.YieldIfUsedUp()
		job(slice)
	}
}

// finishJob returns the next job, or nil.
func (q *Queue) finishJob() Job {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.jobs[0] = nil
	if q.jobs = q.jobs[1:]; len(q.jobs) == 0 {
		return nil
	}
	return q.jobs[0]
}

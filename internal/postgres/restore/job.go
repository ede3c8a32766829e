package restore

import (
	"context"
	"strings"

	"cellmend/api"
	"cellmend/internal/postgres/pgbackrest"
)

// Job is a step that goes on in the background. A nil one has never begun.
type Job struct {
	Progress pgbackrest.Progress

	id     uint64
	point  *api.RestorePoint
	past   past
	cancel context.CancelFunc
	// failure is set before ended is closed.
	failure error
	ended   chan struct{}
}

// Begin starts the work that a request asks for, and names its first step.
func Begin(ctx context.Context, request *api.RestoreStepRequest, step string, work func(context.Context, *Job) error) *Job {
	j := &Job{id: request.GetId(), point: request.GetPoint(), past: pastIn(request), ended: make(chan struct{})}
	ctx, j.cancel = context.WithCancel(ctx)
	j.Progress.Begin(step)
	go func() {
		defer close(j.ended)
		defer j.cancel()
		j.failure = work(ctx, j)
	}()
	return j
}

// Serves reports whether it was begun for the request with that id.
func (j *Job) Serves(id uint64) bool { return j != nil && j.id == id }

// Running reports whether it has begun, and not ended.
func (j *Job) Running() bool {
	if j == nil {
		return false
	}
	select {
	case <-j.ended:
		return false
	default:
		return true
	}
}

// Cancel is Stop, without the wait.
func (j *Job) Cancel() { j.cancel() }

// Stop returns once it has ended.
func (j *Job) Stop() {
	if j != nil {
		j.cancel()
		<-j.ended
	}
}

// Report gives its work, or else any failure.
func (j *Job) Report() *api.Preparation {
	report := new(api.Preparation)
	if j.Running() {
		report.Work = j.Progress.Work()
	} else if j != nil && j.failure != nil {
		report.Failure = strings.ToValidUTF8(j.failure.Error(), "?")
	}
	return report
}

package server

import (
	"context"
	"maps"
)

// turns orders the jobs for each process. It holds the last job of each, as a context that ends with it.
type turns map[uint32]context.Context

// next returns a function that does a job once the earlier jobs for its process have ended.
func (t turns) next(pid uint32, job func()) func() {
	maps.DeleteFunc(t, func(_ uint32, last context.Context) bool { return last.Err() != nil })
	earlier := t[pid]
	this, end := context.WithCancel(context.Background())
	t[pid] = this
	return func() {
		defer end()
		if earlier != nil {
			<-earlier.Done()
		}
		job()
	}
}

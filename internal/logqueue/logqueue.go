// Package logqueue stands between a process and its log, so that a reader or a disk
// that has stopped costs lines, and never holds up the process.
package logqueue

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// maxBytes of lines may wait. Later ones are dropped and counted.
	maxBytes = 1 << 20
	// flushPatience is how long a process that is ending waits for its log.
	flushPatience = time.Second
)

// Queue is an io.Writer that takes one line in each call, and never waits. It is safe for concurrent use.
type Queue struct {
	out io.Writer

	mu      sync.Mutex
	lines   [][]byte
	bytes   int
	dropped int
	// drained is closed when the goroutine that writes has ended, and is nil while there is none.
	drained chan struct{}
}

// New returns a Queue in front of a log of JSON lines.
func New(out io.Writer) *Queue { return &Queue{out: out} }

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxBytes {
		q.dropped++
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, slices.Clone(line)), q.bytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		for _, line := range lines {
			_, _ = q.out.Write(line) // there is nowhere else to say so
		}
	}
}

// take returns all that waits. If nothing does, its caller must end.
func (q *Queue) take() [][]byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines := q.lines
	if q.dropped > 0 {
		const notice = `{"time":%q,"level":"WARN","msg":"log lines were dropped, since the log took none","lines":%d}` + "\n"
		lines = append(lines, fmt.Appendf(nil, notice, time.Now().Format(time.RFC3339Nano), q.dropped))
	}
	if q.lines, q.bytes, q.dropped = nil, 0, 0; len(lines) == 0 {
		close(q.drained)
		q.drained = nil
	}
	return lines
}

// Flush waits for the lines to be written, but not for long.
func (q *Queue) Flush() {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushPatience):
		}
	}
}

// Sync is Flush, as zap calls it before it ends a process.
func (q *Queue) Sync() error {
	q.Flush()
	return nil
}

package logins

import (
	"context"
	"sync"
)

// Questions runs logins' queries on one session, one at a time, so that a storm of logins does not hold up that session's other users.
// Logins that wait with the same query share its answer. None gets an answer whose query began before it asked.
type Questions struct {
	ask func(query string) ([]string, error)
	// turn has a value while a query runs.
	turn chan struct{}

	mu sync.Mutex
	// waiting has the queries that have yet to begin.
	waiting map[string]*question
}

type question struct {
	askers   int
	answered chan struct{}
	row      []string
	err      error
}

// NewQuestions takes the function that runs a query, and returns its first row.
func NewQuestions(ask func(query string) ([]string, error)) *Questions {
	return &Questions{ask: ask, turn: make(chan struct{}, 1), waiting: map[string]*question{}}
}

// Ask returns a query's first row, which the caller must not change. A login whose ctx ends gives up its place, unless its query has begun.
func (q *Questions) Ask(ctx context.Context, query string) ([]string, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	mine := q.join(query)
	defer q.leave(query, mine)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-mine.answered:
	case q.turn <- struct{}{}:
		// Whoever began it earlier has answered it too, before giving up the turn.
		if q.begin(query, mine) {
			mine.row, mine.err = q.ask(query)
			close(mine.answered)
		}
		<-q.turn
	}
	return mine.row, mine.err
}

func (q *Questions) join(query string) *question {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting[query] == nil {
		q.waiting[query] = &question{answered: make(chan struct{})}
	}
	q.waiting[query].askers++
	return q.waiting[query]
}

// begin reports whether the question was still waiting. Later logins can't join it.
func (q *Questions) begin(query string, mine *question) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting[query] != mine {
		return false
	}
	delete(q.waiting, query)
	return true
}

func (q *Questions) leave(query string, mine *question) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if mine.askers--; mine.askers == 0 && q.waiting[query] == mine {
		delete(q.waiting, query)
	}
}

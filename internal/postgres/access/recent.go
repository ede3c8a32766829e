package access

import (
	"context"
	"sync"
	"time"
)

// A gateway brings a pooled session back to a port again and again, and each time it is judged as a login is. So those judgements
// share their answers from the catalog, for as long as the log has no commit that could change them.
const (
	// RecentFor bounds an answer's age, since a password also expires with no commit.
	RecentFor = time.Second
	maxRecent = 4096
)

type unchangedKey struct{}

// UnchangedSince returns a context under which AskForLogin may give a recent answer. The time is when the server showed the last
// change of the roles or the databases, which must be at least RecentFor ago.
func UnchangedSince(ctx context.Context, since time.Time) context.Context {
	return context.WithValue(ctx, unchangedKey{}, since)
}

// recentAnswers has the latest answer to each query. The zero value is empty.
type recentAnswers struct {
	mu      sync.Mutex
	answers map[string]recentAnswer
}

type recentAnswer struct {
	row []string
	// since is that of its context.
	since, asked time.Time
}

func (r *recentAnswers) ask(ctx context.Context, query string, anew func(context.Context, string) ([]string, error)) ([]string, error) {
	since, allowed := ctx.Value(unchangedKey{}).(time.Time)
	if !allowed {
		return anew(ctx, query)
	}
	asked := time.Now()
	r.mu.Lock()
	last := r.answers[query]
	if r.mu.Unlock(); last.since.Equal(since) && asked.Sub(last.asked) < RecentFor {
		return last.row, nil
	}
	row, err := anew(ctx, query)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers == nil || len(r.answers) >= maxRecent {
		r.answers = map[string]recentAnswer{}
	}
	r.answers[query] = recentAnswer{row, since, asked}
	return row, nil
}

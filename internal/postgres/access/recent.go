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
	if row, found := r.get(ctx, query); found {
		return row, nil
	}
	asked := time.Now()
	row, err := anew(ctx, query)
	if err == nil {
		r.put(ctx, query, row, asked)
	}
	return row, err
}

func (r *recentAnswers) get(ctx context.Context, query string) (row []string, found bool) {
	since, allowed := ctx.Value(unchangedKey{}).(time.Time)
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.answers[query]
	return last.row, allowed && last.since.Equal(since) && time.Since(last.asked) < RecentFor
}

func (r *recentAnswers) put(ctx context.Context, query string, row []string, asked time.Time) {
	since, allowed := ctx.Value(unchangedKey{}).(time.Time)
	if !allowed {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers == nil || len(r.answers) >= maxRecent {
		r.answers = map[string]recentAnswer{}
	}
	r.answers[query] = recentAnswer{row, since, asked}
}

// AdmittedLately reports whether NoteAdmitted has recently had the same text, under a context from UnchangedSince with the same time.
func (k *Keeper) AdmittedLately(ctx context.Context, admission string) bool {
	_, found := k.admitted.get(ctx, admission)
	return found
}

// NoteAdmitted takes a text that stands for all that a client was judged by. It ignores an empty one.
func (k *Keeper) NoteAdmitted(ctx context.Context, admission string) {
	if admission != "" {
		k.admitted.put(ctx, admission, nil, time.Now())
	}
}

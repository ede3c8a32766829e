package access

import (
	"context"
	"math"
	"sync"
	"time"
)

// Logins share their answers from the catalog, for as long as the log has no commit that could change them. So do the pooled sessions
// that a gateway brings back to a port again and again, which are judged as a login is.
const (
	// RecentFor bounds the age of what can also change with no commit. Only a session that is coming back is judged by such an answer.
	RecentFor = time.Second
	// The rest lasts until a commit outdates it, as in the server's own caches. So a promoted standby has its answers at once.
	keptFor   = time.Duration(math.MaxInt64)
	maxRecent = 4096
)

type unchangedKey struct{}

type unchanged struct {
	since     func() (time.Time, bool)
	returning bool
}

// UnchangedSince returns a context under which AskForLogin may give an earlier answer. returning says that the client has logged in before.
// since gives the time when the server showed the last change of the roles or the databases, unless another may be under way.
// It is called for each answer, since a login may wait for a standby to catch up in between.
func UnchangedSince(ctx context.Context, since func() (time.Time, bool), returning bool) context.Context {
	return context.WithValue(ctx, unchangedKey{}, unchanged{since, returning})
}

// catalogState stands for the catalog as it is now, if that is known.
type catalogState struct {
	since time.Time
	known bool
}

func stateUnder(ctx context.Context) (state catalogState) {
	if under, found := ctx.Value(unchangedKey{}).(unchanged); found {
		state.since, state.known = under.since()
	}
	return state
}

// passingAge is how old an answer may be that can change with no commit.
func passingAge(ctx context.Context) time.Duration {
	if known, _ := ctx.Value(unchangedKey{}).(unchanged); known.returning {
		return RecentFor
	}
	return 0
}

// recentAnswers has the latest answer to each query. The zero value is empty.
type recentAnswers struct {
	mu      sync.Mutex
	answers map[string]recentAnswer
}

type recentAnswer struct {
	row   []string
	state catalogState
	asked time.Time
}

func (r *recentAnswers) ask(ctx context.Context, query string, age time.Duration, anew func(context.Context, string) ([]string, error)) ([]string, error) {
	if age == 0 {
		return anew(ctx, query)
	}
	state := stateUnder(ctx)
	if row, found := r.get(state, query, age); found {
		return row, nil
	}
	asked := time.Now()
	row, err := anew(ctx, query)
	if err == nil {
		r.put(query, recentAnswer{row, state, asked})
	}
	return row, err
}

func (r *recentAnswers) get(state catalogState, query string, age time.Duration) (row []string, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.answers[query]
	return last.row, state.known && last.state == state && time.Since(last.asked) < age
}

func (r *recentAnswers) put(query string, answer recentAnswer) {
	if !answer.state.known {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers == nil || len(r.answers) >= maxRecent {
		r.answers = map[string]recentAnswer{}
	}
	r.answers[query] = answer
}

// AdmittedLately reports whether NoteAdmitted has recently had the same text, under a context from UnchangedSince with the same time.
func (k *Keeper) AdmittedLately(ctx context.Context, admission string) bool {
	if admission == "" {
		return false
	}
	_, found := k.admitted.get(stateUnder(ctx), admission, passingAge(ctx))
	return found
}

// NoteAdmitted takes a text that stands for all that a client was judged by. It ignores an empty one.
func (k *Keeper) NoteAdmitted(ctx context.Context, admission string) {
	if admission != "" {
		k.admitted.put(admission, recentAnswer{state: stateUnder(ctx), asked: time.Now()})
	}
}

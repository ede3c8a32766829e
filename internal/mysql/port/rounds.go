package port

import (
	"context"
	"sync"
)

// rounds runs a check for as long as anyone wants it, one at a time. A round serves all who asked before it began.
type rounds struct {
	check  func(context.Context) error
	wanted chan struct{}

	mu sync.Mutex
	// waiting has at most one entry for each session.
	waiting []func(error)
}

func newRounds(check func(context.Context) error) *rounds {
	return &rounds{check: check, wanted: make(chan struct{}, 1)}
}

// afterNext has then called, on another goroutine, with the outcome of a round that begins after the call.
func (r *rounds) afterNext(then func(error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// The channel is empty whenever nobody waits.
	if r.waiting = append(r.waiting, then); len(r.waiting) == 1 {
		r.wanted <- struct{}{}
	}
}

func (r *rounds) run(ctx context.Context) {
	for {
		select {
		case <-r.wanted:
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		served := r.waiting
		r.waiting = nil
		r.mu.Unlock()
		outcome := r.check(ctx)
		for _, then := range served {
			then(outcome)
		}
	}
}

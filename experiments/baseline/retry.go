package main

import (
	"errors"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/store"
)

// retrying is a store.Global that hides outages from the agent. So no backlog is
// ranked or paced: every agent that sees a dead primary keeps trying for its lock.
type retrying struct {
	store.Global
	s     sched.Scheduler
	pause time.Duration
}

// Health implements store.Global.
func (retrying) Health() *api.StoreHealth { return &api.StoreHealth{Up: true} }

// Reserve implements store.Global.
func (r retrying) Reserve(claim store.Claim) (store.Reservation, error) {
	reservation, err := r.Global.Reserve(claim)
	if errors.Is(err, store.ErrUnavailable) {
		r.s.Sleep(sched.Jitter(r.s, r.pause))
	}
	return reservation, err
}

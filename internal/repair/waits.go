package repair

import (
	"slices"
	"time"

	"cellmend/api"
)

// These name the parts of a pause that are outside the term change that ended it. docs/monitoring.md explains them.
const (
	StepEarlierTerm = "earlier term"
	StepDetection   = "detection"
	StepTurn        = "wait for its turn"
	StepGlobalStore = "wait for the global store"
	StepLock        = "wait for the lock"
	StepHold        = "wait for a hold"
	StepMode        = "wait for the mode"
	StepBackoff     = "back-off"
	StepAnswers     = "wait for enough answers"
	StepOperator    = "wait for an operator"
	StepAttempts    = "earlier attempts"
	StepOpening     = "database opening"
)

// maxWaits bounds the Waits of a fault that lasts for days.
const maxWaits = 64

// Waits lists what kept a fault from its term change, oldest first and with no gaps.
type Waits []wait

type wait struct {
	name   string
	length time.Duration
}

// Add returns the waits with one more, and leaves the receiver as it was.
func (ws Waits) Add(name string, length time.Duration) Waits {
	if n := len(ws); n > 0 && ws[n-1].name == name {
		ws, length = ws[:n-1], length+ws[n-1].length
	}
	if len(ws) >= maxWaits {
		ws = ws.totals()
	}
	return append(slices.Clip(ws), wait{name, length})
}

// totals has each name once, where it first came.
func (ws Waits) totals() (totals Waits) {
	for _, w := range ws {
		if i := slices.IndexFunc(totals, func(t wait) bool { return t.name == w.name }); i >= 0 {
			totals[i].length += w.length
		} else {
			totals = append(totals, w)
		}
	}
	return totals
}

// last returns the waits that fill a final stretch of time. If they are too short, one with the given name comes before them.
func (ws Waits) last(stretch time.Duration, unseen string) Waits {
	for i, w := range slices.Backward(ws) {
		if w.length >= stretch {
			return slices.Concat(Waits{{w.name, stretch}}, ws[i+1:])
		}
		stretch -= w.length
	}
	return slices.Concat(Waits{{unseen, stretch}}, ws)
}

func (ws Waits) steps() (steps []*api.Step) {
	for _, w := range ws.totals() {
		if micros := w.length.Microseconds(); micros > 0 {
			steps = append(steps, &api.Step{Name: w.name, Micros: micros, Outside: true})
		}
	}
	return steps
}

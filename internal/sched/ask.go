package sched

import "context"

// Ask runs a question that needs the turn and may yield, and returns its answer. It returns false if ctx ends or the scheduler stops first.
// A coroutine can't be cancelled, so the question must end by a timeout of its own.
func Ask[T any](ctx context.Context, s *Real, question func() T) (answer T, answered bool) {
	answers := make(chan T, 1)
	go func() {
		defer close(answers)
		_ = s.Enter(func() { answers <- question() }) // a stop leaves it unanswered
	}()
	select {
	case answer, answered = <-answers:
	case <-ctx.Done():
	}
	return answer, answered
}

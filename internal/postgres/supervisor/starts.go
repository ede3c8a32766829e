package supervisor

import (
	"errors"
	"fmt"
	"time"

	"cellmend/internal/postgres/server"
)

// MaxFailedStarts is how often a server may exit, or its replay get stuck, before it has answered
// for steadyAfter, until its data counts as damaged. That also takes evidence that the data is the cause.
const MaxFailedStarts = 3

// Starts remembers how the latest runs of a server on the same data have ended. Its owner guards it.
type Starts struct {
	// Failed counts the runs in a row that ended before the server answered, or soon after.
	Failed int
	// Failure is why the server last stopped or did not start, until one answers.
	Failure error
}

// Note takes the end of a run, with its last status.
func (s *Starts) Note(last Status, fault Fault, why error) {
	crashed := fault == Exited || fault == ReplayStuck
	steady := last.Up && (!crashed || time.Since(last.UpSince) > steadyAfter)
	if s.Failed++; steady || fault == "" {
		s.Failed = 0
	}
	if errors.Is(why, server.ErrDamaged) {
		s.Failed = MaxFailedStarts // another try would show nothing new
	} else if fault == ReplayStuck && s.Failed >= MaxFailedStarts {
		why = fmt.Errorf("%w: at each start, %w", server.ErrDamaged, why)
	}
	if fault != "" {
		s.Failure = why
	}
}

// Hopeless returns why the server keeps failing, if the cause is in its data.
func (s *Starts) Hopeless() error {
	if s.Failed >= MaxFailedStarts && BlamesData(s.Failure) {
		return s.Failure
	}
	return nil
}

// BlamesData reports whether the reason that a server stopped is evidence against its data.
func BlamesData(failure error) bool {
	return errors.Is(failure, server.ErrDamaged) || server.BlamesData(failure)
}

package gateway

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	"cellmend/internal/sched"
)

// SurveyLoop names the reading of idle sessions' state, for a sched.Stepper. Each round reads one session.
const SurveyLoop sched.Loop = "survey of idle sessions"

const (
	// Reading a session's state costs its server as much as ten writes, so the budget is the gateway's, and does not grow with the fleet.
	surveysPerSecond = 10
	// Any idle session may have one of the first freeSurveys. The next scarceSurveys go to ones that have been idle ever longer.
	freeSurveys, scarceSurveys = 200, 100
	// The time demanded doubles this often on the way through the scarce ones.
	idlenessDoubles = 8
)

// surveyBudget decides which idle sessions have their state read. A request makes a reading worthless, and the longer a session
// has been idle, the longer it is likely to stay so. See journal/postgres-fleet.md.
type surveyBudget struct{ left *rate.Limiter }

func newSurveyBudget() surveyBudget {
	return surveyBudget{rate.NewLimiter(surveysPerSecond, freeSurveys+scarceSurveys)}
}

func (b surveyBudget) allow(now time.Time, idleFor time.Duration) bool {
	scarcity := 1 - b.left.TokensAt(now)/scarceSurveys
	if scarcity > 0 && idleFor.Seconds() < math.Exp2(scarcity*idlenessDoubles)/2 {
		return false
	}
	return b.left.AllowN(now, 1)
}

// MaySurvey implements mover. In a storm of logins, surveys took half of the server's time, so they wait for its end.
func (s *session) MaySurvey(idleFor time.Duration) bool {
	return !s.Stepper.Skips(SurveyLoop) && !s.places.inStorm(s.to.shard) && s.surveys.allow(time.Now(), idleFor)
}

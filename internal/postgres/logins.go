package postgres

import (
	"context"
	"time"

	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/logins"
	"cellmend/internal/postgres/server"
)

// loginsStuckAfter is how long logins may wait, with none getting on, before their primary is reported as taking no new client.
const loginsStuckAfter = 2 * time.Second

// loginSteps are the points at which the engine can make a client's login wait.
type loginSteps struct{ rules, defaults, entrance *logins.Step }

func newLoginSteps(e *Engine) loginSteps {
	step := func() *logins.Step { return logins.NewStep(loginsStuckAfter, func() { e.announce(func() {}) }) }
	return loginSteps{step(), step(), step()}
}

// heldUp says why a primary's logins get nowhere, or returns "".
func (s loginSteps) heldUp(stage termStage) string {
	switch {
	case stage != termOpen:
		return "it has just been promoted, and is not yet ready for logins"
	case s.entrance.Stuck():
		return "logins wait while the sequences of their database are passed over"
	case s.rules.Stuck() || s.defaults.Stuck():
		return "logins wait for the server's answer about their roles and access rules"
	}
	return ""
}

// timedPort is the port, with its clients' waits counted.
type timedPort struct{ port }

func (p timedPort) Admit(ctx context.Context, client front.Client) (gate front.Gate, err error) {
	if isPeer(client) {
		return p.port.Admit(ctx, client) // a rebuild waits for a check of the files, which no client does
	}
	err = p.e.logins.rules.Pass(func() error { gate, err = p.port.Admit(ctx, client); return err })
	return gate, err
}

func (p timedPort) Defaults(ctx context.Context, client front.Client) (defaults front.Defaults, err error) {
	err = p.e.logins.defaults.Pass(func() error { defaults, err = p.port.Defaults(ctx, client); return err })
	return defaults, err
}

// timedEntrance is an entrance, with its clients' waits counted.
type timedEntrance struct {
	server.Entrance
	step *logins.Step
}

func (t timedEntrance) Admit(ctx context.Context, entrant server.Entrant) error {
	admit := func() error { return t.Entrance.Admit(ctx, entrant) }
	if !entrant.Client {
		return admit()
	}
	return t.step.Pass(admit)
}

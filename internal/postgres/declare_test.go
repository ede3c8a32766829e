package postgres

import (
	"testing"

	"cellmend/api"
	"cellmend/internal/engine"
)

func TestTrialThatShutsTheGuardOutIsUndone(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	if b.engine.home.Version(currentData) < 17 {
		t.Skip("transaction_timeout came with PostgreSQL 17")
	}
	declare := func(d *api.Declaration) {
		must(t, b.do(func() error { return b.engine.Features().Declarer.Declare(d) }))
	}
	// A login takes longer than the timeout, however quick the machine.
	declare(&api.Declaration{Revision: 1, Settings: []string{"transaction_timeout=1", "post_auth_delay=1"}, TrialOn: "b"})
	stop()
	b.stop()
	b.start()
	replicate(a, b)
	b.onceOpen("the server refuses its guard", func() bool { return b.state().Why(engine.Stopped) != "" })
	declare(&api.Declaration{Revision: 2})
	b.shows("")
}

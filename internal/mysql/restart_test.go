package mysql

import (
	"testing"
)

func TestCrashedPrimaryGoesOnInItsTerm(t *testing.T) {
	p := newPair(t)
	a := p.primary
	term := a.State().End.Term
	var book ledger
	for range 2 {
		stop := book.write(a)
		acknowledged := book.count()
		await(t, "writes are acknowledged", func() bool { return book.count() > acknowledged+20 })
		a.server().Kill()
		await(t, "it can be restarted", func() bool { return a.State().Restartable })
		stop()
		a.do(func() error { return a.RestartServer(term) })
		if state := a.State(); state.Applied != 0 || len(state.Settings.GetDrifted()) == 0 || state.Restartable {
			t.Fatalf("a server that is being restarted is not shown as down: %+v", state)
		}
		await(t, "it takes writes again", func() bool { return a.State().Opened == term })
		book.check(a)
	}
	p.expectAlike()
}

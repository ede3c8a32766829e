package postgres

import (
	"testing"

	"cellmend/internal/engine"
)

func TestStandbyThatIsPromotedByHandKeepsItsDataAndCanLead(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	query(t, a.connect(), insert("paid"))
	b.shows("paid")
	stop()
	b.misconfigure("read-only", "no")
	eventually(t, "the server has stopped", func() bool { return len(b.state().Settings.GetDrifted()) > 0 })
	if state := b.state(); state.Why(engine.Unready) != "" {
		t.Fatalf("it has given up its data: %s", state.Why(engine.Stopped))
	}
	b.follow(a)
	a.stop()
	b.lead(3)
	if got := b.apart("select string_agg(v, ' ') from public.t"); got != "paid" {
		t.Errorf("as a primary it has %q", got)
	}
}

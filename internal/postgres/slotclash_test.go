package postgres

import (
	"fmt"
	"testing"

	"cellmend/internal/postgres/slots"
)

func TestPromotionGivesNoStandbysConsumerThePrimarysSlot(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	if b.engine.home.Version(currentData) < slots.OnStandbysSince {
		t.Skip("this PostgreSQL makes no slot on a standby")
	}
	b.hasReplayed(a)
	made := begin(t, b.connect(), createSlot)
	eventually(t, "the standby has made its slot", func() bool {
		a.run("select pg_log_standby_snapshot()", "select pg_logical_emit_message(true, 'test', '')")
		select {
		case <-made:
			return true
		default:
			return false
		}
	})
	a.run(insert("one"))
	a.consume()
	passesOn(a, b)
	b.shows("one")
	b.offers("one")
	eventually(t, "the standby says that it can't keep the slot", func() bool { return len(b.state().Slots) == 0 && b.alerts("of the same name") })
	stop()
	failOver(a, b, 2)
	if rows := <-begin(t, b.connect(), fmt.Sprintf(changesOf, "peek")); rows != "error" {
		t.Errorf("the slot gave %q", rows)
	}
}

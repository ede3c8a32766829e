package readgate

import (
	"testing"
	"time"

	"cellmend/internal/sched/schedtest"
)

func TestASuspensionEndsAPrimarysLease(t *testing.T) {
	t.Parallel()
	g := &Gate{serving: true, leased: time.Now().Add(time.Minute)}
	if !g.holdsLease() {
		t.Fatal("it has no lease before the suspension")
	}
	if g.leased = schedtest.BeforeSuspension(t, g.leased, time.Hour); g.holdsLease() {
		t.Error("it still has its lease")
	}
}

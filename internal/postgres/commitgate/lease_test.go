package commitgate

import (
	"testing"
	"time"
	"unsafe"
)

// beforeSuspension returns t as it would be if the machine had since been suspended for an hour: that much earlier by the wall clock alone.
func beforeSuspension(test *testing.T, t time.Time) time.Time {
	earlier := t.Add(-time.Hour)
	(*struct {
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&earlier)).monotonic += time.Hour
	if earlier.Sub(t) != 0 || t.Round(0).Sub(earlier) != time.Hour {
		test.Fatal("a time.Time is no longer laid out as this test expects")
	}
	return earlier
}

func TestASuspensionEndsAPrimarysLease(t *testing.T) {
	t.Parallel()
	g := &Gate{serving: true, leased: time.Now().Add(time.Minute)}
	if !g.holdsLease() {
		t.Fatal("it has no lease before the suspension")
	}
	if g.leased = beforeSuspension(t, g.leased); g.holdsLease() {
		t.Error("it still has its lease")
	}
}

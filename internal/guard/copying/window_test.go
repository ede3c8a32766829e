package copying

import (
	"testing"
	"time"
)

// widest returns the most bytes of runs that are under way in a long copy whose answers come at once, with a share of their bytes.
func widest(roundTrip time.Duration, share float64) (most int) {
	w := newWindow(roundTrip)
	for range 100 {
		var covered, reserved []int
		for all := 0; w.hasRoom(); most = max(most, all) {
			r := run{0, uint64(w.nextRun(largestWindow))}
			covered, reserved = append(covered, r.blocks()*blockBytes), append(reserved, w.reserve(r))
			all += r.blocks() * blockBytes
		}
		for i, bytes := range covered {
			w.note(trip{covered: bytes, wire: int(share * float64(bytes)), took: roundTrip, onLink: roundTrip})
			w.release(reserved[i])
		}
	}
	return most
}

func TestACopyHoldsOnlyAsMuchAsItsDistanceNeeds(t *testing.T) {
	for _, share := range []float64{1, 0.01} {
		if near := widest(200*time.Microsecond, share); near > 8<<20 {
			t.Errorf("a near copy that sends %v of its bytes has %d under way", share, near)
		}
		if far := widest(60*time.Millisecond, share); far != largestWindow {
			t.Errorf("a far copy that sends %v of its bytes has %d under way", share, far)
		}
	}
}

package history

import (
	"maps"
	"slices"
	"time"
)

// Tally is the judgement of one machine's operations. It stands in for them
// where they are too many to gather.
type Tally struct {
	Ops int64 `json:"ops"`
	// Shards counts the load's writes, without probes and preloads.
	Shards map[string]Writes `json:"shards"`
	// Judged counts the acknowledged writes of every kind that were read back.
	Judged int64 `json:"judged"`
	Lost   int64 `json:"lost"`
	Reads  int64 `json:"reads"`
	// Linearized counts the operations that Porcupine put in order.
	Linearized int64 `json:"linearized"`
	// First and Last are when the load's first and last writes were due.
	First   int64     `json:"first"`
	Last    int64     `json:"last"`
	Latency Histogram `json:"latency"`
	Rate    Series    `json:"rate"`
	// Broken and Unclear hold the first few findings of each kind.
	Broken  []Finding `json:"broken,omitempty"`
	Unclear []Finding `json:"unclear,omitempty"`
}

// Writes counts writes by outcome.
type Writes struct {
	Acknowledged int64 `json:"acknowledged"`
	Refused      int64 `json:"refused"`
	Unknown      int64 `json:"unknown"`
	// Unsent writes came due, but the load ended before its clients got to them. They are in no other count.
	Unsent int64 `json:"unsent"`
}

// Add adds another count.
func (w *Writes) Add(more Writes) {
	w.Acknowledged += more.Acknowledged
	w.Refused += more.Refused
	w.Unknown += more.Unknown
	w.Unsent += more.Unsent
}

// Finding is one thing that a checker found, with the few events that show it.
type Finding struct {
	Text     string   `json:"text"`
	Shard    string   `json:"shard,omitempty"`
	Evidence []string `json:"evidence,omitempty"`
}

// Histogram counts durations by their microseconds, rounded up: to 0.1 ms below
// 100 ms, to 1 ms below a minute, and to a second beyond.
type Histogram map[int64]int64

// Add counts a duration n times.
func (h Histogram) Add(d time.Duration, n int64) {
	grain := time.Second
	switch {
	case d < 100*time.Millisecond:
		grain = 100 * time.Microsecond
	case d < time.Minute:
		grain = time.Millisecond
	}
	h[((max(d, 0) + grain - 1) / grain * grain).Microseconds()] += n
}

// Merge adds another histogram's counts.
func (h Histogram) Merge(more Histogram) {
	for micros, n := range more {
		h[micros] += n
	}
}

// Count is how many durations there are.
func (h Histogram) Count() (total int64) {
	for _, n := range h {
		total += n
	}
	return total
}

// Nth returns the nth shortest duration, from 1, if there are that many.
func (h Histogram) Nth(n int64) (time.Duration, bool) {
	for _, micros := range slices.Sorted(maps.Keys(h)) {
		if n -= h[micros]; n <= 0 {
			return time.Duration(micros) * time.Microsecond, true
		}
	}
	return 0, false
}

// Series counts writes over time in a bounded number of slots, which widen as
// the run goes on.
type Series struct {
	// Doublings is how often the slots have been widened.
	Doublings uint8    `json:"doublings"`
	Slots     []Writes `json:"slots"`
}

const maxSlots = 512

// Width is the span of one slot.
func (s *Series) Width() time.Duration { return 125 * time.Millisecond << min(s.Doublings, 32) }

// Add counts writes at a time since the run's start.
func (s *Series) Add(at time.Duration, w Writes) {
	at = max(at, 0)
	for at/s.Width() >= maxSlots {
		s.widen()
	}
	slot := int(at / s.Width())
	for len(s.Slots) <= slot {
		s.Slots = append(s.Slots, Writes{})
	}
	s.Slots[slot].Add(w)
}

// AcknowledgedRate is the writes a second that were acknowledged in the whole slots between two times, or zero if there is none.
func (s *Series) AcknowledgedRate(from, until time.Duration) float64 {
	first, end := max(int((from+s.Width()-1)/s.Width()), 0), int(until/s.Width())
	var sum Writes
	for i := first; i < min(end, len(s.Slots)); i++ {
		sum.Add(s.Slots[i])
	}
	return float64(sum.Acknowledged) / (time.Duration(max(end-first, 1)) * s.Width()).Seconds()
}

// Merge adds another series' counts.
func (s *Series) Merge(more Series) {
	for s.Doublings < more.Doublings {
		s.widen()
	}
	for i, w := range more.Slots {
		s.Add(time.Duration(i)*more.Width(), w)
	}
}

func (s *Series) widen() {
	wider := make([]Writes, (len(s.Slots)+1)/2)
	for i, w := range s.Slots {
		wider[i/2].Add(w)
	}
	s.Doublings, s.Slots = s.Doublings+1, wider
}

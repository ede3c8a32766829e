package delay

import (
	"math"
	"testing"
	"time"

	"cellmend/internal/postgres/wal"
)

// at gives the facts of a log that has grown by a byte each second.
func at(second int, delay time.Duration) Facts {
	return Facts{
		Committed: Mark{End: wal.LSN(second), Term: 1, At: time.Unix(int64(second), 0)},
		Delay:     delay, Room: math.MaxUint64, InLog: func(Mark) bool { return true },
	}
}

func after(seconds int) *Schedule {
	s := new(Schedule)
	for second := range seconds + 1 {
		s, _ = s.Next(at(second, time.Hour))
	}
	return s
}

func TestTheDataIsAsOldAsTheDelayAndLittleOlder(t *testing.T) {
	s := after(3600)
	for second := 3601; second < 20_000; second++ {
		s, _ = s.Next(at(second, time.Hour))
		if age := second - int(s.Due.End); age < 3600 || age > 3600+3600/steps+1 || len(s.Waiting) > steps+1 {
			t.Fatalf("at %d s the data is %d s old, with %d marks", second, age, len(s.Waiting))
		}
	}
}

func TestNothingComesDueBeyondTheKnownCommit(t *testing.T) {
	s, restarted := after(100), at(9000, time.Hour)
	restarted.Committed.End = 0
	if next, _ := s.Next(restarted); next != s {
		t.Errorf("before the primary was heard, the schedule became %v", next)
	}
}

func TestWhatReplacesACutTailWaitsForTheWholeDelay(t *testing.T) {
	waived := at(9000, time.Hour)
	waived.Committed.Term, waived.InLog = 2, func(m Mark) bool { return m.End <= 50 || m.Term == 2 }
	if s, _ := after(100).Next(waived); s.Due.End == 0 || s.Due.End > 50 || len(s.Waiting) != 1 {
		t.Errorf("the schedule is %v", s)
	}
}

func TestAWantOfRoomShortensTheDelayOnlyAsFarAsItMust(t *testing.T) {
	tight := at(1000, time.Hour)
	tight.Room = 600
	if s, early := after(1000).Next(tight); !early || s.Due.End < 400 || s.Due.End > 420 {
		t.Errorf("%d is due, and early is %v", s.Due.End, early)
	}
}

func TestAClockThatIsSetBackCostsOneDelayAtMost(t *testing.T) {
	s, f := after(100), at(100, time.Hour)
	for _, second := range []int64{-1e6, -1e6 + 3600} {
		f.Committed.At = time.Unix(second, 0)
		s, _ = s.Next(f)
	}
	if s.Due.End < 80 {
		t.Errorf("%d is due", s.Due.End)
	}
}

package member

import (
	"log/slog"
	"os"
	"testing"

	"cellmend/internal/sched"
)

func TestOnlyTheLongestLogsStartOnceAllHaveAnswered(t *testing.T) {
	short, long, later := waiter{"short", logEnd{2, 10}}, waiter{"long", logEnd{2, 20}}, waiter{"later", logEnd{3, 15}}
	for name, c := range map[string]struct {
		roll roll
		want string
	}{
		"all have rebooted": {roll{members: 3, waiting: []waiter{short, long, later}}, "long later "},
		"one runs":          {roll{members: 3, sure: 1, waiting: []waiter{short, long}}, "long "},
		"a majority runs":   {roll{members: 3, sure: 2, waiting: []waiter{long}}, ""},
		"one is silent":     {roll{members: 3, sure: 1, waiting: []waiter{long}}, ""},
		"one is in doubt":   {roll{members: 3, doubtful: 1, waiting: []waiter{short, long}}, ""},
		"it is alone":       {roll{members: 1, waiting: []waiter{long}}, ""},
	} {
		got := ""
		for _, w := range c.roll.waiting {
			if c.roll.picks(w.name) {
				got += w.name + " "
			}
		}
		if got != c.want {
			t.Errorf("%s: %q start, and %q should", name, got, c.want)
		}
	}
}

func TestAMemberThatReachesNoMajorityNeverStartsInDoubt(t *testing.T) {
	own := []waiter{{"own", logEnd{2, 10}}}
	if waits := (roll{members: 3, absent: 2, waiting: own}).patience(); waits != sched.Forever {
		t.Errorf("cut off from both others, it waits for %v", waits)
	}
	if waits := (roll{members: 3, absent: 1, sure: 1, waiting: own}).patience(); waits != silentPatience {
		t.Errorf("needed by one other, it waits for %v", waits)
	}
}

func TestAWitnessIsReadAsItWasWritten(t *testing.T) {
	m := &member{Options: Options{DataDir: t.TempDir(), Name: "global-1", Log: slog.New(slog.DiscardHandler)}}
	w := m.beginWitness()
	defer os.Remove(m.WitnessPath())
	defer w.file.Close()
	for _, w.applied = range []uint64{77, 1289} {
		if w.note(); !m.witnessed(logEnd{index: w.applied}) || m.witnessed(logEnd{index: w.applied - 1}) {
			t.Errorf("a witness at %d does not fit just the logs that reach it", w.applied)
		}
	}
}

package drill

import (
	"testing"
	"time"

	"cellmend/internal/lab"
)

func TestTheWatchdogAccusesOnlyOfWhatItHasShown(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(int64(second), 0) }
	for name, c := range map[string]struct {
		sent                []int
		cut, excused, asked int
		shown               bool
	}{
		"writes failed for the whole limit":  {sent: []int{10, 12, 14}, asked: 15, shown: true},
		"not for so long":                    {sent: []int{11, 12, 14}, asked: 15},
		"no write was sent":                  {asked: 30},
		"all were sent into a cut":           {sent: []int{10, 15, 24}, cut: 25, asked: 31},
		"the first report after a cut":       {sent: []int{10, 15, 26}, cut: 25, asked: 27},
		"they went on failing after the cut": {sent: []int{10, 26, 30}, cut: 25, asked: 31, shown: true},
		"a report had owned up":              {sent: []int{10, 14, 16}, excused: 13, asked: 17},
		"that was long ago":                  {sent: []int{10, 14, 16}, excused: 13, asked: 18, shown: true},
		"none was sent since":                {sent: []int{10}, excused: 13, asked: 18},
	} {
		var d doubt
		for _, second := range c.sent {
			d.sending(at(second))
		}
		d.excuse(at(c.excused))
		if _, shown := d.shown(at(c.asked), at(c.cut)); shown != c.shown {
			t.Errorf("%s: shown is %t", name, shown)
		}
	}
}

func TestACutIsRememberedThoughNobodyLookedWhileItStood(t *testing.T) {
	partition, err := actionNamed(string(lab.Partition))
	if err != nil {
		t.Fatal(err)
	}
	c, cut := &conditions{on: map[string][]*standing{}}, &standing{action: partition, targets: map[string]bool{"a": true}}
	c.add(cut)
	during := time.Now()
	c.remove(cut)
	if c.lastCut("a", "b").Before(during) || !c.lastCut("b", "c").IsZero() {
		t.Errorf("after a cut around a that stood at %v, a and b were last cut at %v, and b and c at %v", during, c.lastCut("a", "b"), c.lastCut("b", "c"))
	}
}

func TestAGapOfACutThatFlapsExcusesNothing(t *testing.T) {
	partition, err := actionNamed(string(lab.Partition))
	if err != nil {
		t.Fatal(err)
	}
	c, cut := &conditions{on: map[string][]*standing{}}, &standing{action: partition, flaps: true, targets: map[string]bool{"a": true}}
	c.add(cut)
	during := time.Now()
	c.rest(cut)
	resting := time.Now()
	if last := c.lastCut("a", "b"); last.Before(during) || last.After(resting) {
		t.Errorf("a cut that ended between %v and %v was last in force at %v", during, resting, last)
	}
}

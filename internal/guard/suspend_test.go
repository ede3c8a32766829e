package guard_test

import (
	"strings"
	"testing"
	"time"

	"cellmend/internal/engine"
)

func TestAKeptPrimaryIsSuspendedUntilItLeadsOrCannot(t *testing.T) {
	for name, test := range map[string]struct {
		then func(c *cohort, primary, f1, f2 *replica)
		want string
	}{
		"chosen again after more fences": {func(c *cohort, primary, f1, f2 *replica) {
			c.must(primary.fence(2))
			c.changeTerm(3, primary, f1, f2)
			primary.mustWrite("again")
			c.world.Run(time.Minute)
		}, "suspend configure lead"},
		"another is chosen": {func(c *cohort, primary, f1, f2 *replica) {
			c.changeTerm(2, f1, f2, primary)
		}, "suspend yield configure"},
		"it only hears that another was chosen": {func(c *cohort, _, f1, f2 *replica) {
			c.changeTerm(2, f1, f2)
			c.world.Run(4 * time.Second)
		}, "suspend yield"},
		"a fence without keep": {func(c *cohort, primary, _, _ *replica) {
			c.keep = false
			c.must(primary.fence(2))
			c.keep = true
			c.must(primary.fence(3))
		}, "suspend yield"},
		"a cell repair in the open term": {func(_ *cohort, primary, _, _ *replica) { primary.mend() }, "suspend yield configure"},
		"fences that lead nowhere": {func(c *cohort, primary, _, _ *replica) {
			for term := range uint64(15) {
				c.world.Run(time.Second)
				c.must(primary.fence(3 + term))
			}
		}, "suspend yield"},
	} {
		t.Run(name, func(t *testing.T) {
			c, primary, f1, f2 := serving(t)
			c.keep, primary.calls, f1.calls = true, nil, nil
			c.must(primary.fence(2))
			if primary.write("fenced") {
				t.Error("a suspended primary acknowledged a write")
			}
			test.then(c, primary, f1, f2)
			if got := strings.Join(primary.calls, " "); got != test.want {
				t.Errorf("the engine was told %q, want %q", got, test.want)
			}
			if got := strings.Join(f1.calls, " "); strings.Contains(got, "suspend") {
				t.Errorf("a follower's engine was told %q", got)
			}
		})
	}
}

func TestACellRepairPutsAPrimarysSettingsRightInPlace(t *testing.T) {
	c, primary, f1, _ := serving(t)
	primary.set("read-only", "yes")
	primary.calls, f1.traces = nil, nil
	primary.mend()
	primary.mustWrite("after")
	c.world.Run(time.Second)
	if got := strings.Join(primary.calls, " "); got != "configure" || len(f1.traces) > 0 {
		t.Errorf("the engine was told %q, and a follower did %v", got, f1.traces)
	}
}

func TestTheEnginesOwnWordsReachTheStatus(t *testing.T) {
	c, _, f1, _ := serving(t)
	before := f1.status().Version
	f1.ailment = func(s *engine.State) {
		s.Report(engine.Unusable, "no such file")
		s.Report(engine.Stopped, "bad setting")
		s.Recovered = 7
	}
	c.world.Do(f1.process, f1.guard.Changed)
	if s := f1.status(); s.Unusable != "no such file" || s.DatabaseError != "bad setting" || s.Recovered != 7 || s.Build == "" || s.Version == before {
		t.Errorf("the status is %v", s)
	}
}

func TestPrimaryThatHasFallenBackOnItsEarlierSettingsSaysSoAndIsSound(t *testing.T) {
	c, primary, _, _ := serving(t)
	primary.ailment = func(s *engine.State) { s.Report(engine.SettingsRejected, "bad setting") }
	c.world.Do(primary.process, primary.guard.Changed)
	primary.mustWrite("after")
	c.never(5*time.Second, "a sound shard is unwell", c.unwell)
	if s := primary.status(); s.DatabaseError != "bad setting" {
		t.Errorf("the status is %v", s)
	}
}

package guard_test

import (
	"slices"
	"testing"
	"time"

	"cellmend/internal/engine"
)

func TestEachConditionAloneReachesItsOwnFieldOfTheStatus(t *testing.T) {
	for reason, field := range map[engine.Reason]int{
		engine.Unready: 0, engine.Damaged: 1, engine.CollationMismatch: 2, engine.Unusable: 3,
		engine.Stopped: 4, engine.SettingsRejected: 4, engine.ShutOut: 5,
	} {
		c, _, f1, _ := serving(t)
		for _, message := range []string{"a cause", "another", ""} {
			before := f1.status().Version
			f1.ailment = func(s *engine.State) { s.Report(reason, message) }
			c.world.Do(f1.process, f1.guard.Changed)
			s, want := f1.status(), make([]string, 6)
			want[field] = message
			got := []string{s.Unready, s.Damage, s.Misordered, s.Unusable, s.DatabaseError, s.ShutOut}
			if !slices.Equal(got, want) || s.Version <= before {
				t.Errorf("reason %d with %q gives %q, and the version went from %d to %d", reason, message, got, before, s.Version)
			}
		}
	}
}

func TestAPrimaryIsShutOutUntilItsEngineHasOpenedThisVeryTerm(t *testing.T) {
	c, p, f1, _ := serving(t)
	term := p.status().Record.Term
	for _, opened := range []uint64{0, term + 1, term} {
		p.ailment = func(s *engine.State) { s.Opened = opened }
		c.world.Do(p.process, p.guard.Changed)
		c.world.Run(3 * time.Second)
		own, told := p.status().ShutOut != "", f1.status().PrimaryShutOut
		if want := opened != term; own != want || told != want {
			t.Errorf("opened in term %d of %d: shut out is %v on its own word, and %v on its follower's", opened, term, own, told)
		}
	}
}

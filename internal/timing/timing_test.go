package timing_test

import (
	"testing"
	"time"

	"cellmend/internal/timing"
)

func TestOnlyAPolicyWhoseValuesAgreeIsValid(t *testing.T) {
	if err := timing.Default().Validate(); err != nil {
		t.Fatal(err)
	}
	for story, edit := range map[string]func(*timing.Policy){
		"a value is missing":               func(p *timing.Policy) { p.Turn = 0 },
		"a pause would pass for silence":   func(p *timing.Policy) { p.RoundTrip = 100 * time.Millisecond },
		"a turn outlasts a pause":          func(p *timing.Policy) { p.Turn = 2 * time.Second },
		"a lost host is replaced too late": func(p *timing.Policy) { p.Repair = 10 * time.Second },
	} {
		p := timing.Default()
		if edit(&p); p.Validate() == nil {
			t.Errorf("%s, and the policy is valid", story)
		}
	}
}

func TestAHungFollowerIsLeftAboutAsLongAsItsRestartWouldTake(t *testing.T) {
	p := timing.Default()
	for size, want := range map[uint64]time.Duration{0: p.Pause, 256 << 20: 4 * time.Second, 1 << 40: p.GiveUp()} {
		if got := p.Hung(size, true); got != want {
			t.Errorf("with %d bytes it is left %v, not %v", size, got, want)
		}
	}
}

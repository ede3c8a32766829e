package check

import (
	"math"
	"testing"

	"cellmend/internal/lab/history"
	"cellmend/internal/shard"
)

func TestOnlyAPromotionExcusesALossAndOnlyOfTheLastWrites(t *testing.T) {
	for _, test := range []struct {
		cause  string
		lostAt int
		want   string
	}{{shard.PromotedCause, 19_900, ""}, {shard.PromotedCause, 16_000, "P5"}, {shard.PromotedCause, 20_100, "P5"}, {"primary-dead", 19_900, "P5"}} {
		s := sound()
		s.events[len(s.events)-3].Revision.Record.Cause = test.cause
		s.ops = []history.Op{increment(1, 1), increment(test.lostAt/10, 2), peek(history.Counter, 0, 1)}
		if got := verdicts(judged(t, s.write(t))); got != test.want {
			t.Errorf("a write at %d ms was lost after %s at 20 s, and the verdict is %q", test.lostAt, test.cause, got)
		}
	}
}

func TestAPromotionIsHeldToWhatItsCommandPrinted(t *testing.T) {
	for kept, want := range map[int64]string{0: "", ms(19_000): "", ms(19_950): "P5", math.MaxInt64: "P5"} {
		s := sound()
		s.events[len(s.events)-3].Revision.Record.Cause = shard.PromotedCause
		s.add(30_000, history.Event{Shown: &history.Shown{Shard: "s1", Asked: ms(20_000), Kept: kept}})
		s.ops = []history.Op{increment(1, 1), increment(1990, 2), peek(history.Counter, 0, 1)}
		if got := verdicts(judged(t, s.write(t))); got != want {
			t.Errorf("a write at 19.9 s was lost by a promotion that kept all before %d, and the verdict is %q", kept, got)
		}
	}
}

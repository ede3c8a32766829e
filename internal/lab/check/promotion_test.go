package check

import (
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

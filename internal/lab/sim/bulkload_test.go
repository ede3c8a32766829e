package sim

import (
	"fmt"
	"testing"
	"time"

	"cellmend/internal/engine"
)

// A loaded primary on slow links sometimes sends only heartbeats. The judge checks each commit of the one that returns.
func TestAPrimaryThatReturnsDuringABulkLoadCommitsNoDeadTail(t *testing.T) {
	for moment := range time.Duration(24) {
		t.Run(fmt.Sprint(int(moment)), func(t *testing.T) {
			t.Parallel()
			tell(t, spread("abc"), func(s story) {
				old, term := s.primary(), s.term()
				heal := s.cutCells(func(c *cell) bool { return c == old.machine.cell }, 0)
				s.expect(!s.write(old, 100*time.Millisecond), "a primary that is cut off acknowledged a write")
				s.until(repairWithin, "a failover", s.servesAfter(term))
				s.load.start(requestEvery)
				s.run(2 * time.Second)
				next := s.primary()
				next.ailment = func(state *engine.State) { state.BulkLoad = true }
				s.net.impair(flaw{inside: func(n *node) bool { return n == &next.machine.node }, delay: 150 * time.Millisecond})
				s.run(moment * 250 * time.Millisecond)
				heal()
				s.until(repairWithin, "the old primary follows", s.follows(old.id()))
			})
		})
	}
}

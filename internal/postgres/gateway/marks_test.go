package gateway

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestOneSessionAtATimeClaimsALoginsMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shelf markShelf
		key := markKey{"s0001", "app"}
		first, endFirst := context.WithCancel(t.Context())
		next, endNext := context.WithCancel(t.Context())
		if shelf.claim(first, key) != nil || shelf.claim(first, markKey{"s0001", "other"}) != nil {
			t.Error("a login that nobody reads was waited for")
		}
		if shelf.claim(next, key) != first.Done() {
			t.Error("the first reading was not waited for")
		}
		if endFirst(); shelf.claim(next, key) != nil {
			t.Error("a reading that has ended was waited for")
		}
		if synctest.Wait(); shelf.claim(t.Context(), key) != next.Done() {
			t.Error("the first reading's end took the next one's claim away")
		}
		endNext()
		if synctest.Wait(); len(shelf.readings) > 0 {
			t.Errorf("%d claims outlast their readings", len(shelf.readings))
		}
	})
}

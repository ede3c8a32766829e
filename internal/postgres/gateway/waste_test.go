package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var hasty = caller{"10.0.0.1", "app", "s0001"}

// giveUp is a session whose client cancels a request, and leaves.
func giveUp(session *trial, answers int, owed bool) {
	session.begin()
	session.progress(answers, owed)
	session.cancel()
	session.end()
}

// logInTogether returns how long each of several logins waited, in order. Each session lasts a moment.
func logInTogether(ctx context.Context, w *waste, who caller, count int, use func(*trial)) []time.Duration {
	began, waits := time.Now(), make([]time.Duration, count)
	var logins sync.WaitGroup
	for i := range waits {
		logins.Go(func() {
			session := w.await(ctx, who)
			waits[i] = time.Since(began)
			time.Sleep(time.Millisecond)
			use(session)
		})
	}
	logins.Wait()
	slices.Sort(waits)
	return waits
}

func wasteIt(session *trial) { giveUp(session, 2, false) }

func TestWastedLoginsWaitButNeverForLongAndHoldUpNobodyElse(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const s = time.Second
		var w waste
		expect := func(what string, who caller, use func(*trial), want ...time.Duration) {
			t.Helper()
			if got := logInTogether(t.Context(), &w, who, len(want), use); !slices.Equal(got, want) {
				t.Errorf("%s waited for %v, not %v", what, got, want)
			}
		}
		expect("the first logins", hasty, wasteIt, 0, 0, 0, 0)
		expect("another shard's", caller{hasty.host, hasty.login, "s0002"}, wasteIt, 0, 0, 0)
		expect("a lone one", hasty, wasteIt, 0)
		for _, rest := range []time.Duration{s / 8, s / 4, s / 2, s, 2 * s, 4 * s, 8 * s, 8 * s} {
			expect("the next round", hasty, wasteIt, 0, rest, rest, rest, rest)
		}
		expect("those beside one that was of use", hasty, func(session *trial) { giveUp(session, enoughAnswers, false) }, 0, time.Millisecond, time.Millisecond)
		expect("later ones", hasty, wasteIt, 0, 0, 0, 0)
		if time.Sleep(wasteLasts + s); w.count(hasty) || w.callers[hasty].wasted != 1 {
			t.Error("a caller that had gone was remembered")
		}
		w.clear(hasty)
	})
}

func TestOnlyTheCancellingOfAnAnsweredRequestWastesALogin(t *testing.T) {
	t.Parallel()
	for what, use := range map[string]func(*trial){
		"a long query or a stalled commit": func(session *trial) { giveUp(session, 1, true) },
		"a first request with no answer":   func(session *trial) { giveUp(session, 0, false) },
		"a refused login":                  func(session *trial) { session.end() },
		"one request for each login":       func(session *trial) { session.begin(); session.progress(1, false); session.end() },
		"a session that lasts": func(session *trial) {
			session.begin()
			session.progress(1, false)
			session.cancel()
			time.Sleep(2 * longEnough)
			session.end()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var w waste
			for range 3 {
				if waits := logInTogether(t.Context(), &w, hasty, 2*leastWasted, use); slices.Max(waits) > 0 {
					t.Errorf("after %s, logins waited for %v", what, waits)
				}
			}
		})
	}
}

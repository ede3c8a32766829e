package child

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/sched"
)

const (
	ours, others News = 1, 2
	pace              = 100 * time.Millisecond
)

// counted is a check that counts its rounds, and those of them that had news.
type counted struct {
	Lull
	rounds     *Rounds
	unsettled  atomic.Bool
	ran, heard atomic.Int64
}

// during returns the counts for a stretch of time that begins now.
func (c *counted) during(length time.Duration) (ran, heard int64) {
	time.Sleep(length)
	synctest.Wait()
	return c.ran.Swap(0), c.heard.Swap(0)
}

// withSleepingCheck runs a test from just after a sweep.
func withSleepingCheck(t *testing.T, test func(*testing.T, *counted)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c := new(counted)
		c.rounds = c.Rounds("check", ours)
		c.SetHearing(true)
		go func() {
			for c.rounds.Rest(ctx, pace, !c.unsettled.Load()) {
				if c.ran.Add(1); c.rounds.Heard(ours) {
					c.heard.Add(1)
				}
			}
		}()
		c.during(time.Until(sched.BeatAfter(time.Now().Add(2*newsLasts), SweepEvery)))
		test(t, c)
	})
}

func TestSettledCheckRunsOnlyInSweepsWhateverConcernsOthers(t *testing.T) {
	t.Parallel()
	withSleepingCheck(t, func(t *testing.T, c *counted) {
		c.Stir(others)
		if ran, heard := c.during(3 * SweepEvery); ran != 3 || heard != 3 {
			t.Errorf("it ran %d times, %d of them for news", ran, heard)
		}
	})
}

func TestNewsWakesACheckWithinItsPaceAndKeepsItAwakeForAWhile(t *testing.T) {
	t.Parallel()
	withSleepingCheck(t, func(t *testing.T, c *counted) {
		c.Stir(ours)
		if _, heard := c.during(pace / 2); heard != 1 {
			t.Errorf("it had heard %d times after half of its pace", heard)
		}
		if _, heard := c.during(2 * newsLasts); heard < int64(newsLasts/pace)-1 {
			t.Errorf("it then ran only %d times", heard)
		}
		if ran, _ := c.during(SweepEvery / 2); ran != 0 {
			t.Errorf("it went on for %d rounds", ran)
		}
	})
}

func TestCheckKeepsItsPaceWhileUnsettledOrDeaf(t *testing.T) {
	t.Parallel()
	withSleepingCheck(t, func(t *testing.T, c *counted) {
		c.unsettled.Store(true)
		c.rounds.Hurry()
		if ran, heard := c.during(100 * pace); ran < 100 || heard != 0 {
			t.Errorf("unsettled, it ran %d times, %d of them for news", ran, heard)
		}
		c.unsettled.Store(false)
		c.SetHearing(false)
		if _, heard := c.during(100 * pace); heard < 99 {
			t.Errorf("deaf, it allowed for news %d times", heard)
		}
	})
}

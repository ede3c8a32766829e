package member

import (
	"net/http"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"cellmend/internal/timing"
)

func TestSuccessorNeedsAQuickerMajority(t *testing.T) {
	// The first time is the leader's, in milliseconds. Peers are numbered from 1, and 0 is no successor.
	for name, c := range map[string]struct {
		times []time.Duration
		want  types.ID
	}{
		"all quick":                         {[]time.Duration{1, 1}, 0},
		"a little slower":                   {[]time.Duration{9, 1}, 0},
		"the leader is slow":                {[]time.Duration{60, 1}, 2},
		"the other follower is slow":        {[]time.Duration{1, 60}, 0},
		"this member is slow":               {[]time.Duration{90, 60}, 0},
		"five, and the leader is slow":      {[]time.Duration{60, 3, 2, 200}, 3},
		"five, and only two are close by":   {[]time.Duration{80, 1, 79, 81}, 0},
		"two, who can't do without it":      {[]time.Duration{500}, 0},
		"four, with one other that is sick": {[]time.Duration{60, 1, 60}, 0},
	} {
		var peers []timed
		for i, ms := range c.times {
			peers = append(peers, timed{id: types.ID(i + 1), mean: ms * time.Millisecond})
		}
		if next, found := successor(1, peers); next.id != c.want || found != (c.want != 0) {
			t.Errorf("%s: the successor is %v, not %v", name, next.id, c.want)
		}
	}
}

func TestLeadersThatKeepChangingAreLeftLonger(t *testing.T) {
	var pace electionPace
	now, term := time.Unix(1_800_000_000, 0), uint64(1)
	// Every leader is found slow, and is deposed as soon as that is allowed.
	for end := now.Add(2 * time.Minute); now.Before(end); now = now.Add(100 * time.Millisecond) {
		if pace.allows(timing.Default(), term, now) {
			term++
		}
	}
	if term < 4 || term > 10 {
		t.Errorf("two minutes of slow leaders ended in term %d", term)
	}
	if !pace.allows(timing.Default(), term+1, now.Add(2*time.Minute)) {
		t.Error("after two calm minutes, a slow leader is still left alone")
	}
}

func TestALeaderIsDeposedOnlyIfAMajorityFindsItSlow(t *testing.T) {
	for _, c := range []struct {
		statuses []int
		want     bool
	}{
		{[]int{http.StatusOK}, true},
		{[]int{http.StatusConflict}, false},
		{[]int{0}, false},
		{[]int{http.StatusOK, http.StatusConflict, http.StatusConflict}, false},
		{[]int{http.StatusConflict, http.StatusOK, http.StatusOK}, true},
		{[]int{http.StatusOK, 0, http.StatusConflict}, false},
	} {
		answers := make(chan int, len(c.statuses))
		for _, status := range c.statuses {
			answers <- status
		}
		if got := seconded(answers, len(c.statuses)); got != c.want {
			t.Errorf("with the other followers' answers %v, seconded is %v", c.statuses, got)
		}
	}
}

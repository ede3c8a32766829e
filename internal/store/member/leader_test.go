package member

import (
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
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

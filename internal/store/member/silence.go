package member

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// Raft's own timeout takes one to two seconds to replace a silent leader, and a shorter
// one would cost idle CPU and not suit distant cells. So a follower asks after its leader
// when a request waits, and measures the silence in round trips to the rest of a majority.
// That clock slows down by itself with distance and load, and stops while this member does.
const (
	alivePath = "/cellmend/alive"
	// silentBeats is how many of those round trips a leader may miss. It doubles for
	// each recent leader that turned out to have paused, up to mostDoublings times.
	silentBeats, mostDoublings = 5, 3
	// verdicts is how many checks in a row may find one leader silent. Together they
	// outlast the ballot of an election that failed, which refuses the earlier ones.
	verdicts = 4
)

// vigil is one follower's watch on its leader.
type vigil struct {
	timing timing.Policy
	// alive asks one member, and reports whether it answered.
	alive  func(context.Context, timed) bool
	asking sync.WaitGroup

	mu sync.Mutex
	// mistakes counts the leaders that came back soon after they were found
	// silent. One is forgotten for each steady period after the last, at mistaken.
	mistakes int
	mistaken time.Time
}

// watchLeader replaces a leader that is silent, until ctx ends. With unasked it also looks while no
// request waits, so that the election after a cell's loss is over before its failovers need their locks.
func (e *elector) watchLeader(ctx context.Context, waiting <-chan struct{}, unasked bool) {
	v := &vigil{timing: e.timing, alive: func(ctx context.Context, peer timed) bool {
		return answered(post(ctx, e.client, peer.url+alivePath))
	}}
	defer v.asking.Wait()
	for sched.Rest(ctx, e.timing.Store().LeaderBeat()) {
		var due <-chan time.Time
		if unasked {
			due = time.After(e.timing.Store().LeaderProbe())
		}
		select {
		case <-ctx.Done():
			return
		case <-waiting:
		case <-due:
		}
		leader := e.server.Leader()
		leads := func() bool { return e.server.Leader() == leader }
		depose := func(next timed) {
			// Among five, this member's majority may be so much nearer than the leader that a new connection passes for silence.
			if len(others(e.server)) < 4 || e.askFollowers(ctx, &v.asking, leader, silentLeader)() {
				e.depose(ctx, leader, next, silentLeader)
			}
		}
		for range verdicts {
			if !v.check(ctx, leader, others(e.server), leads, depose) || !leads() {
				break
			}
		}
	}
}

// answered reports whether a status is from a running member, which need not know the path.
func answered(status int) bool { return status != 0 && status < http.StatusInternalServerError }

// check asks after the leader, and calls depose with a successor if it is silent and still leads.
// It reports whether it did.
func (v *vigil) check(ctx context.Context, leader types.ID, peers []timed, leads func() bool, depose func(next timed)) (found bool) {
	at := slices.IndexFunc(peers, func(p timed) bool { return p.id == leader })
	needed := (len(peers) + 1) / 2
	if at < 0 || len(peers) <= needed {
		return false
	}
	rest := slices.Delete(slices.Clone(peers), at, at+1)
	silent, heard := context.WithCancel(ctx)
	defer func() {
		if !found {
			heard()
		}
	}()
	var next timed
	for beat := range v.patience() {
		// Each beat asks afresh, so one lost packet is not a silence.
		v.asking.Go(func() {
			if v.alive(ctx, peers[at]) {
				heard()
			}
		})
		if beat > 0 {
			quickest := v.round(ctx, silent, rest, needed)
			if quickest == nil {
				return false
			}
			// The lowest id is a choice that the followers share.
			for _, peer := range quickest {
				if next.id == 0 || peer.id < next.id {
					next = peer
				}
			}
		}
		if !sched.Rest(silent, v.timing.Store().LeaderBeat()) || !leads() {
			return false
		}
	}
	judged := time.Now()
	depose(next)
	// The next leader may fail at once, so the watch does not wait to see whether this one comes back.
	v.asking.Go(func() {
		defer heard()
		if !sched.Rest(silent, v.timing.Pause) {
			v.noteMistake(judged)
		}
	})
	return true
}

// noteMistake counts a leader that came back, once for all the verdicts that were made while it was away.
func (v *vigil) noteMistake(judged time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.mistaken.Before(judged) {
		v.mistakes, v.mistaken = min(v.recentMistakes()+1, mostDoublings), time.Now()
	}
}

func (v *vigil) recentMistakes() int {
	return max(0, v.mistakes-int(time.Since(v.mistaken)/v.timing.Store().MistakeLasts()))
}

func (v *vigil) patience() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return silentBeats << v.recentMistakes()
}

// round returns the first peers to answer, or nil if too few do before silent ends.
// The questions go on for as long as life, which keeps their connections open.
func (v *vigil) round(life, silent context.Context, peers []timed, needed int) (quickest []timed) {
	answers := make(chan *timed, len(peers))
	for _, peer := range peers {
		v.asking.Go(func() {
			if v.alive(life, peer) {
				answers <- &peer
			} else {
				answers <- nil
			}
		})
	}
	for range peers {
		select {
		case <-silent.Done():
			return nil
		case peer := <-answers:
			if peer == nil {
				continue
			}
			if quickest = append(quickest, *peer); len(quickest) == needed {
				return quickest
			}
		}
	}
	return nil
}

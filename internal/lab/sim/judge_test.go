package sim

import (
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/shard"
)

// stallStart restarts a replica on an empty, stalled data disk, and returns the boot id that the new run leaves with its host.
func (s story) stallStart(id string) uint64 {
	r := s.replica(id)
	before := r.savedBootID()
	r.stop()
	r.data.Replace(disk.NewMemory())
	r.data.Stall(true)
	s.undo = append(s.undo, func() { r.data.Stall(false) })
	r.start()
	s.until(time.Second, id+" saves a new boot id", func() bool { return r.savedBootID() != before })
	s.expect(r.guard == nil, "%s finished its start", id)
	return r.savedBootID()
}

// P2 dates a run from when its boot id could first be seen, which at its host may be long before its start ends.
func TestJudgeDatesARunFromItsBootID(t *testing.T) {
	const kill, fence = api.Act_ACT_KILL, api.Act_ACT_FENCE
	for name, c := range map[string]struct {
		act                 api.Act
		lockFirst, finishes bool
	}{
		"saved before the lock, and killed while starting": {kill, false, false},
		"saved before the lock, and killed once started":   {kill, false, true},
		"saved before the lock, and fenced once started":   {fence, false, true},
		"saved after the lock, and killed while starting":  {kill, true, false},
		"saved after the lock, and killed once started":    {kill, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := play(1, cohort("abcde", 2, api.Durability_DURABILITY_ANY), true, func(sh *simShard) {
				s, r := story{sh, t}, sh.replica("c1")
				s.run(bootstrapped)
				lock := func() {
					s.hit(Kill, "a1", 0)
					s.until(20*time.Second, "term 2 is reserved", func() bool { return s.judge.latest == 2 })
				}
				s.hit(KillAgents, "c1", 0)
				if c.lockFirst {
					lock()
					s.run(time.Microsecond)
				}
				bootID := s.stallStart("c1")
				if !c.lockFirst {
					lock()
				}
				if c.finishes {
					r.data.Stall(false)
					s.until(time.Second, "c1 finishes its start", func() bool { return r.guard != nil })
				}
				s.judge.trace(&api.Trace{
					Act: c.act, Identity: shard.Identity(fleetName, s.name, r.member()), BootId: bootID, AskedBootId: bootID,
					Token: &api.Token{Term: 2, Holder: s.judge.holders[2]},
				})
			})
			if v := result.Violation; c.act == kill && !c.lockFirst {
				passes(t, result)
			} else if v == nil || v.Check != P2 || !strings.Contains(v.Detail, "before its run began") {
				t.Errorf("the judge found %v", v)
			}
		})
	}
}

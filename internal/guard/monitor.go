package guard

import (
	"time"

	"cellmend/api"
	"cellmend/internal/guard/health"
	"cellmend/internal/guard/peer"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/transport"
)

// monitor notices what no event announces: a stalled or swapped disk, work that
// has stopped moving, and followers that have gone quiet. It never waits for the
// disk or the network itself.
func (g *Guard) monitor() {
	checked := g.Sched.Now()
	for next := g.Timing.Look(); ; {
		slept := g.Sched.Now()
		look := g.AwaitLook(next)
		g.disk.Watch(look, g.writes(), g.leader != nil && g.leader.Serving())
		if g.leader != nil {
			g.leader.Watch(look)
		}
		g.db.WatchSuspension(look)
		look.AgainWithin(g.port.Watch(look.Now))
		g.catchup.CloseIdleCopies(look.Now)
		g.catchup.TendLeftovers(look.Now, g.leader != nil || g.follower.Streaming())
		g.sender.DropIdleReads(look.Now)
		g.successor.watch()
		g.flow.Judge()
		g.reporter.publish()
		if g.busySince(slept) || g.troubled() {
			look.AgainWithin(g.Timing.BusyLook())
		}
		if look.Now.Sub(checked) >= g.Timing.CheckFiles() || g.promise.Unsaved() {
			checked = look.Now
			g.Sched.Go(g.promise.CheckFiles)
			// A copy may rightly stand still for long at its start and its end, so only a write of the guard's own shows a stall.
			if g.catchup.Reseeding() && look.Now.Sub(g.receiver.ReceivedAt()) >= g.Timing.CheckFiles() {
				g.Sched.Go(func() { g.disk.Probe() })
			}
		}
		next = look.Next
	}
}

func (g *Guard) writes() health.Writes {
	return health.Writes{Log: g.db.Engine.State().BusySince, Promise: g.promise.BusySince()}
}

// busySince reports whether there is work to watch, or has been since an instant.
func (g *Guard) busySince(instant time.Time) bool {
	if g.leader != nil {
		return g.leader.BusySince(instant)
	}
	return g.follower.Busy()
}

// troubled reports whether something is wrong whose status may change with time alone.
func (g *Guard) troubled() bool {
	return g.links.Running() || g.flow.Current() != api.Flow_FLOW_OK || g.Patient() && g.detector.Suspected()
}

// recheck renews whatever evidence this replica has against its primary. It takes
// a few round trips at most, and a try that fails leaves the evidence as it was.
func (g *Guard) recheck(primaryAnswers bool, roundTrip time.Duration) {
	record, said := g.promise.Record(), g.follower.PrimaryTrouble()
	roundTrip = max(g.peers.RoundTrip(), min(roundTrip, g.Timing.LongestRoundTrip()))
	timeout := g.Timing.Recheck(roundTrip)
	var tries []func()
	slow := g.reporter.own.flow == api.Flow_FLOW_SLOW || said.GetFlow() == api.Flow_FLOW_SLOW
	if slow {
		tries = append(tries, g.links.Hurry)
	}
	follows := shard.Primary(record) != nil && record.GetPrimary() != g.ID()
	justFailed := !primaryAnswers && g.detector.SilenceFresh()
	reached := g.detector.Verdict() == api.Contact_CONTACT_OK
	if accused := !reached || said != nil && !slow; follows && accused && !justFailed {
		tries = append(tries, func() {
			_, err := g.detector.Ask(record, peer.Call{Began: g.Sched.Now(), Timeout: timeout, Lane: transport.Fresh})
			// The stream need not wait for a call that was sent into the outage.
			if err == nil && (!reached && !g.follower.Streaming() || g.follower.FetchLost()) {
				g.follower.Restart()
			}
		})
	}
	if l := g.leader; l != nil && g.flow.Current() == api.Flow_FLOW_STALLED {
		// Its followers are being rechecked too, and fetch afresh, which may end the stall.
		ended := func() bool { return g.leader != l || g.flow.Current() != api.Flow_FLOW_STALLED }
		tries = append(tries, func() { sched.Until(g.Sched, &g.StatusChanged, g.Timing.Refetch(roundTrip), ended) })
	}
	if g.port.Closed() != "" {
		tries = append(tries, func() { g.port.Recheck(record, timeout) })
	}
	sched.Each(g.Sched, tries, func(try func()) { try() })
}

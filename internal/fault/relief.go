package fault

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// relief finds the members that would do better than a primary that ails. Only the table of faults asks it: the judge never does.
type relief struct{ *Shard }

// quickerThan lists the members that would commit in a small part of a time.
func (s relief) quickerThan(slow time.Duration) []string {
	return s.members(func(id string, a *api.Status) bool {
		commit, known := s.forecast(id)
		return known && canLead(a) && !s.leftBehind(a) && margin*commit <= slow
	})
}

// portOpen lists the members whose port some other has got through to, while the primary's is closed.
func (s relief) portOpen() []string {
	if s.PortClosed() == "" {
		return nil
	}
	return s.members(func(id string, a *api.Status) bool {
		return canLead(a) && s.network().portSeenOpen(id)
	})
}

// couldCommit reports whether the primary has the followers that a commit needs.
func (s relief) couldCommit() bool {
	return s.eligible(func(a *api.Status) bool {
		// One that is still catching up will soon count.
		settled := a.GetProven() || a.GetFlow() == api.Flow_FLOW_STALLED
		settings := a.GetSettings()
		attached := settings.GetFetch() && settings.GetAck() && settings.GetSource() == shard.Primary(s.Record).GetDbAddr()
		follows := attached && a.GetRecord().GetTerm() == s.Record.GetTerm() && !accuses(a, s.Record)
		return follows && settled && WouldAcknowledge(a)
	}) >= shard.K(s.Record)
}

// couldConfirm reports whether a follower may reach the rest of some write quorum of a leader's.
func (s relief) couldConfirm(leader, id string) bool {
	// A link to the primary may be known to be cut before it has been measured.
	cut := func(from, to string) bool { return to == s.Record.GetPrimary() && accuses(s.Answers[from], s.Record) }
	return shard.HasQuorum(s.under(leader), func(other string) bool {
		// A lossy link can look as slow as one that is cut, but connections get through it. After a long stall that has to do.
		lossy := s.StalledFor > s.Timing.EndlessCommit() && (s.network().link(id, other).GetPortOpen() || s.network().link(other, id).GetPortOpen())
		return (s.network().roundTrip(id, other) < s.Timing.Answer() || lossy) && !cut(id, other) && !cut(other, id)
	})
}

// confirmable leaves out of some leaders the new ones that too few followers could confirm.
func (s relief) confirmable(leaders []string) []string {
	return slices.DeleteFunc(leaders, func(leader string) bool {
		confirms := func(id string) bool { return s.couldConfirm(leader, id) }
		return leader != s.Record.GetPrimary() && !shard.HasQuorum(s.under(leader), confirms)
	})
}

// stall is how long nothing has moved toward a commit. A stall that lasts outgrows any member's slowness.
func (s relief) stall() time.Duration { return s.Timing.Watch() + s.StalledFor }

// commitsAwaited is how long the primary has taken no writes. One with a slow disk calls its commits slow and stalled by
// turns, so the age of its oldest write counts too, unless that may be waiting for a follower which only the agent misses.
func (s relief) commitsAwaited() time.Duration {
	if shard.Count(shard.Eligible(s.Record), func(id string) bool { return s.Answers[id] == nil && Hears(s.primary(), id) }) > 0 {
		return s.StalledFor
	}
	return max(s.StalledFor, micros(s.primary().GetVitals().GetCommitMicros()))
}

// leftUncopied reports whether a member has long needed a whole copy that its own cell does not begin. A term change gives it one.
func (s relief) leftUncopied(id string) bool {
	a := s.Answers[id]
	needsCopy := a.GetDisk() == api.Disk_DISK_DAMAGED || WouldAcknowledge(a) && a.GetNeedsReseed()
	return needsCopy && !a.GetReseeding() && s.StalledFor > s.Timing.Unrepaired() && !slices.Contains(s.Held, id)
}

// notStalled lists the members whose disks and links would let them commit. The
// primary is among them if its own don't explain the stall, since a new term may end that.
func (s relief) notStalled() []string {
	stalled := s.primary().GetFlow() == api.Flow_FLOW_STALLED
	waited := s.commitsAwaited()
	copying := func(a *api.Status) bool { return a.GetNeedsReseed() || a.GetReseeding() }
	// Which followers count depends on the primary's cell, so another member may have the write quorum that this one lacks.
	counts := func(a *api.Status) bool {
		// One that has long been unable to confirm the primary may be cut from another that every write quorum needs.
		absent := s.parked(a) || accuses(a, s.Record) || copying(a) || s.network().starves(a.GetIdentity().GetReplica())
		return WouldAcknowledge(a) && (waited <= s.Timing.LongStall() || !absent)
	}
	// Another primary needs no more of a follower than to reach it, and enough others to confirm it.
	countsUnder := func(leader, id string) bool {
		a := s.Answers[id]
		if id == leader || counts(a) || leader != s.Record.GetPrimary() && s.leftUncopied(id) {
			return true
		}
		available := WouldAcknowledge(a) && !copying(a)
		// After a long stall, a link that is merely the longest that there can be has to do.
		trip := s.network().roundTrip(leader, id)
		reached := s.network().reaches(leader, id) || waited > s.Timing.EndlessCommit() && trip > 0 && trip < s.Timing.Answer()
		return leader != s.Record.GetPrimary() && available && reached && s.couldConfirm(leader, id)
	}
	// A follower that fetches a large entry again and again, and can't store it, makes a stall look like slowness.
	endless := micros(s.primary().GetVitals().GetCommitMicros()) > s.Timing.EndlessCommit() || waited > s.Timing.LongStall()
	outvoted := (stalled || endless || s.primary().GetCutOff()) && s.eligible(counts) < shard.K(s.Record)
	switch {
	case outvoted:
		// Without a write quorum no follower can be confirmed or apply anything, so none looks ready to lead.
		// A full disk does not pass by itself, so then any write quorum is better than none.
		full := s.eligible(func(a *api.Status) bool { return a.GetDisk() == api.Disk_DISK_FULL }) > 0
		return s.members(func(id string, _ *api.Status) bool {
			commit, known := s.forecast(id)
			quorum := shard.HasQuorum(s.under(id), func(other string) bool { return countsUnder(id, other) })
			worthIt := full || waited > s.Timing.LongStall() || margin*commit <= s.stall()
			// A member that has lost its data has measured nothing.
			unmeasurable := shard.Count(shard.Eligible(s.under(id)), s.leftUncopied) > 0 && Acknowledges(s.Answers[id])
			return (known || unmeasurable) && quorum && worthIt
		})
	case (crowded(s.primary()) || s.primaryMachine().GetStarved()) && s.StalledFor < s.Timing.EndlessCommit():
		// A commit may wait long for a backend that waits for a processor, and the crowd would follow the primary.
	case stalled && s.couldCommit():
		// Where its own disk or links explain the stall, a member must be much quicker than those,
		// or one lossy follower that every write quorum needs would move the primary by chance.
		primary := s.Record.GetPrimary()
		own, measured := s.forecast(primary)
		if own = max(own, s.syncTime(primary)); s.Timing.ForDisk(2*own) > s.stall() {
			return s.quickerThan(min(own, s.stall()))
		}
		leaders := s.quickerThan(s.stall())
		// If its log gets to some follower, the cause is another's, and a new term is tried before a new primary.
		fed := s.eligible(func(a *api.Status) bool {
			own, whole := shard.PositionOf(a.GetPosition()), shard.PositionOf(s.primary().GetPosition())
			getting := a.GetFlow() == api.Flow_FLOW_OK && own.Term == whole.Term && own.Index > s.primary().GetAppliedIndex()
			return a.GetStreaming() && (getting || !own.Before(whole))
		}) > 0
		// A link that has yet to be measured, as to a follower that has just come back, does not count against it.
		blameless := slices.Contains(leaders, primary) || !measured && len(leaders) > 0 && canLead(s.primary())
		if again := s.Record.GetCause() == primaryStalled && s.TermAge < s.Timing.Relapse(); fed && !again && blameless {
			return []string{primary}
		}
		return leaders
	}
	return nil
}

// notSlow lists the members that would be much quicker than both the primary's commits and its own forecast.
// Commits that are slow while its disk and links are quick show too much load, which would move with the primary.
// A primary that nobody uses stays until somebody does.
func (s relief) notSlow() []string {
	starved := s.primaryMachine().GetStarved()
	if s.primary().GetFlow() != api.Flow_FLOW_SLOW || s.primary().GetVitals().GetUnused() || crowded(s.primary()) || starved && s.sharesSlowDisk() {
		return nil
	}
	primary, commit := s.Record.GetPrimary(), micros(s.primary().GetVitals().GetCommitMicros())
	own := s.leastCommit()
	moved := s.Record.GetCause() == primarySlow && s.TermAge < s.Timing.Relapse()
	bulk, quiet := s.primary().GetVitals().GetBulkLoad(), micros(s.primary().GetVitals().GetQuietRoundTripMicros())
	switch {
	case moved || starved || s.outOfProcessors() || bulk && quiet == 0:
		// Load makes a primary slow to answer too. On a full machine, under a bulk load, or after one move, only its disk is believed.
		own = s.syncTime(primary)
	case bulk:
		// Its links were slow even while it held the load back. The rest of a commit's time is the load's.
		own = max(min(own, quiet), s.syncTime(primary))
		commit = min(commit, own)
	}
	if 2*margin*own < commit || commit < s.Timing.Turn {
		return nil
	}
	// Slow commits are better than a primary in a place that is drained, or that no client gets in to.
	// Only a slow disk is worse than a machine that is full or sick.
	return slices.DeleteFunc(s.quickerThan(min(own, commit)), func(id string) bool {
		return slices.Contains(s.Leaving, id) || s.network().mayKeepClientsOut(id) || Strained(s.machineOf(id)) && !SlowDisk(s.Timing, s.primary())
	})
}

// causeMayLieElsewhere reports whether the primary's disk is quick beside its commits, and either its link to some
// member is as quick as a new primary's would have to be, or links that are not its own fail as well.
// A working link that has no figure yet may be such a one, since it takes many probes to call a link quick, and one to call it slow.
func (s relief) causeMayLieElsewhere() bool {
	primary, quick := s.Record.GetPrimary(), micros(s.primary().GetVitals().GetCommitMicros())/(4*margin)
	asGood := max(quick, s.leastCommit()/margin)
	return s.syncTime(primary) < quick && len(s.members(func(id string, _ *api.Status) bool {
		trip := s.network().roundTrip(primary, id)
		unmeasured := trip == 0 && id != primary && s.Answers[id].GetStreaming()
		return unmeasured || trip > 0 && trip < asGood || s.network().failsAnother(id)
	})) > 0
}

// toldOfOutage lists the members that could take over from a primary which only they can hear.
func (s relief) toldOfOutage() []string {
	// Followers that are at fault are left to their own cells for a time. After that a term change puts them right.
	unrepaired := s.StalledFor > s.Timing.Unrepaired() && len(s.Held) == 0
	if s.primary() != nil || s.relayed() == "" || !s.couldCommit() && !unrepaired {
		return nil
	}
	return s.quickerThan(s.stall())
}

// refuges lists the members that could lead at once, from a machine with room.
func (s relief) refuges() []string {
	if !s.evacuated() {
		return nil
	}
	if m := s.primaryMachine(); MostDisksSlow(m) && !Stolen(m) && !SlowDisk(s.Timing, s.primary()) {
		return nil // the disk has recovered since the verdict, or this replica has another
	}
	return slices.DeleteFunc(s.welcoming(), func(id string) bool { return !farLessStolen(s.machineOf(id), s.primaryMachine()) })
}

// welcoming is refuges for a primary that is to leave its machine, whatever the reason.
func (s relief) welcoming() []string {
	if !s.Serving() {
		return nil
	}
	sick := func(id string) bool { return s.machineOf(id).GetState() == api.MachineState_MACHINE_SICK }
	sound := func(id string) bool {
		a := s.Answers[id]
		follows := Acknowledges(a) && a.GetStreaming() && inTouch(a, s.Record)
		// Every commit of a sick primary waits for a sick machine already, and a follower has far less to do there.
		return follows && !SlowDisk(s.Timing, a) && (!sick(id) || sick(s.Record.GetPrimary()))
	}
	cost := s.primaryMachine().GetRoomNeeded()[s.Record.GetPrimary()]
	return s.members(func(id string, a *api.Status) bool {
		welcome := HasRoom(s.machineOf(id), cost) && !slices.Contains(s.Leaving, id) && !s.network().mayKeepClientsOut(id)
		return welcome && sound(id) && canLead(a) && shard.HasQuorum(s.under(id), sound)
	})
}

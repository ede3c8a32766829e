package fault

import (
	"cmp"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

const primarySlow, primaryStalled = "primary-slow", "primary-stalled"

// sicknessFaults judge a primary that answers by its outcomes, whatever their
// cause. Each is present only while some member would do better.
func sicknessFaults(p timing.Policy) Faults {
	const advice = "The evidence has what was measured. Check the old primary's machine and network. " + needs
	move := func(e Entry, evidence func(*Shard) string) Entry {
		e.Scope, e.Remedy, e.Suspect, e.Advice = wide, Move, true, advice
		e.ofShard = func(s *Shard) string {
			if len(e.leaders(s)) == 0 {
				return ""
			}
			return evidence(s)
		}
		return e
	}
	return Faults{
		move(Entry{
			Name: "primary-unusable", Test: "the primary's database runs but can't serve a client, and another member's can",
			leaders: func(s *Shard) []string {
				return s.members(func(_ string, a *api.Status) bool { return s.primary().GetUnusable() != "" && canLead(a) })
			},
		}, func(s *Shard) string { return s.primary().GetUnusable() }),
		move(Entry{
			Name: "primary-port-closed", Patience: p.Announce(), leaders: (*Shard).portOpen,
			Test: "no follower can open a connection to the primary's database port, and another member's is open",
		}, (*Shard).PortClosed),
		move(Entry{
			Name: primaryStalled, Patience: p.RoundTrip, leaders: func(s *Shard) []string { return s.confirmable(s.notStalled()) },
			Test: "a write waits and nothing moves toward its commit, though enough followers could acknowledge it, or could under another primary",
		}, (*Shard).speeds),
		move(Entry{
			Name: "primary-troubled", Patience: p.Watch(),
			Test:    "the agent can't reach the primary, which has told its followers that it takes no writes, or has a wrong setting",
			leaders: (*Shard).toldOfOutage,
		}, func(s *Shard) string { return "it told its followers: " + s.relayed() }),
		move(Entry{
			Name: primarySlow, Patience: p.Announce(), leaders: (*Shard).notSlow,
			Test: "commits are slow, the primary's disk or all of its links explain that, and another member would be at least four times quicker",
		}, func(s *Shard) string { return when(!s.causeMayLieElsewhere(), s.speeds()) }),
		// The cause is more likely a follower's, which would be as slow under any primary. So the gain must show for long.
		move(Entry{
			Name: "primary-badly-placed", Patience: p.BadlyPlaced(), leaders: (*Shard).notSlow,
			Test: "commits are slow for the sake of some of the primary's followers, or of a network that fails others too, and another member would be at least four times quicker",
		}, func(s *Shard) string { return when(s.causeMayLieElsewhere(), s.speeds()) }),
		{
			Name: "followers-unrepaired", Scope: wide, Remedy: Renew, Patience: p.Unrepaired(),
			Test:   "the primary lacks a write quorum for want of followers whose own cells have not put them right, which a term change does",
			Advice: "Check those cells' agents and stores. " + needs,
			ofShard: func(s *Shard) string {
				mendable := shard.Count(shard.Eligible(s.Record), func(id string) bool {
					a := s.Answers[id]
					copied := a.GetDisk() == api.Disk_DISK_DAMAGED                              // step 3 gives it a whole copy
					free := Acknowledges(a) && a.GetStreaming() || !slices.Contains(s.Held, id) // it needs no repair, or may have one
					return (WouldAcknowledge(a) || copied) && !accuses(a, s.Record) && free
				})
				// One that is still catching up may take long, so it is not waited for while another only needs attaching.
				idle := shard.Count(shard.Eligible(s.Record), func(id string) bool {
					a := s.Answers[id]
					return a.GetConfirmable() && !a.GetStreaming() && WouldAcknowledge(a) && !slices.Contains(s.Held, id)
				}) > 0
				working := s.eligible(func(a *api.Status) bool {
					streams := a.GetStreaming() && (a.GetProven() || !idle)
					return a.GetReseeding() || streams && a.GetSettings().GetAck() && a.GetDisk() == api.Disk_DISK_OK
				})
				k := shard.K(s.Record)
				// A primary with a slow disk calls its commits slow and stalled by turns.
				silent := len(shard.Eligible(s.Record)) - s.eligible(func(*api.Status) bool { return true })
				short := working+silent < k && s.primary().GetFlow() != api.Flow_FLOW_OK || working < k && Outage(s.primary()) != ""
				return when(s.primary().GetLeading() && short && mendable >= k, "too few followers stream and acknowledge")
			},
		},
	}
}

// sicknessReports end the ladder, where no member would do better.
func sicknessReports(p timing.Policy) Faults {
	const report = api.Scope_SCOPE_REPORT
	return Faults{
		{
			Name: "not-serving", Scope: report, Remedy: None, Wait: api.Wait_WAIT_REPLICAS, Patience: p.Pause,
			Test:   "the primary answers, but commits nothing or keeps clients out, and no other member would do better",
			Advice: "The evidence says what was seen. See to the followers' own faults first: the primary needs a write quorum.",
			ofShard: func(s *Shard) string {
				if s.primary() == nil {
					return ""
				}
				why := Outage(s.primary())
				return cmp.Or(withCause(why, when(s.primary().GetFlow() != api.Flow_FLOW_OK, s.speeds())), s.PortClosed())
			},
		},
		{
			Name: "slow", Scope: report, Remedy: None, Wait: api.Wait_WAIT_OPERATOR, Patience: p.Watch(),
			Test:   "commits are slow, and no other member would do much better",
			Advice: "The evidence says which disks and links are slow. If none is, the load is too high for the shard.",
			ofShard: func(s *Shard) string {
				if s.primary().GetFlow() != api.Flow_FLOW_SLOW {
					return ""
				}
				return s.speeds()
			},
		},
	}
}

// PortClosed is the evidence that the primary's database port is closed to every follower in touch
// with it, while some other is open or has been. If none ever was, a firewall may merely keep replicas from those ports.
func (s *Shard) PortClosed() string {
	if len(s.members(func(id string, a *api.Status) bool { return s.portSeenOpen(id) || a.GetGotInBefore() })) == 0 {
		return ""
	}
	return s.keptOut()
}

func (s *Shard) portSeenOpen(id string) bool {
	return id != s.Record.GetPrimary() && len(s.members(func(from string, _ *api.Status) bool { return s.link(from, id).GetPortOpen() })) > 0
}

// mayKeepClientsOut reports whether no member has got in to a follower's port, though some has to the primary's.
func (s *Shard) mayKeepClientsOut(id string) bool {
	return id != s.Record.GetPrimary() && !s.portSeenOpen(id) &&
		len(s.members(func(from string, _ *api.Status) bool { return s.link(from, s.Record.GetPrimary()).GetPortOpen() })) > 0
}

func (s *Shard) keptOut() string {
	witnesses := s.members(func(_ string, a *api.Status) bool {
		return a != s.primary() && inTouch(a, s.Record)
	})
	// On a lossy link a few tries in a row can fail by chance, so the link probes must fail too.
	getsIn := func(id string) bool {
		return s.Answers[id].GetPrimaryPort() == "" || s.link(id, s.Record.GetPrimary()).GetPortOpen()
	}
	if len(witnesses) == 0 || slices.ContainsFunc(witnesses, getsIn) {
		return ""
	}
	return witnesses[0] + " can't connect to its database port: " + s.Answers[witnesses[0]].GetPrimaryPort()
}

// portOpen lists the members whose port some other has got through to, while the primary's is closed.
func (s *Shard) portOpen() []string {
	if s.PortClosed() == "" {
		return nil
	}
	return s.members(func(id string, a *api.Status) bool {
		return canLead(a) && s.portSeenOpen(id)
	})
}

// couldCommit reports whether the primary has the followers that a commit needs.
func (s *Shard) couldCommit() bool {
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
func (s *Shard) couldConfirm(leader, id string) bool {
	// A link to the primary may be known to be cut before it has been measured.
	cut := func(from, to string) bool { return to == s.Record.GetPrimary() && accuses(s.Answers[from], s.Record) }
	return shard.HasQuorum(s.under(leader), func(other string) bool {
		// A lossy link can look as slow as one that is cut, but connections get through it. After a long stall that has to do.
		lossy := s.StalledFor > s.Timing.EndlessCommit() && (s.link(id, other).GetPortOpen() || s.link(other, id).GetPortOpen())
		return (s.roundTrip(id, other) < s.Timing.Answer() || lossy) && !cut(id, other) && !cut(other, id)
	})
}

// confirmable leaves out of some leaders the new ones that too few followers could confirm.
func (s *Shard) confirmable(leaders []string) []string {
	return slices.DeleteFunc(leaders, func(leader string) bool {
		confirms := func(id string) bool { return s.couldConfirm(leader, id) }
		return leader != s.Record.GetPrimary() && !shard.HasQuorum(s.under(leader), confirms)
	})
}

// stall is how long nothing has moved toward a commit. A stall that lasts outgrows any member's slowness.
func (s *Shard) stall() time.Duration { return s.Timing.Watch() + s.StalledFor }

// commitsAwaited is how long the primary has taken no writes. One with a slow disk calls its commits slow and stalled by
// turns, so the age of its oldest write counts too, unless that may be waiting for a follower which only the agent misses.
func (s *Shard) commitsAwaited() time.Duration {
	if shard.Count(shard.Eligible(s.Record), func(id string) bool { return s.Answers[id] == nil && Hears(s.primary(), id) }) > 0 {
		return s.StalledFor
	}
	return max(s.StalledFor, micros(s.primary().GetVitals().GetCommitMicros()))
}

// parked reports whether a follower reaches the primary, and could not confirm it at its last try.
func (s *Shard) parked(a *api.Status) bool {
	return inTouch(a, s.Record) && a.GetUnconfirmed() != "" && !a.GetConfirmable()
}

// leftUncopied reports whether a member has long needed a whole copy that its own cell does not begin. A term change gives it one.
func (s *Shard) leftUncopied(id string) bool {
	a := s.Answers[id]
	needsCopy := a.GetDisk() == api.Disk_DISK_DAMAGED || WouldAcknowledge(a) && a.GetNeedsReseed()
	return needsCopy && !a.GetReseeding() && s.StalledFor > s.Timing.Unrepaired() && !slices.Contains(s.Held, id)
}

// notStalled lists the members whose disks and links would let them commit. The
// primary is among them if its own don't explain the stall, since a new term may end that.
func (s *Shard) notStalled() []string {
	stalled := s.primary().GetFlow() == api.Flow_FLOW_STALLED
	waited := s.commitsAwaited()
	copying := func(a *api.Status) bool { return a.GetNeedsReseed() || a.GetReseeding() }
	// Which followers count depends on the primary's cell, so another member may have the write quorum that this one lacks.
	counts := func(a *api.Status) bool {
		// One that has long been unable to confirm the primary may be cut from another that every write quorum needs.
		absent := s.parked(a) || accuses(a, s.Record) || copying(a)
		return WouldAcknowledge(a) && (waited <= s.Timing.LongStall() || !absent)
	}
	// Another primary needs no more of a follower than to reach it, and enough others to confirm it.
	countsUnder := func(leader, id string) bool {
		a := s.Answers[id]
		if id == leader || counts(a) || leader != s.Record.GetPrimary() && s.leftUncopied(id) {
			return true
		}
		available := WouldAcknowledge(a) && !copying(a)
		return leader != s.Record.GetPrimary() && available && s.reaches(leader, id) && s.couldConfirm(leader, id)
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
func (s *Shard) notSlow() []string {
	starved := s.primaryMachine().GetStarved()
	if s.primary().GetFlow() != api.Flow_FLOW_SLOW || crowded(s.primary()) || starved && s.sharesSlowDisk() {
		return nil
	}
	primary, commit := s.Record.GetPrimary(), micros(s.primary().GetVitals().GetCommitMicros())
	own := s.leastCommit()
	moved := s.Record.GetCause() == primarySlow && s.TermAge < s.Timing.Relapse()
	bulk, quiet := s.primary().GetVitals().GetBulkLoad(), micros(s.primary().GetVitals().GetQuietRoundTripMicros())
	switch {
	case moved || starved || bulk && quiet == 0:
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
		return slices.Contains(s.Leaving, id) || s.mayKeepClientsOut(id) || Strained(s.machineOf(id)) && !SlowDisk(s.Timing, s.primary())
	})
}

// causeMayLieElsewhere reports whether the primary's disk is quick beside its commits, and either its link to some
// member is as quick as a new primary's would have to be, or links that are not its own fail as well.
func (s *Shard) causeMayLieElsewhere() bool {
	primary, quick := s.Record.GetPrimary(), micros(s.primary().GetVitals().GetCommitMicros())/(4*margin)
	asGood := max(quick, s.leastCommit()/margin)
	return s.syncTime(primary) < quick && len(s.members(func(id string, _ *api.Status) bool {
		trip := s.roundTrip(primary, id)
		return trip > 0 && trip < asGood || s.failsAnother(id)
	})) > 0
}

// failsAnother reports whether a follower has a link to another that is slower than any distance explains, and that
// does not cross the border of the primary's cell. Where every link loses packets, some look sound for a while by luck.
func (s *Shard) failsAnother(id string) bool {
	follows := func(id string) bool { return id != s.Record.GetPrimary() && inTouch(s.Answers[id], s.Record) }
	beside := func(id string) bool {
		return shard.Member(s.Record, id).GetCell() == shard.Primary(s.Record).GetCell()
	}
	return follows(id) && len(s.members(func(other string, _ *api.Status) bool {
		return follows(other) && beside(other) == beside(id) && s.roundTrip(id, other) > s.Timing.RoundTrip+s.Timing.Turn
	})) > 0
}

// relayed is what a follower has heard from a primary that takes no writes or has a wrong setting, or "".
func (s *Shard) relayed() string {
	for _, id := range s.members(func(_ string, a *api.Status) bool {
		wrongSetting := inTouch(a, s.Record) && a.GetPrimaryTrouble() != "" && a.GetPrimaryFlow() == api.Flow_FLOW_OK
		return heardOfOutage(a, s.Record) || wrongSetting
	}) {
		return s.Answers[id].GetPrimaryTrouble()
	}
	return ""
}

func heardOfOutage(a *api.Status, record *api.Record) bool {
	return inTouch(a, record) && a.GetPrimaryFlow() == api.Flow_FLOW_STALLED
}

// toldOfOutage lists the members that could take over from a primary which only they can hear.
func (s *Shard) toldOfOutage() []string {
	if s.primary() != nil || s.relayed() == "" || !s.couldCommit() {
		return nil
	}
	return s.quickerThan(s.stall())
}

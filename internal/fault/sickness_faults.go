package fault

import (
	"cmp"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

const primarySlow, primaryStalled = "primary-slow", "primary-stalled"

// FollowersUnrepaired names the fault of a shard that has long had no write quorum, for want of repairs that its cells should make.
const FollowersUnrepaired = "followers-unrepaired"

// sicknessFaults judge a primary that answers by its outcomes, whatever their
// cause. Each is present only while some member would do better.
func sicknessFaults(p timing.Policy) Faults {
	const advice = "The evidence has what was measured. Check the old primary's machine and network. " + needs
	move := func(e Entry, evidence func(*Shard) string) Entry {
		e.Scope, e.Remedy, e.Suspect, e.Advice = wide, Move, true, advice
		e.ofShard = func(s *Shard) string {
			if len(e.leaders(relief{s})) == 0 {
				return ""
			}
			return evidence(s)
		}
		return e
	}
	return Faults{
		move(Entry{
			Name: "primary-unusable", Test: "the primary's database runs but can't serve a client, and another member's can",
			leaders: func(s relief) []string {
				return s.members(func(_ string, a *api.Status) bool { return s.primary().GetUnusable() != "" && canLead(a) })
			},
		}, func(s *Shard) string { return s.primary().GetUnusable() }),
		move(Entry{
			Name: "primary-still-applying", leaders: relief.readySooner,
			Test: "a new primary has yet to apply the log that it inherited, and another member has applied all of it",
		}, func(*Shard) string { return "it takes no writes until it has applied its log" }),
		move(Entry{
			Name: "primary-port-closed", Patience: p.Announce(), leaders: relief.portOpen,
			Test: "no follower can open a connection to the primary's database port, and another member's is open",
		}, (*Shard).PortClosed),
		move(Entry{
			Name: primaryStalled, Patience: p.RoundTrip, leaders: func(s relief) []string {
				return slices.DeleteFunc(s.confirmable(s.notStalled()), s.KeepsClientsOut)
			},
			Test: "a write waits and nothing moves toward its commit, though enough followers could acknowledge it, or could under another primary",
		}, (*Shard).speeds),
		move(Entry{
			Name: "primary-troubled", Patience: p.Watch(),
			Test:    "the agent can't reach the primary, which has told its followers that it takes no writes, or has a wrong setting",
			leaders: relief.toldOfOutage,
		}, func(s *Shard) string { return "it told its followers: " + s.relayed() }),
		move(Entry{
			Name: primarySlow, Patience: p.Announce(), leaders: relief.notSlow,
			Test: "commits are slow, the primary's disk or all of its links explain that, and another member would be at least four times quicker",
		}, func(s *Shard) string { return when(!relief{s}.causeMayLieElsewhere(), s.speeds()) }),
		// The cause is more likely a follower's, which would be as slow under any primary. So the gain must show for long.
		move(Entry{
			Name: "primary-badly-placed", Patience: p.BadlyPlaced(), leaders: relief.notSlow,
			Test: "commits are slow for the sake of some of the primary's followers, or of a network that fails others too, and another member would be at least four times quicker",
		}, func(s *Shard) string { return when(relief{s}.causeMayLieElsewhere(), s.speeds()) }),
		{
			Name: FollowersUnrepaired, Scope: wide, Remedy: Renew, Patience: p.Unrepaired(),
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
					copies := a.GetReseeding() && a.GetReseedError() == "" // after one failure, all may fail
					return copies || streams && a.GetSettings().GetAck() && a.GetDisk() == api.Disk_DISK_OK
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
	if len(s.members(func(id string, a *api.Status) bool { return s.network().portSeenOpen(id) || a.GetGotInBefore() })) == 0 {
		return ""
	}
	return s.network().keptOut()
}

// parked reports whether a follower reaches the primary, and could not confirm it at its last try.
func (s *Shard) parked(a *api.Status) bool {
	return inTouch(a, s.Record) && a.GetUnconfirmed() != "" && !a.GetConfirmable()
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

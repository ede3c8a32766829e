package repair

import (
	"cmp"
	"slices"

	"cellmend/api"
	"cellmend/internal/shard"
)

// ReseedSource returns the best peer to copy from: a proven one that keeps up with the primary; of those the nearest; and of those a
// follower. Failing that it is a member that the agent can't reach, as the replica may well be able to; or else nil.
// Each copy that has failed moves on to the next best, since the fault may be the source's. It also counts the sound peers that it heard.
func (t *Tools) ReseedSource(target Target, own shard.Position, failed int) (source *api.Member, sound uint32) {
	self, first := target.Registration.GetMember(), failed == 0
	peers, round := t.askPeers(target)
	usable := func(m *api.Member) bool {
		a := round.Answers[m.GetId()]
		// The log of one that is in an open term stands still, and may be too old for the primary's to be joined to.
		fenced := a.GetToken().GetTerm() > a.GetRecord().GetTerm()
		recent := !position(a).Before(own) && a.GetToken().GetTerm() >= target.Record.GetTerm() && (!fenced || first)
		return m.GetId() != self.GetId() && recent && fitToCopy(a)
	}
	unseen := func(m *api.Member) bool {
		return m.GetId() != self.GetId() && m.GetCell() != self.GetCell() && !round.Answers.has(m.GetId())
	}
	if !round.Await(t.Timing.Answer(), func() bool { return slices.ContainsFunc(peers, usable) }) {
		// A source that is unfit refuses, and a copy that is too short is not taken.
		usable = unseen
	} else if failed > 0 {
		round.Linger(t.Timing.Answer()) // the quickest to answer may be the one that fails
		// A peer that has no primary may be as far behind as the replica, and one that keeps up may be out of the replica's reach.
		// So once those that keep up have each had two turns, the peers that can't be seen get every other one.
		current := slices.DeleteFunc(slices.Clone(peers), func(m *api.Member) bool { return !usable(m) || !keepsUp(round.Answers[m.GetId()]) })
		if failed > 2*len(current) && slices.ContainsFunc(peers, unseen) {
			if failed%2 == 1 {
				usable = unseen
			}
			failed /= 2
		}
	}
	round.Linger(t.Timing.Turn / 5)
	sound = countSound(Without(peers, self.GetId()), round.Answers)
	near := func(m *api.Member) bool { return shard.SameRegion(target.Record.GetPolicy(), m, self) }
	peers = slices.DeleteFunc(slices.Clone(peers), func(m *api.Member) bool { return !usable(m) })
	slices.SortStableFunc(peers, func(x, y *api.Member) int {
		a, b := round.Answers[x.GetId()], round.Answers[y.GetId()]
		return cmp.Or(
			shard.Prefer(keepsUp(a), keepsUp(b)),
			shard.Prefer(near(x), near(y)),
			shard.Prefer(x.GetCell() == self.GetCell(), y.GetCell() == self.GetCell()),
			shard.Prefer(!a.GetLeading(), !b.GetLeading()),
		)
	})
	if len(peers) == 0 {
		return nil, sound
	}
	return round.Answers.Located(peers)[failed%len(peers)], sound
}

// fitToCopy reports whether a replica has all of its data, and could give a whole copy of it now.
func fitToCopy(a *api.Status) bool {
	works := a.GetUnusable() == "" && a.GetDisk() != api.Disk_DISK_STALLED
	return a.GetProven() && !a.GetNeedsReseed() && intact(a) && works
}

func keepsUp(a *api.Status) bool { return a.GetStreaming() || a.GetLeading() }

// askPeers asks all of a shard's replicas that the agent knows of.
func (t *Tools) askPeers(target Target) ([]*api.Member, *Round) {
	name := target.Registration.GetShard()
	peers := Union(target.Record.GetCohort(), Members(t.Directory.Replicas(name)))
	peers = Union(peers, t.siteOf(target))
	return peers, t.Ask(name, peers, t.Timing.Answer())
}

// siteOf lists the replicas of a target's far site. No record has them, and a cell's store has only its own, so it asks the primary.
func (t *Tools) siteOf(target Target) (site []*api.Member) {
	self, primary := target.Registration.GetMember(), shard.Primary(target.Record)
	if primary == nil || !shard.Far(target.Record, self) {
		return nil
	}
	round := t.Ask(target.Registration.GetShard(), []*api.Member{primary}, t.Timing.Answer())
	round.Linger(t.Timing.Answer())
	for _, f := range round.Answers[primary.GetId()].GetFollowers() {
		if shard.SameRegion(target.Record.GetPolicy(), f.GetMember(), self) {
			site = append(site, f.GetMember())
		}
	}
	return site
}

// SoundReplicas counts the target's peers that answer and have all of the shard's data.
func (t *Tools) SoundReplicas(target Target) uint32 {
	peers, round := t.askPeers(target)
	round.Linger(t.Timing.RoundTrip)
	return countSound(Without(peers, target.Registration.GetMember().GetId()), round.Answers)
}

func countSound(peers []*api.Member, answers Answers) (sound uint32) {
	for _, m := range peers {
		if fitToCopy(answers[m.GetId()]) {
			sound++
		}
	}
	return sound
}

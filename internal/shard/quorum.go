package shard

import (
	"slices"

	"cellmend/api"
)

// Member returns the member of the record's cohort with that id, or nil.
func Member(r *api.Record, id string) *api.Member {
	for _, m := range r.GetCohort() {
		if m.GetId() == id {
			return m
		}
	}
	return nil
}

// Primary returns the record's primary, or nil if there is no record.
func Primary(r *api.Record) *api.Member { return Member(r, r.GetPrimary()) }

// Synced reports whether the record lists that run of the replica as synced.
func Synced(r *api.Record, id string, bootID uint64) bool {
	return slices.ContainsFunc(r.GetSynced(), func(b *api.Boot) bool {
		return b.GetReplica() == id && b.GetBootId() == bootID
	})
}

// Identity names a member of a shard in a message.
func Identity(fleet, shard string, m *api.Member) *api.Identity {
	return &api.Identity{Fleet: fleet, Shard: shard, Replica: m.GetId(), Host: m.GetHost()}
}

// K is the number of followers in a write quorum of the record.
func K(r *api.Record) int { return int(r.GetPolicy().GetK()) }

// Eligible returns the followers that can be in a write quorum of the record.
func Eligible(r *api.Record) []*api.Member {
	primary := Primary(r)
	var eligible []*api.Member
	for _, m := range r.GetCohort() {
		if m != primary && apart(r.GetPolicy(), primary, m) {
			eligible = append(eligible, m)
		}
	}
	return eligible
}

// Count returns how many of the members are in a set.
func Count(members []*api.Member, in func(id string) bool) int {
	n := 0
	for _, m := range members {
		if in(m.GetId()) {
			n++
		}
	}
	return n
}

// HasQuorum reports whether a set holds a whole write quorum of the record.
func HasQuorum(r *api.Record, in func(id string) bool) bool {
	return in(r.GetPrimary()) && Count(Eligible(r), in) >= K(r)
}

// Standing is how far a member's answer to a fence can be trusted.
type Standing uint8

// The standings, from no answer to a proven one.
const (
	Silent Standing = iota
	LostData
	Unproven
	Proven
)

// StandingOf judges an answer, which is nil from a silent replica.
func StandingOf(s *api.Status) Standing {
	switch {
	case s == nil:
		return Silent
	case s.GetProven():
		return Proven
	case s.GetLostData():
		return LostData
	default:
		return Unproven
	}
}

// StandingAmong judges a member's answer to a fence along with the others'. One that answers is as good as proven if
// a proven follower answers for it: that has the primary's word that it is excluded, and all that it had acknowledged.
// The member must show that its cell has not revoked that word, and its cell's store must not have been restored since.
func StandingAmong(r *api.Record, answers map[string]*api.Status, id string) Standing {
	own := StandingOf(answers[id])
	for _, a := range answers {
		bench := a.GetBench()
		if own != Silent && a.GetProven() && bench.GetTerm() == r.GetTerm() && stillExcluded(bench, id, answers[id].GetRecall()) &&
			!PositionOf(a.GetPosition()).Before(Position{bench.GetTerm(), bench.GetIndex()}) {
			return Proven
		}
	}
	return own
}

func stillExcluded(bench *api.Bench, id string, recall *api.Recall) bool {
	i := slices.Index(bench.GetReplicas(), id)
	if i < 0 || i >= len(bench.GetCellStores()) {
		return false
	}
	store := bench.GetCellStores()[i] // with none, the primary takes no revocation
	return store == 0 || store == recall.GetCellStore() && Revoked(recall).Before(Position{bench.GetTerm(), bench.GetNumber()})
}

// Revoked is the term and number of the last list of exclusions that a revocation voids, in the order of positions.
func Revoked(recall *api.Recall) Position { return Position{recall.GetTerm(), recall.GetBench()} }

// Covered reports whether the answers let a term change go on from the record:
// every write quorum has a proven member among them, or all its members with
// one not known to have lost data; and the primary, or more than k members,
// answered.
func Covered(r *api.Record, standing func(id string) Standing) bool {
	k, primary := K(r), standing(r.GetPrimary())
	answered := Count(r.GetCohort(), func(id string) bool { return standing(id) != Silent })
	if primary == Silent && answered <= k {
		return false
	}
	var followers [Proven + 1]int
	for _, m := range Eligible(r) {
		followers[standing(m.GetId())]++
	}
	doubtful := followers[Silent] + followers[LostData] + followers[Unproven]
	switch {
	case primary == Proven || doubtful < k:
		return true // every write quorum has a proven member
	case primary == Silent || followers[Silent] > 0:
		return false // one has neither a proven member nor all its members
	default:
		return primary != LostData || followers[LostData] < k
	}
}

// RuleOutLaterTerms reports whether the answers would show a later record, with no help from the global store. If every term change
// meets this test, each has fenced either enough followers for a failover, or the primary and so many that the rest are not enough.
// Any two such sets meet. So the members that are silent, with any k that may have forgotten a fence, must be no such set.
func RuleOutLaterTerms(r *api.Record, standing func(id string) Standing) bool {
	silent := func(id string) bool { return standing(id) == Silent }
	doubtful := func(id string) bool { return standing(id) == LostData || standing(id) == Unproven }
	if Count(r.GetCohort(), silent) == 0 {
		return true // nothing more can be asked
	}
	k, primary, eligible := K(r), r.GetPrimary(), Eligible(r)
	followers := slices.DeleteFunc(slices.Clone(r.GetCohort()), func(m *api.Member) bool { return m.GetId() == primary })
	// hidden counts the most of some members that could hide a fence, if so many of them have forgotten it.
	hidden := func(members []*api.Member, forgot int) int {
		return Count(members, silent) + min(forgot, Count(members, doubtful))
	}
	failsOver := func(ofEligible, ofFollowers int) bool {
		return len(eligible)-ofEligible < k && 2*ofEligible > len(eligible) && ofFollowers > k
	}
	leavesFailover := func(forgot int) bool {
		return failsOver(len(eligible)-hidden(eligible, forgot), len(followers)-hidden(followers, forgot))
	}
	switch {
	case silent(primary):
		return leavesFailover(k)
	case doubtful(primary) && !leavesFailover(k-1):
		return false
	}
	return !failsOver(hidden(eligible, k), hidden(followers, k))
}

// ReadsOnLease reports whether a record lets its replicas answer reads by their own clocks, with no other member's word.
func ReadsOnLease(r *api.Record) bool { return r.GetPolicy().GetReads() == api.Reads_READS_LEASE }

// CommitConfirms reports whether a primary's commit index shows that its term still stood after a request came, when its log ended at end.
// A follower acknowledges only in its promised term, and can have got a later entry only after that instant.
func CommitConfirms(end, commit uint64) bool { return commit > end }

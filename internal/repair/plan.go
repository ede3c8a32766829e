package repair

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Wish is what a term change should make of a shard.
type Wish struct {
	Shard string
	// Record is the newest known, and nil at bootstrap.
	Record *api.Record
	Spec   *api.Spec
	// Holds are those in force.
	Holds Holds
	// Cause goes into the new record, and so does Streak.
	Cause  string
	Streak uint32
	// Elective is set if the shard takes writes as it is.
	Elective bool

	// Team is the cohort and policy wanted. Nil keeps the record's.
	Team *Team
	// Prefer is promoted if it can be. With Insist, nothing is fenced unless it can.
	Prefer string
	Insist bool
	// Depose rules out the present primary.
	Depose bool
	// Avoid chooses the present primary only if no other will do.
	Avoid bool
	// Among, if it is not empty, rules out the members that it does not list.
	Among []string
	// Severed rules out a write quorum that needs the present primary and a member that can't reach it.
	Severed bool
	// Rotate tries the members in turn, since the last choice did not help, for a cause that no answer shows.
	Rotate bool
	// Skip passes over so many, which may have been tried by term changes that failed.
	Skip int
	// Seize takes the lock from a holder that is not advancing.
	Seize bool
	// Promised is a term that a replica which does not answer is known to have promised.
	Promised uint64
	// StillWanted, if set, looks at the shard again after a slow lock, before anything is fenced.
	StillWanted func() bool
	// Allowance is added to each step's deadline, for slow disks.
	Allowance time.Duration
	// Evacuate rules out drained replicas, as Elective does, and waits for no whole copy.
	Evacuate bool
	Waiver   *Waiver

	// everyone lists all of the shard's replicas, once rule 6 asks for their answers.
	everyone []*api.Member
}

// Team is the part of a record that an operator decides.
type Team struct {
	Cohort     []*api.Member
	Policy     *api.Policy
	Generation uint64
	// Replaced is a waived replica whose place a new member takes.
	Replaced string
}

// TeamOf returns a record's own team.
func TeamOf(r *api.Record) *Team {
	return &Team{Cohort: r.GetCohort(), Policy: r.GetPolicy(), Generation: r.GetGeneration()}
}

// Waiver is an operator's order to go on without some answers, from one record.
type Waiver struct {
	Term uint64
	// Replicas may also name cells, whose stores need then not list the shard's replicas.
	Replicas []string
}

func (w *Waiver) waives(id string) bool { return w != nil && slices.Contains(w.Replicas, id) }

// Blocked means that the answers are not enough for a term change.
type Blocked struct {
	Why string
	// Awaited names the replicas whose answers are missing or can't be trusted.
	Awaited []string
}

func (b *Blocked) Error() string {
	if len(b.Awaited) == 0 {
		return b.Why
	}
	return fmt.Sprintf("%s; waiting for %s", b.Why, strings.Join(b.Awaited, ", "))
}

func (w *Wish) team() *Team { return cmp.Or(w.Team, TeamOf(w.Record)) }

// Involved lists the replicas that the term change fences.
func (w *Wish) Involved() []*api.Member {
	return Union(w.Record.GetCohort(), w.team().Cohort, w.everyone)
}

func (w *Wish) joins(m *api.Member) bool { return shard.Member(w.Record, m.GetId()) == nil }

// covered is step 2's test, with rules 5 and 6 for bootstrap and a reopened store.
func (w *Wish) covered(answers Answers) bool {
	// A waived replica vouches for no one: the rest of each write quorum must still answer.
	standing := func(id string) shard.Standing {
		if w.Waiver.waives(id) {
			return shard.Unproven
		}
		return shard.StandingOf(answers[id])
	}
	answered := func(id string) bool { return standing(id) != shard.Silent }
	if w.Record == nil {
		involved := w.Involved()
		return shard.Count(involved, func(id string) bool { return answers.has(id) && !answers[id].GetHasClientData() }) == len(involved)
	}
	if n := len(w.everyone); shard.Count(w.everyone, answered) < n &&
		shard.Count(w.everyone, func(id string) bool { return w.Waiver.waives(id) || answers[id].GetProven() }) < n-1 {
		return false
	}
	return shard.Covered(w.Record, standing)
}

// Plan returns the record that the answers allow, without its term and its
// synced runs, or says why there is none.
func (w *Wish) Plan(answers Answers) (*api.Record, *Blocked) {
	blocked := func(why string, trusted func(*api.Status) bool) *Blocked {
		b := &Blocked{Why: why}
		for _, m := range w.Involved() {
			if id := m.GetId(); !w.Waiver.waives(id) && (!answers.has(id) || !trusted(answers[id])) {
				b.Awaited = append(b.Awaited, id)
			}
		}
		return b
	}
	switch {
	case w.covered(answers):
	case w.Record == nil:
		return nil, blocked("bootstrap needs every replica to answer, with no client data", func(a *api.Status) bool { return !a.GetHasClientData() })
	default:
		// An operator waives those that are awaited, and a replica that answers is worth
		// keeping, even empty. So it is named only if waiving the silent would not do.
		silenceAlone := shard.Covered(w.Record, func(id string) shard.Standing { return cmp.Or(shard.StandingOf(answers[id]), shard.Unproven) })
		return nil, blocked("the replicas that answer may not hold every acknowledged write", func(a *api.Status) bool { return silenceAlone || !a.GetLostData() })
	}
	team := w.team()
	if slices.ContainsFunc(team.Cohort, func(m *api.Member) bool { return w.joins(m) && !answers.has(m.GetId()) }) {
		return nil, blocked("a replica that is to join does not answer", sound)
	}
	// A damaged or unready replica is the last resort, since step 3 must give it a whole copy.
	donor := w.Record == nil || slices.ContainsFunc(answers.of(w.Involved()), func(m *api.Member) bool {
		return ready(answers[m.GetId()]) && position(answers[m.GetId()]) != shard.Position{}
	})
	copyable := func(a *api.Status) bool {
		// After the fence a sound replica that is drained would win, and be deposed in turn.
		return !w.Evacuate && (a.GetDisk() == api.Disk_DISK_OK || a.GetDisk() == api.Disk_DISK_DAMAGED) && (ready(a) || donor)
	}
	candidates := w.candidates(answers)
	for _, usable := range []func(*api.Status) bool{sound, copyable} {
		for _, connected := range slices.Compact([]bool{true, w.Severed}) {
			for _, candidate := range candidates {
				next := &api.Record{Primary: candidate.GetId(), Cohort: team.Cohort, Policy: team.Policy}
				if shard.HasQuorum(next, func(id string) bool {
					return answers.has(id) && usable(answers[id]) && (!connected || !w.severed(answers, id, next.GetPrimary()))
				}) {
					return w.successor(next.GetPrimary()), nil
				}
			}
		}
	}
	return nil, blocked("no replica that may lead would have a write quorum", sound)
}

// successor is the next record. It starts as a copy of the old one, so that fields which a later version added are kept.
func (w *Wish) successor(primary string) *api.Record {
	next, team := cmp.Or(w.Record.CloneVT(), &api.Record{}), w.team()
	next.Shard, next.Primary, next.Cause, next.Streak = w.Shard, primary, w.Cause, w.Streak
	next.Cohort, next.Policy, next.Generation = team.Cohort, team.Policy, team.Generation
	next.Term, next.CommittedUnixMs, next.Synced = 0, 0, nil
	return next
}

// severed reports whether one of two members is the present primary, still in the run that led, and the other can't reach it.
func (w *Wish) severed(answers Answers, a, b string) bool {
	old := w.Record.GetPrimary()
	if b == old {
		a, b = b, a
	}
	contact := answers[b].GetContact()
	return a == old && b != old && shard.Synced(w.Record, old, answers[old].GetBootId()) &&
		(contact == api.Contact_CONTACT_SILENT || contact == api.Contact_CONTACT_DOWN)
}

// Suffice reports whether the answers allow the record that is wanted, so that no slower one need be waited for.
func (w *Wish) Suffice(answers Answers) bool {
	next, blocked := w.Plan(answers)
	// The log of a primary that its successor can't reach can't be copied, so the others must be enough.
	if old := w.Record.GetPrimary(); blocked == nil && w.severed(answers, old, next.GetPrimary()) {
		answers = answers.without(old)
		next, blocked = w.Plan(answers)
	}
	return blocked == nil && shard.HasQuorum(next, func(id string) bool {
		return answers.has(id) && sound(answers[id]) && !w.severed(answers, id, next.GetPrimary())
	})
}

// allowsAtOnce reports whether the answers allow a record that waits for no whole copy to a damaged or unready replica.
func (w *Wish) allowsAtOnce(answers Answers) bool {
	next, blocked := w.Plan(answers)
	return blocked == nil && shard.HasQuorum(next, func(id string) bool { return answers.has(id) && sound(answers[id]) })
}

func ready(a *api.Status) bool { return a.GetUnready() == "" }

func sound(a *api.Status) bool { return a.GetDisk() == api.Disk_DISK_OK && ready(a) }

// founds reports whether a replica has data from elsewhere, for a new shard to start from.
func founds(a *api.Status) bool { return position(a) == shard.Position{} && a.GetDataBytes() > 0 }

// turn is a member's place in the rotation, which begins after the present primary.
func (w *Wish) turn(m *api.Member) int {
	if !w.Rotate {
		return 0
	}
	cohort := w.team().Cohort
	at := func(id string) int {
		return slices.IndexFunc(cohort, func(m *api.Member) bool { return m.GetId() == id })
	}
	return (at(m.GetId()) + len(cohort) - (at(w.Record.GetPrimary())+w.Skip)%len(cohort)) % len(cohort)
}

// slowSyncMicros is the sync time below which no disk counts against a candidate.
const slowSyncMicros = 100_000

// candidates lists the replicas that may lead, best first. A replica that can
// lead at once comes before one that the operator prefers, since a copy or a
// backlog is waited for while the shard takes no writes.
func (w *Wish) candidates(answers Answers) []*api.Member {
	candidates := slices.DeleteFunc(answers.of(w.team().Cohort), func(m *api.Member) bool {
		id := m.GetId()
		return w.Insist && id != w.Prefer || w.Depose && id == w.Record.GetPrimary() || len(w.Among) > 0 && !slices.Contains(w.Among, id) ||
			NeverPromoted(w.Spec, m) || (w.Elective || w.Evacuate) && id != w.Record.GetPrimary() && Drained(w.Holds, m)
	})
	current := func(a *api.Status) bool {
		return a.GetProven() && !a.GetNeedsReseed() && a.GetSettings().GetFetch() && a.GetSettings().GetApply() &&
			a.GetFlow() != api.Flow_FLOW_STALLED && a.GetAppliedIndex() > 0 && len(a.GetSettings().GetDrifted()) == 0
	}
	headStart := func(a *api.Status) uint64 {
		if a.GetBacklogged() {
			return a.GetAppliedIndex()
		}
		return math.MaxUint64
	}
	quickest := uint32(math.MaxUint32)
	for _, m := range candidates {
		quickest = min(quickest, answers[m.GetId()].GetVitals().GetSyncMicros())
	}
	// A primary with such a disk would only be moved again.
	slowDisk := func(a *api.Status) bool { return a.GetVitals().GetSyncMicros()/4 > max(quickest, slowSyncMicros/4) }
	// The primary that `apply` chose is as good as the first cell, since it spreads them over all that are preferred.
	cellRank := func(m *api.Member) uint {
		rank := slices.Index(w.Spec.GetPreferredCells(), m.GetCell())
		if m.GetId() == w.Spec.GetFirstPrimary() {
			rank = min(rank, 0)
		}
		return uint(rank) // unlisted is last
	}
	slices.SortStableFunc(candidates, func(x, y *api.Member) int {
		a, b := answers[x.GetId()], answers[y.GetId()]
		return cmp.Or(
			shard.Prefer(x.GetId() == w.Prefer, y.GetId() == w.Prefer),
			shard.Prefer(w.Record == nil && founds(a), w.Record == nil && founds(b)),
			shard.Prefer(ready(a), ready(b)),
			shard.Prefer(a.GetUnusable() == "" && a.GetDatabaseError() == "", b.GetUnusable() == "" && b.GetDatabaseError() == ""),
			shard.Prefer(!w.Avoid || x.GetId() != w.Record.GetPrimary(), !w.Avoid || y.GetId() != w.Record.GetPrimary()),
			shard.Prefer(!Drained(w.Holds, x), !Drained(w.Holds, y)),
			shard.Prefer(Holding(w.Holds, w.Shard, x) == nil, Holding(w.Holds, w.Shard, y) == nil),
			shard.Prefer(current(a), current(b)),
			cmp.Compare(headStart(b), headStart(a)),
			shard.Prefer(!slowDisk(a), !slowDisk(b)),
			shard.Prefer(len(a.GetSettings().GetDrifted()) == 0, len(b.GetSettings().GetDrifted()) == 0),
			cmp.Compare(w.turn(x), w.turn(y)),
			cmp.Compare(cellRank(x), cellRank(y)),
			shard.Prefer(x.GetId() == w.Spec.GetFirstPrimary(), y.GetId() == w.Spec.GetFirstPrimary()),
			shard.CompareRank(w.Shard, x.GetId(), y.GetId()),
		)
	})
	return candidates
}

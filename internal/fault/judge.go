package fault

import (
	"cmp"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/shard"
)

// Outcome is how a shard fares. The order is that of urgency.
type Outcome uint8

// The outcomes.
const (
	// Whole: nothing is amiss.
	Whole Outcome = iota
	// Incomplete: the primary misses a member, or another replica the primary. A cell's own repair nearly always ends that.
	Incomplete
	// Outdated: the record is not what the operator or the global store now asks for.
	Outdated
	// KeptOut: some follower can't connect to the primary's database port.
	KeptOut
	// Slow: the primary commits, but slowly, or on a machine that is sick.
	Slow
	// Stalled: the primary leads, but takes no writes or has a wrong setting.
	Stalled
	// Joinable: a replacement waits for its place in the cohort.
	Joinable
	// Leaderless: some member has no primary that it can use.
	Leaderless
)

// Chronic reports whether a whole fleet may fare so for long, so that looking must cost little.
func (o Outcome) Chronic() bool { return o == Incomplete || o == KeptOut || o == Slow }

// PrimaryFirst reports whether the primary's own cell sees the outcome first, and can be expected to act.
func (o Outcome) PrimaryFirst() bool { return o == Incomplete || o == Slow || o == Stalled }

// Verdict is the judge's finding on a shard.
type Verdict struct {
	Outcome Outcome
	// Private is set if the evidence is such that only its own cell has it, or has it first.
	Private bool
}

// Pressing reports whether the shard is to be looked at ahead of those that can wait.
func (v Verdict) Pressing() bool { return v.Private || v.Outcome > Stalled }

// Judge returns the gravest outcome that any of the evidence shows. So an agent can judge a shard from its own
// cell's replicas, which costs no request, and then again from all. The table of faults only names the causes.
func (s *Shard) Judge() (gravest Verdict) {
	note := func(v Verdict) {
		gravest = Verdict{max(gravest.Outcome, v.Outcome), gravest.Private || v.Private}
	}
	switch {
	case s.PrimaryStopped:
		note(Verdict{Outcome: Leaderless})
	case s.HungTerm > s.Record.GetTerm() || slices.Contains(s.Hung, s.Record.GetPrimary()):
		note(Verdict{Leaderless, true})
	case len(s.Hung) > 0:
		note(Verdict{Outcome: Incomplete})
	}
	for id, a := range s.Answers {
		switch {
		case s.Record == nil || s.open(a):
			note(Verdict{Outcome: Leaderless})
		case id == s.Record.GetPrimary():
			note(s.onPrimarysWord(a))
		case shard.Member(s.Record, id) != nil:
			note(Verdict{Outcome: s.onFollowersWord(a)})
		case s.awaitsPlace(id):
			note(Verdict{Joinable, true})
		case accuses(a, s.Record):
			note(Verdict{Outcome: Incomplete}) // the members' cells may have no agent
		}
	}
	return gravest
}

func (s *Shard) onPrimarysWord(a *api.Status) Verdict {
	heard := shard.Count(s.Record.GetCohort(), func(id string) bool { return Hears(a, id) })
	switch {
	case !a.GetLeading() || a.GetCutOff() || !shard.Synced(s.Record, s.Record.GetPrimary(), a.GetBootId()):
		return Verdict{Outcome: Leaderless}
	case a.GetDisk() != api.Disk_DISK_OK, misconfigured(a) != "", a.GetUnusable() != "",
		a.GetFlow() == api.Flow_FLOW_STALLED, len(a.GetStranded()) > 0, stillApplying(a):
		return Verdict{Stalled, true}
	case a.GetFlow() == api.Flow_FLOW_SLOW || a.GetPrimaryOverdue() || s.evacuated() || s.crowdedOut():
		return Verdict{Outcome: Slow}
	case len(a.GetVitals().GetLinks()) > 0: // a sound primary measures its links only then
		return Verdict{Outcome: KeptOut}
	case s.outdated():
		return Verdict{Outcome: Outdated}
	case !a.GetServing() || heard < len(s.Record.GetCohort())-1:
		return Verdict{Outcome: Incomplete}
	}
	return Verdict{}
}

func (s *Shard) onFollowersWord(a *api.Status) Outcome {
	switch {
	case accuses(a, s.Record) || a.GetUnconfirmed() != "":
		return Leaderless
	case heardOfOutage(a, s.Record):
		return Stalled
	case a.GetPrimaryTrouble() != "":
		return Slow
	case a.GetPrimaryPort() != "":
		return KeptOut
	case s.outdated():
		return Outdated
	case !a.GetStreaming():
		return Incomplete // one that has forgotten its primary accuses nobody
	}
	return Whole
}

func (s *Shard) outdated() bool {
	return s.Drained || s.newSpec() || s.exposed() || s.readdressed() != ""
}

// SaysStalled reports whether some answer is that the primary takes no writes, on its own word or from it.
func (s *Shard) SaysStalled() bool {
	return s.primary().GetFlow() == api.Flow_FLOW_STALLED || s.primary().GetCutOff() ||
		s.anyAnswer(func(a *api.Status) bool { return heardOfOutage(a, s.Record) })
}

// Outage says why the shard takes no writes, or returns "". Every report and check of whether one
// serves comes here. It takes the word of the primary and of a write quorum that all is well.
func (s *Shard) Outage() string {
	current := func(a *api.Status) bool { return a.GetRecord().GetTerm() == s.Record.GetTerm() }
	acknowledging := s.eligible(func(a *api.Status) bool {
		stranded := slices.Contains(s.primary().GetStranded(), a.GetIdentity().GetReplica())
		follows := current(a) && a.GetStreaming() && !accuses(a, s.Record) && !a.GetPrimaryOverdue()
		return follows && Acknowledges(a) && !stranded
	})
	switch {
	case Outage(s.primary()) != "":
		return "its primary takes no writes: " + Outage(s.primary())
	case s.PortClosed() != "":
		return "no new client gets in to its primary: " + s.PortClosed()
	case !current(s.primary()):
		return "its primary has yet to lead in the newest term"
	case acknowledging < shard.K(s.Record):
		return "its primary has no write quorum"
	}
	return ""
}

// Serving reports whether the shard has no outage.
func (s *Shard) Serving() bool { return s.Outage() == "" }

// Spares reports whether the shard keeps such write quorum as it has if a follower stops for a remedy. Followers whose
// databases are unusable may be in different cells, which share no lock, so each counts those before it as stopped too.
func (s *Shard) Spares(id string) bool {
	acknowledges := func(other string) bool { return s.Answers[other].GetStreaming() && Acknowledges(s.Answers[other]) }
	eligible := shard.Eligible(s.Record)
	return shard.Count(eligible, func(other string) bool { return other == id && acknowledges(id) }) == 0 ||
		shard.Count(eligible, func(other string) bool {
			return acknowledges(other) && (other > id || other < id && s.Answers[other].GetUnusable() == "")
		}) >= shard.K(s.Record)
}

// Hears reports whether a primary lists a replica among those that fetch from it.
func Hears(primary *api.Status, id string) bool {
	return slices.ContainsFunc(primary.GetFollowers(), func(f *api.Follower) bool { return f.GetMember().GetId() == id })
}

// Outage says why a primary takes no writes, on its own word, or returns "".
func Outage(primary *api.Status) string {
	settings := primary.GetSettings()
	return cmp.Or(
		when(primary == nil, "it does not answer"),
		when(!primary.GetLeading(), "it does not lead"),
		databaseDown(primary),
		when(primary.GetUnusable() != "", "its database can't serve a client: "+primary.GetUnusable()),
		when(primary.GetDisk() != api.Disk_DISK_OK, "its disk is "+strings.ToLower(strings.TrimPrefix(primary.GetDisk().String(), "DISK_"))),
		when(settings.GetReadOnly(), "it is read-only"),
		when(!settings.GetApply(), "it does not apply its log"),
		when(!primary.GetServing(), "its term's first entry has no write quorum yet"),
		when(primary.GetCutOff(), "too few followers reach it to form a write quorum"),
		when(primary.GetFlow() == api.Flow_FLOW_STALLED, "a write is waiting, and nothing moves toward its commit"),
		when(primary.GetPrimaryOverdue(), "it commits nothing, and its group's failover-after has yet to run out"),
	)
}

// TakesWrites reports whether a new client of a primary could log in and commit, on its own word.
func TakesWrites(primary *api.Status) bool {
	return primary.GetServing() && cmp.Or(Outage(primary), primary.GetShutOut(), primary.GetOutOfRoom()) == ""
}

// databaseDown is the evidence that a guard answers, and its database has stopped or hangs.
func databaseDown(status *api.Status) string {
	return when(len(status.GetSettings().GetDrifted()) > 0 && status.GetAppliedIndex() == 0, "its database does not run: "+drift(status))
}

// drift names the engine's own settings that are wrong, with the database's error if it has one.
func drift(status *api.Status) string {
	return withCause(strings.Join(status.GetSettings().GetDrifted(), ", "), status.GetDatabaseError())
}

// withCause adds a host's or a database's own words to evidence that is present.
func withCause(evidence, cause string) string {
	return evidence + when(evidence != "" && cause != "", ": "+cause)
}

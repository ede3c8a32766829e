package fault

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
	"cellmend/internal/transport"
)

// Recovering names the report on a follower that has no fault, but is not yet known to be healthy.
const Recovering = "recovering"

// NotPlaced names the report on a replica for which there is only its host's word.
const NotPlaced = "not-placed"

const notAdvancing = "not-advancing"

// Replica is what an agent has observed of one replica of its own cell.
type Replica struct {
	Registration *api.Registration
	// Record is the newest known from any source.
	Record *api.Record
	// Declaration is what its spec says that its database is to be like, or nil.
	Declaration *api.Declaration
	// Status is nil unless the latest request was answered.
	Status *api.Status
	// Unreachable is why it was not, and Silence for how long nothing has come.
	Unreachable error
	Silence     time.Duration
	// Unheard: its primary does not hear from it either.
	Unheard bool
	// DataBytes is the size of its data, as last heard from it or its primary.
	DataBytes uint64
	// Process is its host's answer since then, or else HostError is why there was none.
	Process   *api.Process
	HostError error
	// LoadIdle is how long that answer has shown no progress.
	LoadIdle time.Duration
	// GivenUp: it has ailed for as long as a replica may, through however many runs.
	GivenUp bool
	// HostGone: the host has long been silent, not only to this agent, and is not drained.
	HostGone bool
	// Joining: the spec wants it in a cohort that no record has yet.
	Joining bool
	// Replaced: another replica, which is not failing itself, has been made to take its place.
	Replaced bool
	// Succeeded: that one has caught up too, or nothing more can be expected of this one.
	Succeeded bool
	// OriginalWell: the replica whose place this one was made to take is back, and sound.
	OriginalWell bool
	// Lag is how long it has had yet to apply an index that its source had.
	Lag time.Duration
	// Stuck: its remedies have kept failing. Up is how long its database has been seen to run.
	Stuck bool
	Up    time.Duration
}

func (r *Replica) id() string { return r.Registration.GetMember().GetId() }

func (r *Replica) member() bool { return shard.Member(r.Record, r.id()) != nil }

func (r *Replica) named() bool { return r.Record.GetPrimary() == r.id() }

// Promised is the highest token that the replica or its host reports.
func (r *Replica) Promised() *api.Token {
	if r.Status != nil {
		return r.Status.GetToken()
	}
	return r.Process.GetPromise().GetToken()
}

// Open reports whether the replica's promised term has no record yet.
func (r *Replica) Open() bool { return r.Promised().GetTerm() > r.Record.GetTerm() }

// fenced reports whether the newest term's own change has yet to announce it here.
func (r *Replica) fenced() bool {
	return r.Promised().GetTerm() == r.Record.GetTerm() && r.Promised().GetSeq() == 0 && !r.Status.GetStreaming()
}

// settable reports whether the cell tier may change the replica's settings.
func (r *Replica) settable() bool {
	return r.Status != nil && r.Record != nil && (!r.named() || r.Open())
}

// follower reports whether it should be following the newest record's primary.
func (r *Replica) follower() bool { return r.settable() && !r.Open() }

func (r *Replica) behind() bool {
	return r.follower() && min(r.Promised().GetTerm(), r.Status.GetRecord().GetTerm()) < r.Record.GetTerm()
}

func (r *Replica) settings() *api.Settings { return r.Status.GetSettings() }

func (r *Replica) sourceless() bool { return r.follower() && r.settings().GetSource() == "" }

func (r *Replica) surplus() bool {
	reg := r.Registration
	switch {
	case r.Record == nil || r.member() || r.Record.GetGeneration() < reg.GetGeneration():
		return false
	case shard.Observer(r.Record, reg) || slices.Contains(r.Record.GetWaived(), r.id()):
		return r.Succeeded || shard.Removed(r.Record)
	case shard.Member(r.Record, reg.GetReplaces()) != nil:
		return r.OriginalWell && !reg.GetRequested()
	default:
		return !replacesWaived(reg, r.Record)
	}
}

// Wanted reports whether the shard needs a replica in its place, as opposed to one that is leaving, or was made for a member that may return.
func (r *Replica) Wanted() bool {
	waived := slices.Contains(r.Record.GetWaived(), r.id())
	keepsPlace := (shard.Observer(r.Record, r.Registration) || waived) && !shard.Removed(r.Record)
	return r.member() || r.Joining || Ordered(r.Registration, r.Record) || keepsPlace
}

// leads reports whether the replica is the record's primary, and no term change has fenced it.
func (r *Replica) leads() bool { return r.named() && !r.Open() && r.Status.GetLeading() }

// Lost says why the replica can never run again on its host, or returns "".
func (r *Replica) Lost() string {
	if api.Refused(r.HostError, api.Code_CODE_NOT_FOUND) {
		return r.HostError.Error()
	}
	return r.Process.GetLost()
}

func (r *Replica) stopped() bool {
	return r.Status == nil && r.Process != nil && !r.Process.GetRunning() && r.Lost() == ""
}

// Hung is the evidence that its process runs and does not advance, or "".
func (r *Replica) Hung(p timing.Policy) string {
	uptime, limit := time.Duration(r.Process.GetUptimeMs())*time.Millisecond, p.Hung(r.DataBytes, r.Unheard)
	switch {
	case r.Status != nil || !r.Process.GetRunning() || r.Record == nil:
		return ""
	case min(r.Silence, uptime) >= limit:
		return fmt.Sprintf("its process runs, but has not answered for %v", r.Silence.Round(time.Second))
	default:
		return when(!errors.Is(r.Unreachable, transport.ErrSilent) && min(r.LoadIdle, uptime) >= p.GiveUp(), "its process runs, but neither listens nor loads any data")
	}
}

// Advancing reports whether it streams in the newest term, and nothing holds that up.
func (r *Replica) Advancing() bool {
	return r.follower() && !r.behind() && r.Status.GetStreaming() && r.Status.GetFlow() != api.Flow_FLOW_STALLED
}

// LinkExplains reports whether a finding is that the follower has stalled, while its own probes do not get through to its primary either.
// If the primary has stalled too, the link is suspected until those probes have shown it to be sound.
func (r *Replica) LinkExplains(f *Finding, p timing.Policy) bool {
	own := network{r.Record, map[string]*api.Status{r.id(): r.Status}, p}
	suspected := heardOfOutage(r.Status, r.Record) && r.member() && !own.reaches(r.id(), r.Record.GetPrimary())
	return f.Name == notAdvancing && (suspected || own.starves(r.id()))
}

// Working reports whether its database runs, and it is proven.
func (r *Replica) Working() bool { return r.Status.GetProven() && !r.Status.GetStarting() }

func (r *Replica) recovering(p timing.Policy) string {
	switch {
	case r.Status == nil || r.Record == nil || r.named():
		return ""
	case r.Working():
		return when(r.Stuck && r.Up < p.Cured(), "it has only just started, after remedies that kept failing")
	case r.Status.GetStarting():
		return withCause("its database has applied nothing since it started", r.Status.GetDatabaseError())
	default:
		return "it has yet to catch up, and be proven"
	}
}

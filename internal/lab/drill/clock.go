package drill

import (
	"context"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/lab/history"
)

func (p *repairProbe) setClock(stopped history.Reason, at time.Time) {
	if stopped == p.stopped {
		return
	}
	if at = slices.MaxFunc([]time.Time{at, p.since}, time.Time.Compare); p.stopped == "" {
		p.ran += at.Sub(p.since)
	} else {
		p.record.Stops = append(p.record.Stops, history.Stop{Reason: p.stopped, From: p.since.UnixNano(), To: at.UnixNano()})
	}
	p.stopped, p.since = stopped, at
	p.running.Store(stopped == "")
}

// judgeClock stops or starts the clock, by the timeline and by what the shard's
// replicas say when the probe asks them itself.
func (p *repairProbe) judgeClock(ctx context.Context, status *api.Status) {
	now := time.Now()
	if reason := p.conditions.unrepairable(p.replica); reason != "" {
		p.setClock(reason, now)
		return
	}
	// A primary that no longer leads is not the cell tier's to change.
	if right := named(status) && (!status.GetLeading() || leadsRight(status)) || !named(status) && settingsRight(status); !right {
		p.rightSince = time.Time{}
	} else if p.rightSince.IsZero() {
		p.rightSince = now
	}
	if now.Sub(p.surveyed) < max(surveyEvery, p.surveyPause()) {
		p.setClock(p.found, now)
		return
	}
	p.found, p.surveyed = p.excuse(ctx, status), time.Now()
	if p.found == history.Parked {
		now = p.rightSince
	}
	p.setClock(p.found, now)
	p.rightSince = time.Time{}
}

func (p *repairProbe) excuse(ctx context.Context, status *api.Status) history.Reason {
	v := p.survey(ctx, p.replica.Shard)
	if status == nil && p.followReplacement(ctx, v) {
		return ""
	}
	// A disk that is only slow still takes writes.
	stops := func(s *standing) bool { return s.action.is(afflicts) && s.action.inject != lab.DiskSlow }
	switch {
	case p.refilling(ctx, status, v):
		return history.LargeReseed
	case status == nil:
		return p.excuseSilence(v)
	case p.rightSince.IsZero():
		return ""
	case !v.confirmable(p.subject.Name, func(id string) bool {
		return !p.conditions.cut(p.subject.Name, id) && !p.conditions.cut(p.replica.Name, id)
	}):
		return history.Parked
	case p.conditions.under(v.record.GetPrimary(), stops) || p.conditions.has(p.subject.Name, afflicts):
		return history.StillFaulty // no write can come for it to apply
	}
	return ""
}

// followReplacement makes the subject a replica that has been placed in its cell since the fault, if there is one.
func (p *repairProbe) followReplacement(ctx context.Context, v view) bool {
	// No member speaks of one that is parked, so the lab is asked too. It may be a later fault that destroyed the replica.
	if p.damagedBoot != 0 || p.hitAgain.Load() || p.conditions.hostOff(p.subject.Host) {
		placed, _ := p.lab.Processes(ctx, p.replica.Shard) // the next survey asks again
		for _, other := range filter(placed, func(other lab.Process) bool { return v.replicas[other.Name].Name == "" }) {
			if status := p.ask(ctx, other); status != nil {
				v.replicas[other.Name], v.statuses[other.Name] = other, status
			}
		}
	}
	for id, other := range v.replicas {
		_, older := p.roster.byName[id]
		older = older || slices.ContainsFunc(p.before.GetRecord().GetCohort(), func(m *api.Member) bool { return m.GetId() == id })
		if (!older || id == p.replica.Name) && other.Cell == p.replica.Cell && id != p.subject.Name && v.statuses[id] != nil {
			p.direct.Close()
			p.subject, p.direct, p.refill = other, p.database.Dial(memberOf(other), ""), refill{}
			return true
		}
	}
	return false
}

func (p *repairProbe) excuseSilence(v view) history.Reason {
	frozen := p.conditions.under(p.subject.Name, func(s *standing) bool { return s.action.freezes() })
	switch gone := p.conditions.hostOff(p.subject.Host); {
	case gone && time.Since(p.began) < p.roster.groups[p.replica.Shard].ReplaceAfter.D():
		return history.Delayed
	case gone && (!p.conditions.hasRoom(p.replica) || !v.primary().GetServing()):
		return history.StillFaulty
	case frozen && p.conditions.lockable(p.subject) && v.open():
		return "" // the holder of the global lock may restart it
	case frozen && v.open():
		return history.OpenTerm
	case frozen && (v.record == nil || v.record.GetPrimary() == p.subject.Name):
		return history.StillFaulty // until a failover, this is the shard's fault
	}
	return ""
}

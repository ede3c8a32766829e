package agent

import (
	"errors"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/transport"
)

// waited has since when each of the long waits for a replica has run, or zero. They are those of an api.WaitNote.
type waited struct{ away, silent, failing time.Time }

// handover passes a replica's waits from agent to agent, by notes that the shard's other members keep.
type handover struct {
	// read is set once the members have been asked what an earlier agent left.
	read bool
	// busy is set while a request is under way.
	busy bool
	// noted is what the members were last told, at notedAt.
	noted   waited
	notedAt time.Time
}

// earlier returns the earlier of two instants. Zero stands for none.
func earlier(x, y time.Time) time.Time {
	if x.IsZero() || !y.IsZero() && y.Before(x) {
		return y
	}
	return x
}

// waits is what this agent would tell the next.
func (r *repairer) waits() (w waited) {
	a := r.shard.agent
	if r.hostSilent() && !r.missedSince.IsZero() {
		w.away = r.quietSince()
	}
	silence := r.silence()
	if r.process.GetRunning() && r.silentSince.IsZero() && !errors.Is(r.unreachable, transport.ErrSilent) {
		silence = r.loadIdle()
	}
	if silence >= a.Timing.Pause {
		w.silent = a.Sched.Now().Add(-silence)
	}
	w.failing, _ = r.failingSince()
	return w
}

// handOver keeps the members' notes up to date. It does not yield, and sends nothing for a fault that a quick repair ends.
func (r *repairer) handOver() {
	a, h, record := r.shard.agent, &r.handover, r.shard.record()
	now := a.Sched.Now()
	lasting := r.episode != nil && now.Sub(r.episode.since) >= a.Timing.Pause
	if h.busy || r.dropped || record == nil || !lasting && h.noted == (waited{}) {
		return
	}
	request, w := glance(), r.waits()
	changed := w.away.IsZero() != h.noted.away.IsZero() || w.silent.IsZero() != h.noted.silent.IsZero() || w.failing.IsZero() != h.noted.failing.IsZero()
	switch age := now.Sub(h.notedAt); {
	case !h.read && !r.worked && !r.placed: // its trouble may be older than this agent's watch
		if request.WantsWaitNotes = true; age < a.Timing.Pause || r.answering() && !r.mayBeReplaced() {
			return
		}
	case changed && (age >= a.Timing.Pause || !lasting), w != waited{} && age >= a.Timing.WaitNoteEvery():
		request.WaitNote = &api.WaitNote{Replica: r.member().GetId()}
	default:
		return
	}
	h.busy = true
	a.Sched.Go(func() {
		leave := a.inspector.rollCalls.Enter()
		if note := request.GetWaitNote(); note != nil {
			h.noted = r.waits()
			note.AwayMs, note.SilentMs, note.FailingMs = r.millisSince(h.noted.away), r.millisSince(h.noted.silent), r.millisSince(h.noted.failing)
		}
		round := a.AskWith(request, r.shard.name, repair.Without(record.GetCohort(), r.member().GetId()), a.Timing.FirstAnswer())
		round.Await(a.Timing.FirstAnswer(), func() bool { return len(round.Answers) > 0 })
		round.Linger(a.Timing.Turn)
		leave()
		h.busy, h.notedAt = false, a.Sched.Now()
		if request.GetWantsWaitNotes() {
			r.takeOverWaits(round.Answers)
		}
		r.shard.judge()
	})
}

// mayBeReplaced reports whether the replica has a fault that ends in its replacement, if it lasts.
func (r *repairer) mayBeReplaced() bool {
	for _, c := range r.retries {
		if c.entry.Replaceable {
			return true
		}
	}
	return false
}

func (r *repairer) millisSince(instant time.Time) uint32 {
	if instant.IsZero() {
		return 0
	}
	const longest = 30 * 24 * time.Hour // as much as the field holds
	return uint32(min(max(r.shard.agent.Sched.Now().Sub(instant), time.Millisecond), longest).Milliseconds())
}

// takeOverWaits goes on from where an earlier agent had got. Each wait counts only while this agent sees its cause too.
func (r *repairer) takeOverWaits(answers repair.Answers) {
	now, was := r.shard.agent.Sched.Now(), &r.inherited
	since := func(ms uint32) time.Time {
		if ms == 0 {
			return time.Time{}
		}
		return now.Add(-time.Duration(ms) * time.Millisecond)
	}
	r.handover.read = len(answers) > 0
	// Only the primary can have heard from the replica since its note was left, so its word on an absence goes before the others'.
	concerns := func(note *api.WaitNote) bool { return note.GetReplica() == r.member().GetId() }
	primary := answers[r.shard.record().GetPrimary()]
	primaryKnows := slices.ContainsFunc(primary.GetWaitNotes(), concerns)
	for _, answer := range answers { // the outcome is the same in any order
		for _, note := range answer.GetWaitNotes() {
			if !concerns(note) || r.worked {
				continue
			}
			was.failing = earlier(was.failing, since(note.GetFailingMs()))
			if r.status == nil && (answer == primary || !primaryKnows) {
				was.away, was.silent = earlier(was.away, since(note.GetAwayMs())), earlier(was.silent, since(note.GetSilentMs()))
				r.dataBytes = max(r.dataBytes, answer.GetDataBytes()) // the length of the waits goes by it
			}
		}
	}
	if !was.failing.IsZero() && !r.answering() && r.process.GetRunning() {
		r.ailing.begin(now)
	}
}

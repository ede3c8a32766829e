package repair

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/shard"
)

// TimePause waits until the primary of an entry whose pause is open has taken writes, and returns a copy with the pause timed.
// It returns nil after the limit, or once the term or the primary's run has ended, since then nobody knows.
//
// It holds no lock and changes nothing. The primary keeps the time that it took, so any agent may ask at any later time, and no wall clock is compared.
func (t *Tools) TimePause(entry *api.Repair, limit time.Duration) *api.Repair {
	name, term := entry.GetShard(), entry.GetToken().GetTerm()
	status := new(api.Status)
	for start := t.Sched.Now(); ; {
		record, left := t.Directory.Record(name), limit-t.Sched.Now().Sub(start)
		if record.GetTerm() != term || left <= 0 {
			return nil
		}
		primary, wait := shard.Primary(record), min(left, t.Timing.Watch())
		request := &api.StatusRequest{
			Target: shard.Identity(t.Fleet, name, primary), BootId: status.GetBootId(), Version: status.GetVersion(), WaitMs: uint32(max(wait.Milliseconds(), 1)),
		}
		status = new(api.Status)
		switch err := t.Net.Call(Endpoint(primary), request, status, min(left, wait+t.Timing.Answer())); {
		case err != nil:
			t.Sched.Sleep(min(limit-t.Sched.Now().Sub(start), t.Timing.Pause))
		case status.GetRecord().GetTerm() != term:
			return nil
		case status.GetOpeningMicros() > 0:
			return timed(entry, int64(status.GetOpeningMicros()))
		case !status.GetLeading() || !status.GetUnopened():
			return nil
		}
	}
}

// timed ends an entry's pause at some time after its primary was given the record, and makes the steps add up to it.
func timed(open *api.Repair, openingMicros int64) *api.Repair {
	entry := open.CloneVT()
	entry.Pause, entry.PausedMicros, entry.AnnouncedMicros = api.Pause_PAUSE_TIMED, open.GetAnnouncedMicros()+openingMicros, 0
	rest := entry.GetPausedMicros()
	for i, step := range entry.GetSteps() {
		if step.GetServing() {
			continue
		}
		if step.GetMicros() > rest {
			// The change went on after that, as when the primary's own cell told it first, or a follower was slow to answer.
			for _, later := range entry.GetSteps()[i+1:] {
				later.Serving = true
			}
			after := &api.Step{Name: step.GetName(), Micros: step.GetMicros() - rest, Serving: true}
			step.Micros, entry.Steps = rest, slices.Insert(entry.GetSteps(), i+1, after)
			return entry
		}
		rest -= step.GetMicros()
	}
	entry.Steps = append(entry.Steps, &api.Step{Name: StepOpening, Micros: rest, Outside: true})
	return entry
}

package pace

import (
	"math"
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// A question keeps its place in a window for holdFactor times the usual delay of
// an answer, within these bounds. One that takes longer is waiting for a silent
// peer, and costs the agent nothing meanwhile.
const (
	holdFactor       = 8
	minHold, maxHold = 25 * time.Millisecond, 2 * time.Second
	// meanOf is about how many answers the usual delay is the mean of.
	meanOf = 16
)

// Delay is how long the cell's replicas and hosts have lately taken to answer a question that needs no
// disk. What it adds to the least is time that they, or this agent, waited for a processor.
// Hosts go first, so their answers would hide the replicas' waits in a single mean.
type Delay struct {
	sched           sched.Scheduler
	timing          timing.Policy
	replicas, hosts answerTimes
	// queued is when a repair was last let in after a long wait.
	queued time.Time
	// polling counts the replicas and shards that wait to be asked about again.
	polling int
}

// NewDelay returns a Delay that has timed nothing yet.
func NewDelay(s sched.Scheduler, t timing.Policy) *Delay { return &Delay{sched: s, timing: t} }

// NoteReplica takes the time that a replica took to answer.
func (d *Delay) NoteReplica(took time.Duration) { d.note(&d.replicas, took) }

// NoteHost takes the time that a host took to answer.
func (d *Delay) NoteHost(took time.Duration) { d.note(&d.hosts, took) }

// answerTimes is the least of some delays, and the mean of what they have lately added to that, as it was at noted.
type answerTimes struct {
	least, added time.Duration
	noted        time.Time
	// No answer adds more than ceiling, which was set at raised.
	ceiling time.Duration
	raised  time.Time
}

// note takes an answer's delay. A pause holds up many answers at one instant, and a shortage
// goes on, so the mean can rise only step by step.
func (d *Delay) note(t *answerTimes, took time.Duration) {
	now, added := d.sched.Now(), d.added(t)
	if t.noted.IsZero() || took < t.least {
		t.least = took
	}
	if now.Sub(t.raised) >= d.timing.Turn {
		t.ceiling, t.raised = max(4*added, minHold), now
	}
	t.added, t.noted = added+(min(took-t.least, t.ceiling)-added)/meanOf, now
}

// added fades with time as well as with answers, since an agent that waits for longer asks less often.
func (d *Delay) added(t *answerTimes) time.Duration {
	halvings := float64(d.sched.Now().Sub(t.noted)) / float64(d.timing.Pause)
	return time.Duration(float64(t.added) * math.Exp2(-halvings))
}

func (d *Delay) waited() time.Duration { return max(d.added(&d.replicas), d.added(&d.hosts)) }

// Usual assumes the worst until answers show otherwise.
func (d *Delay) Usual() time.Duration {
	if d.replicas.noted.IsZero() && d.hosts.noted.IsZero() {
		return maxHold / holdFactor
	}
	return max(d.replicas.least, d.hosts.least) + d.waited()
}

// Hold is how long a question keeps its place in a Window.
func (d *Delay) Hold() time.Duration { return min(max(holdFactor*d.Usual(), minHold), maxHold) }

// Slack is how much longer a repair of a few steps takes for want of processors. It is zero while there are enough.
func (d *Delay) Slack() time.Duration {
	return min(max(holdFactor*d.waited()-2*minHold, 0), maxHold)
}

// backlogged reports whether repairs have lately queued for long. Their windows then keep the delay
// low though the processors are full, and each routine question is taken from their time.
func (d *Delay) backlogged() bool { return d.sched.Now().Sub(d.queued) < d.timing.Watch() }

// Routine stretches the time between questions that nearly always find nothing.
func (d *Delay) Routine(gap time.Duration) time.Duration {
	if d.backlogged() {
		return 4 * gap
	}
	return gap + d.Slack()
}

// ChangeSlack is the same for a term change, a start, or a queue of repairs.
func (d *Delay) ChangeSlack() time.Duration {
	if d.backlogged() {
		return max(4*d.Slack(), d.timing.Watch())
	}
	return 4 * d.Slack()
}

// PollAfter stretches the pause before a question about something that has not changed since an instant.
// Thousands may be in that state, and asking about them must leave the processors to the work that they wait for.
// So the questions share a fixed rate, but nothing is noticed later than by half the time that it has waited already.
func (d *Delay) PollAfter(least time.Duration, since time.Time) time.Duration {
	shared := d.Routine(time.Duration(d.polling) * d.timing.PollGap())
	return max(least, min(shared, d.sched.Now().Sub(since)/2, d.timing.LongestPoll()))
}

// Rest waits out a pause between questions, unless news ends it.
func (d *Delay) Rest(news *sched.Signal, pause time.Duration) {
	d.polling++
	d.sched.Wait(news, pause)
	d.polling--
}

package agent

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

// delay is how long the cell's replicas and hosts have lately taken to answer a question that needs no
// disk. What it adds to the least is time that they, or this agent, waited for a processor.
// Hosts go first, so their answers would hide the replicas' waits in a single mean.
type delay struct {
	sched           sched.Scheduler
	timing          timing.Policy
	replicas, hosts answerTimes
	// queued is when a repair was last let in after a long wait.
	queued time.Time
	// short is when answers last showed a grave shortage.
	short time.Time
}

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
func (d *delay) note(t *answerTimes, took time.Duration) {
	now, added := d.sched.Now(), d.added(t)
	if t.noted.IsZero() || took < t.least {
		t.least = took
	}
	if now.Sub(t.raised) >= d.timing.Turn {
		t.ceiling, t.raised = max(4*added, minHold), now
	}
	t.added, t.noted = added+(min(took-t.least, t.ceiling)-added)/meanOf, now
	if d.slack() > d.timing.Announce() {
		d.short = now
	}
}

// added fades with time as well as with answers, since an agent that waits for longer asks less often.
func (d *delay) added(t *answerTimes) time.Duration {
	halvings := float64(d.sched.Now().Sub(t.noted)) / float64(d.timing.Pause)
	return time.Duration(float64(t.added) * math.Exp2(-halvings))
}

func (d *delay) waited() time.Duration { return max(d.added(&d.replicas), d.added(&d.hosts)) }

// usual assumes the worst until answers show otherwise.
func (d *delay) usual() time.Duration {
	if d.replicas.noted.IsZero() && d.hosts.noted.IsZero() {
		return maxHold / holdFactor
	}
	return max(d.replicas.least, d.hosts.least) + d.waited()
}

func (d *delay) hold() time.Duration { return min(max(holdFactor*d.usual(), minHold), maxHold) }

// slack is how much longer a repair of a few steps takes for want of processors. It is zero while there are enough.
func (d *delay) slack() time.Duration {
	return min(max(holdFactor*d.waited()-2*minHold, 0), maxHold)
}

// backlogged reports whether repairs have lately queued for long. Their windows then keep the delay
// low though the processors are full, and each routine question is taken from their time.
func (d *delay) backlogged() bool { return d.sched.Now().Sub(d.queued) < d.timing.Watch() }

// routine stretches the time between questions that nearly always find nothing.
func (d *delay) routine(gap time.Duration) time.Duration {
	if d.backlogged() {
		return 4 * gap
	}
	return gap + d.slack()
}

// changeSlack is the same for a term change, a start, or a queue of repairs.
func (d *delay) changeSlack() time.Duration {
	if d.backlogged() {
		return max(4*d.slack(), d.timing.Watch())
	}
	return 4 * d.slack()
}

// pollAfter stretches the pause before a question about something that has not changed since an instant.
// Thousands may be in that state, and asking about them must leave the processors to the work that they wait for.
// So the questions share a fixed rate, but nothing is noticed later than by half the time that it has waited already.
func (a *Agent) pollAfter(least time.Duration, since time.Time) time.Duration {
	shared := a.delay.routine(time.Duration(a.polling) * a.Timing.PollGap())
	return max(least, min(shared, a.Sched.Now().Sub(since)/2, a.Timing.LongestPoll()))
}

// rest waits out a pause between questions, unless news ends it.
func (a *Agent) rest(news *sched.Signal, pause time.Duration) {
	a.polling++
	a.Sched.Wait(news, pause)
	a.polling--
}

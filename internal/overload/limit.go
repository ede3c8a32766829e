package overload

import "time"

// A request may take twice as long as one with little ahead of it, within these bounds.
const leastWait, mostWait = 500 * time.Millisecond, 2 * time.Second

// Limit is one port's measure of the work that it has taken. It is not safe for concurrent use.
type Limit struct {
	// Least is the weight that is taken however slow the answers are, so that the measure always goes on.
	Least int
	// Together is the most weight that the database does at once, in about the time that it needs for one request.
	Together int

	running int
	// late is the pace since the last answer that was prompt.
	late Backlog
	// unloaded is how long the latest work took that had little ahead of it.
	unloaded time.Duration
}

// Ticket is work that has been taken.
type Ticket struct {
	weight, ahead int
	issued        time.Time
}

// Bound is how long a request may take from its arrival. A burst gets twice that.
func (l *Limit) Bound() time.Duration { return min(max(2*l.unloaded, leastWait), mostWait) }

// Running is the weight that has been taken and not answered.
func (l *Limit) Running() int { return l.running }

// Late reports whether answers are late. While they are not, everything is admitted, and no request's age need be measured.
func (l *Limit) Late() bool { return !l.late.began.IsZero() }

// Admits reports whether a request of some age would be answered in time, behind all that is running and so much more weight.
func (l *Limit) Admits(age time.Duration, more int) bool {
	ahead := l.running + more
	return ahead < l.Least || l.late.Admits(ahead, 2*l.Bound(), l.Bound()-age)
}

// Wait is how long so much weight takes at the present pace, or zero while answers are prompt.
func (l *Limit) Wait(weight int) time.Duration { return l.late.Wait(weight) }

// Take counts work as running, until Done.
func (l *Limit) Take(weight int, now time.Time) Ticket {
	l.running += weight
	return Ticket{weight: weight, ahead: l.running - weight, issued: now}
}

// Done ends work. If it failed or was given up on, answered is false, and its time says nothing of the pace.
func (l *Limit) Done(t Ticket, answered bool, now time.Time) {
	took := now.Sub(t.issued)
	if answered && t.ahead+t.weight < l.Together {
		l.unloaded = took
	}
	l.running -= t.weight
	switch {
	case took < l.Bound()/2 && l.running < l.Together, l.running == 0:
		// The pace is then that of the clients, and says nothing of what the database can do.
		l.late = Backlog{}
	case answered:
		l.late.Answered(t.weight, now)
	}
}

package reach

import (
	"time"

	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// searchesAtOnce is how many searches a machine gets once it answers again. Most are only a question to its host.
const searchesAtOnce = 64

// Machine is one machine as one agent reaches it. Its methods need the scheduler's turn, and only Search yields.
type Machine struct {
	sched  sched.Scheduler
	timing timing.Policy
	// hostAnswered and hostMissed are when its host last answered, and failed to. replicaAnswered is when one of its replicas last answered.
	hostAnswered, hostMissed, replicaAnswered time.Time
	// hostReturned is signalled when the host answers after a miss.
	hostReturned sched.Signal
	// line holds a signal for each search that waits, oldest first. searching counts those under way, the last of which began at searched.
	line      []*sched.Signal
	searching int
	searched  time.Time
}

// New returns a machine of which nothing is known.
func New(s sched.Scheduler, t timing.Policy) *Machine { return &Machine{sched: s, timing: t} }

// NoteHost takes the outcome of a question to the host.
func (m *Machine) NoteHost(answered bool) {
	if !answered {
		m.hostMissed = m.sched.Now()
		return
	}
	m.hostAnswered = m.sched.Now()
	m.hostReturned.Broadcast()
	m.move()
}

// NoteReplica takes an answer from any of the machine's replicas.
func (m *Machine) NoteReplica() {
	m.replicaAnswered = m.sched.Now()
	m.move()
}

// HostAnswered is when the host last answered.
func (m *Machine) HostAnswered() time.Time { return m.hostAnswered }

// HostMissed is when a question to the host last went unanswered.
func (m *Machine) HostMissed() time.Time { return m.hostMissed }

// ReplicaAnswered is when one of the machine's replicas last answered.
func (m *Machine) ReplicaAnswered() time.Time { return m.replicaAnswered }

// HostSilent reports whether the latest question to the host went unanswered.
func (m *Machine) HostSilent() bool { return m.hostMissed.After(m.hostAnswered) }

// Silent reports whether nothing on the machine has answered since its host failed to.
func (m *Machine) Silent() bool { return m.HostSilent() && m.hostMissed.After(m.replicaAnswered) }

// Search is for a replica that has not answered, and whose host has not either. It waits out a pause, unless the host answers
// first, and then runs look in its turn. It calls meanwhile, which must not yield, about once a second until then.
func (m *Machine) Search(pause time.Duration, meanwhile func(), look func() (asked bool)) {
	sched.Until(m.sched, &m.hostReturned, pause, func() bool { return !m.HostSilent() })
	own := new(sched.Signal)
	m.line = append(m.line, own)
	for wait := m.untilTurn(own); wait > 0; wait = m.untilTurn(own) {
		if !m.sched.Wait(own, wait) {
			meanwhile()
		}
	}
	m.line, m.searching = m.line[1:], m.searching+1
	m.move()
	if began := m.sched.Now(); look() {
		m.searched = began
	}
	m.searching--
	m.move()
}

// OnReturn runs a function in a coroutine of its own if a host that is silent answers before cancel is called.
func (m *Machine) OnReturn(returned func()) (cancel func()) {
	cancelled := false
	if m.HostSilent() {
		m.sched.Go(func() {
			over := func() bool { return cancelled || !m.HostSilent() }
			if sched.Until(m.sched, &m.hostReturned, m.timing.FirstAnswer(), over) && !cancelled {
				returned()
			}
		})
	}
	return func() { cancelled = true }
}

// untilTurn is how long a search in line is to wait before it checks again, or nothing if its turn has come.
func (m *Machine) untilTurn(search *sched.Signal) time.Duration {
	places, gap := searchesAtOnce, time.Duration(0)
	if m.Silent() {
		places, gap = 1, m.timing.Machine().Probe()
	}
	if m.line[0] != search || m.searching >= places {
		return m.timing.Pause
	}
	return m.searched.Add(gap).Sub(m.sched.Now())
}

// move has the first in line check whether its turn has come.
func (m *Machine) move() {
	if len(m.line) > 0 {
		m.line[0].Broadcast()
	}
}

package store

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/internal/sched"
)

// Condition is the state of a simulated store as a whole.
type Condition uint8

// The conditions.
const (
	Up Condition = iota
	// Down refuses connections.
	Down
	// Silent answers nothing.
	Silent
	// ReadOnly refuses writes and new leases.
	ReadOnly
)

// memoryHistory is the number of changes above which a Memory compacts half of them.
const memoryHistory = 1 << 16

// Counts is the load on a simulated store so far.
type Counts struct {
	// Requests counts transactions, and Writes those that changed something.
	Requests, Writes int
	// RecordsRead counts the keys that gets returned, and RecordsWatched the events delivered.
	RecordsRead, RecordsWatched int
	// LockAttempts counts the operations that could take a lock, whether or not they did.
	LockAttempts int
}

// Memory is a simulated etcd cluster. Its own methods are called between a
// World's steps or from any of its coroutines, and never yield.
type Memory struct {
	world *sched.World
	data  memoryData
	// log is the changes after revision compacted.
	log       []Event
	compacted int64
	// life changes when the cluster is replaced, which breaks every connection.
	life int

	condition Condition
	cut       map[string]bool
	latency   time.Duration
	loss      float64
	counts    Counts
	// overtaking, if set, is how soon an impatient write that is lost ends with ErrMoved.
	overtaking time.Duration
	onWrite    []func(revision int64, events []Event)
	changed    sched.Signal
}

// Snapshot is a backup of a Memory.
type Snapshot struct{ data memoryData }

// NewMemory returns an empty store that is up.
func NewMemory(world *sched.World) *Memory {
	return &Memory{world: world, data: newMemoryData(), cut: map[string]bool{}, latency: time.Millisecond}
}

// SetCondition changes the whole store's state. Leases don't run out while it is
// Down or Silent, and start afresh when it returns, as under a new leader.
func (m *Memory) SetCondition(c Condition) {
	returned := !m.running() && (c == Up || c == ReadOnly)
	m.condition = c
	if returned {
		m.renewAll()
	}
	m.changed.Broadcast()
}

// Partition cuts off the clients with that name, silently, or lets them back.
func (m *Memory) Partition(client string, cut bool) {
	m.cut[client] = cut
	m.changed.Broadcast()
}

// SetLatency sets the mean round trip, which is a millisecond at first.
func (m *Memory) SetLatency(d time.Duration) { m.latency = d }

// SetLoss makes a share of the calls time out. A third of those never apply, a
// third apply at once, and a third some seconds later.
func (m *Memory) SetLoss(share float64) { m.loss = share }

// SetOvertaking makes an impatient write that is lost end with ErrMoved after that
// long, as when only one member is lossy. With zero it times out.
func (m *Memory) SetOvertaking(after time.Duration) { m.overtaking = after }

// Counts returns the load so far.
func (m *Memory) Counts() Counts { return m.counts }

// Revision returns the store's revision.
func (m *Memory) Revision() int64 { return m.data.revision }

// OnWrite shows f every revision as it is applied. It must not yield, or keep the slice.
func (m *Memory) OnWrite(f func(revision int64, events []Event)) { m.onWrite = append(m.onWrite, f) }

// Snapshot takes a backup.
func (m *Memory) Snapshot() *Snapshot { return &Snapshot{m.data.clone()} }

// Rewind goes back to a backup, locks and leases included, and leaves no sign of it.
func (m *Memory) Rewind(to *Snapshot) {
	m.data, m.log, m.compacted = to.data.clone(), nil, to.data.revision
	m.life++
	m.renewAll()
	m.changed.Broadcast()
}

// Restore goes back to a backup and seals it, as `cellmend store restore` does.
func (m *Memory) Restore(from *Snapshot) {
	m.Rewind(from)
	if found, _ := decodeMark(m.data.value(markKey)); found != nil {
		m.commit(func() { m.run(found.sealed().install()) })
	}
}

// Doubt marks the store, as its members do when it goes on with the vote of one that has rebooted.
func (m *Memory) Doubt() {
	if ops, _ := Doubt(m.data.value(markKey)); ops != nil {
		m.commit(func() { m.run(ops) })
	}
}

// Empty replaces the store with a new one.
func (m *Memory) Empty() { m.Rewind(&Snapshot{newMemoryData()}) }

// Compact forgets every change so far, so that a watch that is behind must list again.
func (m *Memory) Compact() { m.log, m.compacted = nil, m.data.revision }

func (m *Memory) running() bool { return m.condition == Up || m.condition == ReadOnly }

// commit makes one revision of whatever apply changes.
func (m *Memory) commit(apply func()) {
	first := len(m.log)
	apply()
	if len(m.log) == first {
		return
	}
	m.data.revision++
	m.counts.Writes++
	for _, f := range m.onWrite {
		f(m.data.revision, m.log[first:])
	}
	if len(m.log) > memoryHistory {
		m.compacted = m.log[len(m.log)/2].Revision
		m.log = slices.Clone(m.since(m.compacted))
	}
	m.changed.Broadcast()
}

// since returns the changes after a revision.
func (m *Memory) since(revision int64) []Event {
	i, _ := slices.BinarySearchFunc(m.log, revision+1, func(e Event, r int64) int { return cmp.Compare(e.Revision, r) })
	return m.log[i:]
}

func (m *Memory) grant(ttl time.Duration) LeaseID {
	id := LeaseID(m.world.Rand().Int64() | 1)
	m.data.leases[id] = memoryLease{ttl: ttl, ends: m.world.Now().Add(ttl), timer: 1}
	m.expireLater(id)
	return id
}

func (m *Memory) renew(id LeaseID) error {
	l, ok := m.data.leases[id]
	if !ok {
		return ErrNoLease
	}
	l.ends = m.world.Now().Add(l.ttl)
	m.data.leases[id] = l
	return nil
}

func (m *Memory) renewAll() {
	for _, id := range slices.Sorted(maps.Keys(m.data.leases)) {
		l := m.data.leases[id]
		l.ends, l.timer = m.world.Now().Add(l.ttl), l.timer+1
		m.data.leases[id] = l
		m.expireLater(id)
	}
}

func (m *Memory) expireLater(id LeaseID) {
	armed, life := m.data.leases[id], m.life
	m.world.After(armed.ends.Sub(m.world.Now()), func() {
		switch l := m.data.leases[id]; {
		case life != m.life || l.timer != armed.timer || !m.running():
		case l.ends.After(m.world.Now()):
			m.expireLater(id)
		default:
			_ = m.revoke(id) // it was just seen to exist
		}
	})
}

func (m *Memory) revoke(id LeaseID) error {
	if _, ok := m.data.leases[id]; !ok {
		return ErrNoLease
	}
	delete(m.data.leases, id)
	m.commit(func() {
		m.remove(0, len(m.data.entries), func(e *memoryEntry) bool { return e.lease == id })
	})
	return nil
}

// countLockAttempts counts the operations of a transaction that could take a lock.
func (t *Txn) countLockAttempts() (n int) {
	for _, ops := range [][]Op{t.Then, t.Else} {
		for i := range ops {
			if op := &ops[i]; op.Kind == OpTxn {
				n += op.Txn.countLockAttempts()
			} else if op.Kind == OpPut && strings.HasPrefix(op.Key, LockPrefix) {
				n++
			}
		}
	}
	return n
}

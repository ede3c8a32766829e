package simdb

import (
	"math"
	"slices"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/engine"
	"cellmend/internal/simdb/memlimit"
	"cellmend/internal/simdb/table"
)

const (
	// smallData is within any limit, so that the many small replicas never ask for theirs.
	smallData = memlimit.Least / 2
	// alertLasts is how long a refused write keeps the alert up.
	alertLasts = 10 * checkEvery
	// maxKeys leaves room in the table for the writes that are waiting for a quorum.
	maxKeys = table.MaxKeys - 2*maxWaiting
)

// memory keeps the data within its limit. Only a primary refuses anything: a
// follower must apply whatever is committed, the deletes that make room included.
// So a primary also keeps within the limits of the followers that a write quorum needs, and within every member's capacity.
type memory struct {
	// limit is the lower of that and its own.
	limit, own memlimit.Limit
	// The limit is asked for again once it is checkEvery old, or the data passes askAbove.
	asked    time.Time
	askAbove int64
	refused  time.Time
	alerts   []string
	ballast  []byte
}

// memoryLimit returns the limit that the data is to be held to, if it is to take that many bytes.
func (db *DB) memoryLimit(bytes int64) int64 {
	if bytes <= smallData || db.MemoryLimit == nil {
		return math.MaxInt64
	}
	m := &db.memory
	if now := db.s.Now(); bytes > m.askAbove || now.Sub(m.asked) >= checkEvery {
		m.own, m.asked = db.MemoryLimit(db.store.machine.data.Footprint()), now
		// Other processes may be taking the same room, so it is not all used on one answer.
		m.askAbove = bytes + max((m.own.Bytes-bytes)/16, smallData)
	}
	if m.limit = m.own; db.lead != nil && db.lead.quorumRoom > 0 && db.lead.quorumRoom < m.own.Bytes {
		m.limit = memlimit.Limit{Bytes: db.lead.quorumRoom, Source: "that of the followers which its write quorum needs"}
	}
	if db.lead != nil && db.lead.cohortHolds > 0 && db.lead.cohortHolds < m.limit.Bytes {
		m.limit = memlimit.Limit{Bytes: db.lead.cohortHolds, Source: "that of the follower with the least memory"}
	}
	return m.limit.Bytes
}

// Features implements engine.Engine.
func (db *DB) Features() engine.Features {
	return engine.Features{RoomKeeper: db, CapacityKeeper: db}
}

// Capacity implements engine.CapacityKeeper.
func (db *DB) Capacity() uint64 { return uint64(db.memory.own.Capacity) }

// CohortHolds implements engine.CapacityKeeper.
func (db *DB) CohortHolds(bytes uint64) {
	if db.lead != nil {
		db.lead.cohortHolds = int64(min(bytes, math.MaxInt64))
	}
}

// RoomUntil implements engine.RoomKeeper, in bytes of data.
func (db *DB) RoomUntil() uint64 {
	if limit := db.memoryLimit(db.store.machine.data.Footprint()); limit < math.MaxInt64 {
		return uint64(limit)
	}
	return 0
}

// QuorumHasRoom implements engine.RoomKeeper.
func (db *DB) QuorumHasRoom(until uint64) {
	if db.lead != nil {
		db.lead.quorumRoom = int64(min(until, math.MaxInt64))
	}
}

// lacksMemory says why a request can't be given the memory that it needs, or returns "".
func (db *DB) lacksMemory(r *command.Request) string {
	if r.Op != command.Set && r.Op != command.IncrBy {
		return ""
	}
	m, cost := db.store.machine, table.Cost(len(r.Key), len(r.Value))
	bytes := m.data.Footprint() + int64(db.lead.waitingBytes) + cost
	tooMany := m.data.Len() >= maxKeys
	if !tooMany && bytes <= db.memoryLimit(bytes) {
		return ""
	}
	// A repeat only fetches its result, and a value that fits in place of the old one adds nothing.
	if old, found := m.data.Get(r.Key); m.sessions.passed(r.ID) || found && cost <= table.Cost(len(r.Key), len(old)) {
		return ""
	}
	if tooMany {
		return command.TooManyKeys
	}
	db.memory.refused = db.s.Now()
	return command.AtMemoryLimit + ", which is " + db.memory.limit.Source + ": delete keys, or give it more memory"
}

// reviewMemory keeps an alert up while the data is within a tenth of its limit, or writes are being refused.
func (db *DB) reviewMemory() {
	m, used := &db.memory, db.store.machine.data.Footprint()
	m.keepBallast(used)
	var alerts []string
	if limit := db.memoryLimit(used); used >= limit-limit/10 || !m.refused.IsZero() && db.s.Now().Sub(m.refused) < alertLasts {
		alerts = []string{"the data is at or near its memory limit, which is " + m.limit.Source +
			". At the limit a primary refuses writes that add data: delete keys, or give the replicas more memory"}
	}
	if !slices.Equal(alerts, m.alerts) {
		m.alerts = alerts
		db.gate.Changed()
	}
}

// keepBallast spaces garbage collections by the size of the data. The collector goes by the size of
// its heap, which does not hold the data, so it would run after every few long values. Nothing touches the ballast.
func (m *memory) keepBallast(used int64) {
	const share, most = 8, 64 << 20
	want, have := int(min(used/share, most)), len(m.ballast)
	if used <= smallData {
		m.ballast = nil
	} else if want < have*3/4 || want > have*3/2 {
		m.ballast = make([]byte, want)
	}
}

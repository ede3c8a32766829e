package simdb

import (
	"math"
	"strconv"

	"cellmend/internal/command"
	"cellmend/internal/simdb/table"
)

// machine is the state that committed entries have built. The same entries
// build the same machine on any replica.
type machine struct {
	applied  uint64
	data     *table.Table
	sessions sessions
}

// result is what a write returned, small enough to keep for its repeats.
type result struct {
	n       int64
	failure failure
}

type failure uint8

const (
	succeeded failure = iota
	notInteger
	overflow
)

func (r result) reply() command.Reply {
	switch r.failure {
	case succeeded:
		return command.Reply{Outcome: command.Done, Int: r.n}
	case notInteger:
		return command.Reply{Outcome: command.Refused, Reason: "value is not an integer or out of range"}
	default:
		return command.Reply{Outcome: command.Refused, Reason: "increment or decrement would overflow"}
	}
}

func newMachine(maxSessions int) *machine {
	return &machine{data: table.New(), sessions: sessions{limit: maxSessions, slots: map[uint64]int{}}}
}

func (m *machine) get(key []byte) command.Reply {
	value, found := m.data.Get(key)
	return command.Reply{Outcome: command.Done, Found: found, Value: string(value)}
}

func (m *machine) incrBy(key []byte, delta int64) result {
	var n int64
	var digits [len("-9223372036854775808")]byte
	if old, found := m.data.Get(key); found {
		ok := len(old) <= len(digits)
		if ok {
			n, ok = command.ParseInt(string(old))
		}
		if !ok {
			return result{failure: notInteger}
		}
	}
	if delta > 0 && n > math.MaxInt64-delta || delta < 0 && n < math.MinInt64-delta {
		return result{failure: overflow}
	}
	m.data.Set(key, strconv.AppendInt(digits[:0], n+delta, 10))
	return result{n: n + delta}
}

// apply executes the next entry of the log.
func (m *machine) apply(e *entry) command.Reply {
	m.applied = e.Index
	if e.ID.Session == 0 {
		return m.execute(&e.Request).reply()
	}
	s, reply := m.sessions.admit(e.ID, e.Index)
	if s == nil {
		return reply
	}
	r := m.execute(&e.Request)
	s.results = append(s.results, r)
	return r.reply()
}

func (m *machine) execute(r *command.Request) result {
	switch r.Op {
	case command.Set:
		m.data.Set(r.Key, r.Value)
	case command.Del:
		if m.data.Delete(r.Key) {
			return result{n: 1}
		}
	case command.IncrBy:
		return m.incrBy(r.Key, r.Delta)
	}
	return result{}
}

package gateway

import (
	"context"
	"sync"

	"cellmend/internal/postgres/sessionstate"
)

// maxMarked bounds the logins whose marks a gateway keeps.
const maxMarked = 1 << 14

// markShelf has the latest marks of each shard and login, so that a new session need not read the catalogs for them.
type markShelf struct {
	mu    sync.Mutex
	marks map[markKey]stampedMarks
	// expressions has the latest that a session of each has read.
	expressions map[markKey]sessionstate.Expressions
	// readings has a context for each login whose marks a session is reading, which ends with that reading.
	readings map[markKey]context.Context
}

type markKey struct{ shard, login string }

type stampedMarks struct {
	stamp sessionstate.Stamp
	marks sessionstate.Marks
	// replica has given the stamp, so it runs a release that gives one to every session.
	replica string
}

func (s *session) shelved() stampedMarks {
	s.shelf.mu.Lock()
	defer s.shelf.mu.Unlock()
	return s.shelf.marks[markKey{s.to.shard, s.login}]
}

// MayHaveMarks implements mover.
func (s *session) MayHaveMarks() bool { return s.shelved().replica == s.place.Member.GetId() }

// MarksAt implements mover.
func (s *session) MarksAt(stamp sessionstate.Stamp) (sessionstate.Marks, bool) {
	shelved := s.shelved()
	return shelved.marks, shelved.stamp == stamp && stamp != sessionstate.Stamp{}
}

// ClaimMarks implements mover.
func (s *session) ClaimMarks(reading context.Context) (other <-chan struct{}) {
	return s.shelf.claim(reading, markKey{s.to.shard, s.login})
}

func (m *markShelf) claim(reading context.Context, key markKey) (other <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if earlier := m.readings[key]; earlier != nil && earlier.Err() == nil {
		return earlier.Done()
	}
	if m.readings == nil {
		m.readings = map[markKey]context.Context{}
	}
	m.readings[key] = reading
	context.AfterFunc(reading, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.readings[key] == reading {
			delete(m.readings, key)
		}
	})
	return nil
}

// ShareMarks implements mover.
func (s *session) ShareMarks(stamp sessionstate.Stamp, marks sessionstate.Marks) {
	s.shelf.mu.Lock()
	defer s.shelf.mu.Unlock()
	if s.shelf.marks == nil || len(s.shelf.marks) >= maxMarked {
		s.shelf.marks = map[markKey]stampedMarks{}
	}
	s.shelf.marks[markKey{s.to.shard, s.login}] = stampedMarks{stamp, marks, s.place.Member.GetId()}
}

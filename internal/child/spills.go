package child

import (
	"context"
	"maps"
	"sync"
	"time"
)

const (
	// spillReserve is the room that temporary files may not take. It is a few segments of log more than a disk that counts as full has.
	spillReserve = 96 << 20
	// leastSpill spares the small sorts on a disk that something else has filled.
	leastSpill = 8 << 20
	// Ample is more free space than any load uses up in a second.
	Ample = 2 << 30
	// The pause between two looks is ampleLook while the room is Ample. It shrinks to idleLook, or to quickestLook while there are temporary files.
	ampleLook, idleLook, quickestLook = 500 * time.Millisecond, 100 * time.Millisecond, 20 * time.Millisecond
	// explainFor is how long after a cancel a session's error is put down to that.
	explainFor = 10 * time.Second
)

// SpillMessage is for the client of a statement that Spills has cancelled.
const SpillMessage = "the statement's temporary files were about to fill the disk"

// Spiller is what Spills needs of its replica, which may be a follower.
type Spiller interface {
	FreeSpace() (uint64, error)
	// Spilled returns the bytes of temporary files, by session.
	Spilled() map[int]uint64
	// Cancel reports whether it has cancelled a session's statement.
	Cancel(session int) bool
}

// Spills fails a statement whose temporary files are about to fill the disk. A plain server would fail it a moment later, but by
// then the replica would have a fault, and its successor would meet the same statement. The zero value is ready for use.
type Spills struct {
	// sizes are from the last look. They belong to Run.
	sizes map[int]uint64

	mu        sync.Mutex
	cancelled map[int]time.Time
}

// Run lasts until ctx ends.
func (s *Spills) Run(ctx context.Context, replica Spiller, rounds *Rounds) {
	for pace := ampleLook; rounds.Beat(ctx, pace); {
		pace = s.look(replica)
	}
}

// look returns the pause before the next, which is shorter the less room there is.
func (s *Spills) look(replica Spiller) time.Duration {
	free, err := replica.FreeSpace()
	if err != nil || free > 2*Ample { // the pulse reports a disk that fails
		s.sizes = nil
		return 2 * ampleLook
	}
	before := s.sizes
	s.sizes = replica.Spilled()
	var largest int
	var growth uint64
	for session, size := range s.sizes {
		if before == nil || size <= before[session] {
			continue
		}
		if growth += size - before[session]; size > s.sizes[largest] {
			largest = session
		}
	}
	if s.sizes[largest] >= leastSpill && free < spillReserve+growth {
		s.cancel(replica, largest)
	}
	if len(s.sizes) == 0 {
		return max(idleLook, ampleLook*time.Duration(free)/Ample).Truncate(idleLook)
	}
	return max(quickestLook, ampleLook*time.Duration(free)/(2*Ample)).Truncate(quickestLook)
}

func (s *Spills) cancel(replica Spiller, session int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cancelled == nil {
		s.cancelled = map[int]time.Time{}
	}
	maps.DeleteFunc(s.cancelled, func(_ int, at time.Time) bool { return time.Since(at) > explainFor })
	if replica.Cancel(session) {
		s.cancelled[session] = time.Now()
	}
}

// Cancelled reports whether a session's interrupted statement was cancelled here. It says so once for each.
func (s *Spills) Cancelled(session int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := s.cancelled[session]
	delete(s.cancelled, session)
	return time.Since(at) <= explainFor
}

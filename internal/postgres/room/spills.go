package room

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/child"
)

const (
	// spillReserve is the room that temporary files may not take. It is a few segments of WAL more than a disk that counts as full has.
	spillReserve = 96 << 20
	// leastSpill spares the small sorts on a disk that something else has filled.
	leastSpill = 8 << 20
	// quickestLook is the least pause between two looks at the temporary files.
	quickestLook = 20 * time.Millisecond
	// explainFor is how long after a cancel a backend's error is put down to that.
	explainFor = 10 * time.Second

	queryCanceled, diskFull = "57014", "53100"
)

// Spiller is what Spills needs of its replica, which may be a standby.
type Spiller interface {
	FreeSpace() (uint64, error)
	// Spilled returns the bytes of temporary files, by backend.
	Spilled() map[int]uint64
	// Cancel reports whether it has cancelled a backend's statement.
	Cancel(backend int) bool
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
func (s *Spills) Run(ctx context.Context, replica Spiller, rounds *child.Rounds) {
	for pace := ampleLookEvery; rounds.Beat(ctx, pace); {
		pace = s.look(replica)
	}
}

// look returns the pause before the next, which is shorter the less room there is.
func (s *Spills) look(replica Spiller) time.Duration {
	free, err := replica.FreeSpace()
	if err != nil || free > 2*Ample { // the pulse reports a disk that fails
		s.sizes = nil
		return 2 * ampleLookEvery
	}
	before := s.sizes
	s.sizes = replica.Spilled()
	var largest int
	var growth uint64
	for backend, size := range s.sizes {
		if before == nil || size <= before[backend] {
			continue
		}
		if growth += size - before[backend]; size > s.sizes[largest] {
			largest = backend
		}
	}
	if s.sizes[largest] >= leastSpill && free < spillReserve+growth {
		s.cancel(replica, largest)
	}
	if len(s.sizes) == 0 {
		return max(lookEvery, ampleLookEvery*time.Duration(free)/Ample).Truncate(lookEvery)
	}
	return max(quickestLook, ampleLookEvery*time.Duration(free)/(2*Ample)).Truncate(quickestLook)
}

func (s *Spills) cancel(replica Spiller, backend int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cancelled == nil {
		s.cancelled = map[int]time.Time{}
	}
	maps.DeleteFunc(s.cancelled, func(_ int, at time.Time) bool { return time.Since(at) > explainFor })
	if replica.Cancel(backend) {
		s.cancelled[backend] = time.Now()
	}
}

// Explain turns the error of a statement that was cancelled here into that of a full disk, and reports whether it did.
func (s *Spills) Explain(backend int, said *pgproto3.ErrorResponse) bool {
	if said.Code != queryCanceled {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.cancelled[backend]) > explainFor {
		return false
	}
	delete(s.cancelled, backend)
	said.Code, said.Message = diskFull, "the statement's temporary files were about to fill the disk"
	return true
}

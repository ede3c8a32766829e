package copying

import (
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/guard/env"
	"cellmend/internal/sched"
	"cellmend/internal/version"
)

const (
	// maxCopies bounds the whole copies that a replica gives at once.
	maxCopies = 8
	// crowdedIdleLimit is how long a source keeps a copy that no one asks for, while a new one finds no room.
	crowdedIdleLimit = 2 * time.Second
)

// Giver is the replica as its Source sees it.
type Giver interface {
	// EngineToCopy returns the engine, or says why the replica can't give this copy. It may yield.
	EngineToCopy(*api.CopyRequest) (engine.Engine, error)
	// WriteTime is how long its commits take now, or its syncs if it follows. It does not yield.
	WriteTime() time.Duration
}

// Source holds the whole copies that a replica is giving.
type Source struct {
	*env.Env
	Giver Giver

	copies []*outgoing
}

// outgoing is a whole copy at its source.
type outgoing struct {
	id uint64
	// busy is held while a piece is made.
	busy  *sched.Limiter
	files *outgoingFiles // nil until the copy has been opened
	// next is the number of the piece after the one that is kept for a repeat.
	next uint64
	last bool
	err  error
	used time.Time
}

// ServePiece returns the piece that a request asks for. The latest piece may be asked for again.
func (s *Source) ServePiece(request *api.CopyRequest) (*api.Piece, error) {
	arrived := s.Sched.Now()
	c, err := s.find(request.GetCopyId())
	if err != nil && request.GetPiece() == 0 {
		c, err = s.add(request.GetCopyId())
	}
	if err != nil {
		return nil, err
	}
	c.busy.Acquire(sched.Forever)
	defer c.busy.Release()
	if request.GetPiece() == c.next && c.err == nil && !c.last {
		c.err = s.advance(c, request)
	}
	c.used = s.Sched.Now()
	switch {
	case c.err != nil:
		c.close()
		return nil, c.err
	case request.GetPiece()+1 != c.next:
		return nil, api.Refuse(api.Code_CODE_INVALID, "piece %d is out of turn: the next is %d", request.GetPiece(), c.next)
	}
	return &api.Piece{Page: c.files.page, Last: c.last, HeldMicros: s.HeldSince(arrived)}, nil
}

func (s *Source) advance(c *outgoing, request *api.CopyRequest) (err error) {
	if c.next == 0 {
		if c.files, err = s.open(request); err != nil {
			return err
		}
	}
	c.last, err = c.files.advance(request)
	c.next++
	return err
}

func (s *Source) open(request *api.CopyRequest) (*outgoingFiles, error) {
	e, err := s.Giver.EngineToCopy(request)
	switch {
	case err != nil:
		return nil, err
	case request.GetList() == nil:
		return nil, api.Refuse(api.Code_CODE_INVALID, "%s gives no copy to cellmend 0.3 or older: %s", s.ID(), version.Remedy)
	}
	return openFiles(s.Sched, e, request.GetList().GetKey(), s.Giver.WriteTime())
}

// ServeBlocks returns those of a run's blocks that the asker lacks.
func (s *Source) ServeBlocks(request *api.BlocksRequest) (*api.Blocks, error) {
	arrived := s.Sched.Now()
	c, err := s.find(request.GetCopyId())
	if err != nil {
		return nil, err
	}
	if c.used = arrived; c.err != nil {
		return nil, c.err
	}
	files := c.files
	if files == nil {
		return nil, api.Refuse(api.Code_CODE_INVALID, "the copy has no list of files")
	}
	answer, err := files.read(request)
	if err != nil {
		return nil, err
	}
	answer.HeldMicros, answer.Strained = s.HeldSince(arrived), strained(s.Giver.WriteTime(), files.usualWrite)
	return answer, nil
}

// End frees a copy at its asker's word. It does not yield.
func (s *Source) End(id uint64) {
	s.closeSome(func(c *outgoing) bool { return c.id == id })
}

// CloseIdle drops the copies whose askers have gone. It does not yield.
func (s *Source) CloseIdle(now time.Time, limit time.Duration) {
	s.closeSome(func(c *outgoing) bool { return now.Sub(c.used) >= limit })
}

func (s *Source) closeSome(unwanted func(*outgoing) bool) {
	s.copies = slices.DeleteFunc(s.copies, func(c *outgoing) bool {
		if !unwanted(c) || !c.busy.Acquire(0) {
			return false
		}
		s.Sched.Go(c.close)
		return true
	})
}

func (s *Source) find(id uint64) (*outgoing, error) {
	if i := slices.IndexFunc(s.copies, func(c *outgoing) bool { return c.id == id }); i >= 0 {
		return s.copies[i], nil
	}
	return nil, api.Refuse(api.Code_CODE_NOT_FOUND, "the copy has expired")
}

func (s *Source) add(id uint64) (*outgoing, error) {
	if len(s.copies) >= maxCopies {
		s.closeSome(func(c *outgoing) bool { return c.err != nil })
		s.CloseIdle(s.Sched.Now(), crowdedIdleLimit)
	}
	if len(s.copies) >= maxCopies {
		return nil, api.Refuse(api.Code_CODE_BUSY, "%s is giving %d copies already", s.ID(), maxCopies)
	}
	c := &outgoing{id: id, busy: sched.NewLimiter(s.Sched, 1), used: s.Sched.Now()}
	s.copies = append(s.copies, c)
	return c, nil
}

func (c *outgoing) close() {
	if c.files != nil {
		c.files.close()
	}
}

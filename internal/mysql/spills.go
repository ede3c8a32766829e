package mysql

import (
	"cellmend/internal/child"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/server"
)

const (
	// noticeable is the least change in the free space for which the server is asked, and the least spill that is counted.
	noticeable = 1 << 20
	// lastReserve is the room that no session's temporary tablespace may keep, and leastHoard the size that is worth a session.
	lastReserve, leastHoard = home.LeastFree + 24<<20, 8 << 20
)

// keepSpillsInBounds fails a statement before its temporary files fill the disk.
func (r *run) keepSpillsInBounds() {
	r.spills.Run(r.ctx, &spiller{run: r}, new(child.Lull).Rounds("spills", 0))
}

// spiller is a run as a child.Spiller.
type spiller struct {
	*run
	// free is the latest free space. The rest is from the last time that the server was asked, when that was freeThen.
	free, freeThen uint64
	writes         map[int]server.Writes
	unnamed        uint64
	// shares has each session's part of unnamed, and sizes all that it has spilled.
	shares, sizes map[int]uint64
}

func (s *spiller) FreeSpace() (_ uint64, err error) {
	s.free, err = s.e.opts.FreeSpace(s.e.home.Path())
	return s.free, err
}

// Spilled can't see whose an unnamed file is. So it puts their growth down to the sessions whose threads have written meanwhile.
func (s *spiller) Spilled() map[int]uint64 {
	_, crowded := s.hoarder(false)
	if s.sizes != nil && !crowded && max(s.free, s.freeThen)-min(s.free, s.freeThen) < noticeable {
		return s.sizes
	}
	writes, err := s.process.Writes(s.ctx)
	if err != nil {
		return s.sizes // The watcher judges a server that does not answer.
	}
	unnamed := s.process.Unnamed()
	growth := unnamed - min(unnamed, s.unnamed)
	shares, sizes := map[int]uint64{}, map[int]uint64{}
	for id, w := range writes {
		written := w.Ever - min(w.Ever, s.writes[id].Ever)
		shares[id] = min(s.shares[id]+min(written, growth), unnamed)
		if size := shares[id] + w.Tablespaces; size >= noticeable {
			sizes[id] = size
		}
	}
	s.freeThen, s.writes, s.unnamed, s.shares, s.sizes = s.free, writes, unnamed, shares, sizes
	s.endHoarder()
	return sizes
}

// hoarder returns the session with the largest temporary tablespace, or the largest of the idle ones, if the disk needs that room back.
func (s *spiller) hoarder(onlyIdle bool) (largest int, needed bool) {
	for id, w := range s.writes {
		if (w.Idle || !onlyIdle) && w.Tablespaces > s.writes[largest].Tablespaces {
			largest = id
		}
	}
	return largest, s.free < lastReserve && s.writes[largest].Tablespaces >= leastHoard
}

// endHoarder keeps the disk from counting as full after a spill, since the server keeps a temporary tablespace at its size until
// the session ends. A session that still fills one is left to hear its error.
func (s *spiller) endHoarder() {
	if id, needed := s.hoarder(true); needed {
		err := backend{s.run}.Kill(s.ctx, uint32(id))
		s.e.opts.Log.Warn("a session is ended, since its temporary tablespace keeps the disk nearly full",
			"session", id, "bytes", s.writes[id].Tablespaces, "error", err)
	}
}

func (s *spiller) Cancel(id int) bool { return backend{s.run}.Interrupt(s.ctx, uint32(id)) == nil }

func (b backend) SpilledTooMuch(id uint32) bool { return b.spills.Cancelled(int(id)) }

package guard_test

import (
	"bytes"
	"errors"
	"hash/crc32"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/engine"
	"cellmend/internal/shard"
)

const standIn = "the spooled entry"

// spooler stands in for an engine that keeps long entries out of its guard's memory.
type spooler struct {
	r     *replica
	spool []byte
	// failAt is an offset from which the next piece can't be stored, or 0.
	failAt uint64
	// reads and spooled count pieces, and appended the entries that came whole.
	reads, spooled, appended int
}

func (*spooler) LongBytes() uint64 { return largeValue / 2 }

func (s *spooler) ReadLong(after uint64) (*engine.LongEntry, error) {
	chunk, err := s.r.db.Read(after, 1)
	data := chunk.GetData()
	if uint64(len(data)) <= s.LongBytes() {
		return nil, err
	}
	read := func(into []byte, offset uint64) error {
		s.r.process.Sleep(time.Millisecond)
		s.reads++
		copy(into, data[offset:])
		return nil
	}
	return &engine.LongEntry{At: shard.PositionOf(chunk.GetLast()), Size: uint64(len(data)), Checksum: crc32.ChecksumIEEE(data), Read: read}, nil
}

func (s *spooler) Spool(_, offset, size uint64, piece []byte) ([]byte, error) {
	s.r.process.Sleep(time.Millisecond)
	if s.failAt > 0 && offset >= s.failAt {
		s.failAt, s.spool = 0, nil
		return nil, errors.New("the disk is full")
	}
	if offset == 0 {
		s.spool = nil
	} else if offset != uint64(len(s.spool)) {
		s.r.c.Errorf("a piece at %d came after %d bytes", offset, len(s.spool))
	}
	if s.spool, s.spooled = append(s.spool, piece...), s.spooled+1; uint64(len(s.spool)) < size {
		return nil, nil
	}
	return []byte(standIn), nil
}

func (e cohortEngine) Append(chunk *api.Chunk) error {
	switch s := e.r.spooler; {
	case s == nil:
	case bytes.Equal(chunk.GetData(), []byte(standIn)):
		chunk.Data, s.appended = s.spool, s.appended+1
	case uint64(len(chunk.GetData())) > s.LongBytes():
		e.r.c.Error("the guard has held a whole long entry")
	}
	return e.Engine.Append(chunk)
}

// spooling returns three replicas, the first of which leads. The others are like those of a release that has no spool.
func spooling(t *testing.T, which ...int) (c *cohort, primary, f1, f2 *replica) {
	c = newCohort(t, 1, "a", "b", "c")
	for _, i := range which {
		c.replicas[i].spooler = &spooler{r: c.replicas[i]}
		c.replicas[i].restart()
	}
	c.changeTerm(1, c.replicas...)
	c.replicas[0].mustWrite("first")
	return c, c.replicas[0], c.replicas[1], c.replicas[2]
}

func TestALongEntryGoesInPiecesWhicheverEndSpools(t *testing.T) {
	for _, which := range [][]int{{0, 1}, {1}} {
		c, primary, f, plain := spooling(t, which...)
		f.spooler.failAt = largeValue / 3
		c.thin(1 << 20)
		primary.writeLarge("large")
		c.within(10*time.Second, "applied", func() bool { return f.has("large") && plain.has("large") })
		if s := f.spooler; s.appended != 1 || s.failAt != 0 || primary.spooler != nil && primary.spooler.reads < s.spooled {
			t.Errorf("%d entries came whole, in %d pieces", s.appended, s.spooled)
		}
	}
}

func TestASpooledEntryGoesOnFromAnotherSourceInATermChange(t *testing.T) {
	c, primary, f, other := spooling(t, 0, 1, 2)
	c.link(f, 100<<10, 0)
	primary.writeLarge("large")
	c.within(5*time.Second, "one has it all, and one a part", func() bool { return other.has("large") && len(f.spooler.spool) > largeValue/4 })
	primary.process.Stop()
	if f.has("large") || f.status().Position.Index == other.status().Position.Index {
		t.Fatal("a part of an entry counts")
	}
	c.delay = nil
	c.must(other.fence(2))
	c.must(f.fence(2))
	c.must(f.sync(2, other))
	c.changeTerm(2, f, other)
	c.within(time.Second, "applied", func() bool { return f.has("large") })
	if received := f.status().Vitals.ReceivedBytes; received > largeValue+1000 || f.spooler.appended != 1 {
		t.Errorf("it has received %d bytes", received)
	}
}

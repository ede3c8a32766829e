package txlog

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"cellmend/internal/disk"
	"cellmend/internal/disk/disktest"
)

// nextLong returns the frame of a new entry that is long.
func (m *model) nextLong() []byte {
	m.next(false)
	e, rest := &m.entries[len(m.entries)-1], make([]byte, LongBytes+BatchBytes/2)
	rand.Read(rest)
	e.Transaction = append(e.Transaction, rest...)
	return e.AppendTo(nil)
}

func (m *model) keep(entries uint64) { m.entries, m.gtids = m.entries[:entries], m.gtids[:entries] }

// spoolPieces gives a log the first pieces of a frame, or all of them if that number is negative.
func spoolPieces(log *Log, frame []byte, pieces int) (header []byte, err error) {
	after, offset := log.State().End.Index, int64(0)
	for piece := range slices.Chunk(frame, BatchBytes) {
		if pieces--; pieces == -1 || err != nil {
			break
		}
		header, err = log.Spool(after, offset, int64(len(frame)), piece)
		offset += int64(len(piece))
	}
	return header, err
}

func appendLong(log *Log, frame []byte) error {
	header, err := spoolPieces(log, frame, -1)
	if err != nil {
		return err
	}
	return log.AppendSynced(header)
}

func (m *model) expectIn(t *testing.T, log *Log) {
	t.Helper()
	var got bytes.Buffer
	var want []byte
	must(t, log.Each(0, log.State().End.Index, func(b Batch) error { _, err := io.Copy(&got, b.Frames()); return err }))
	for _, e := range m.entries {
		want = e.AppendTo(want)
	}
	if !bytes.Equal(got.Bytes(), want) {
		t.Fatalf("the log ends at %s with %d bytes, and should have %d entries with %d", log.State().End, got.Len(), len(m.entries), len(want))
	}
}

func newLog(t *testing.T, dir string, segmentBytes int64) (log *Log, m *model, reopen func() *Log) {
	opts, m := Options{Owner: small.Owner, SegmentBytes: segmentBytes}, new(model)
	log, err := Create(dir, opts, History{})
	must(t, err)
	t.Cleanup(func() { log.Close() })
	must(t, log.AppendSynced(m.next(true)))
	return log, m, func() *Log {
		log.closeFiles() // A crash deletes no spool.
		log, err = Open(dir, opts)
		must(t, err)
		return log
	}
}

func TestALongEntryIsWholeOrAbsentWhateverComesBetweenItsPieces(t *testing.T) {
	t.Parallel()
	for _, segmentBytes := range []int64{small.SegmentBytes, DefaultSegmentBytes} {
		dir := filepath.Join(t.TempDir(), "log")
		log, m, reopen := newLog(t, dir, segmentBytes)
		for _, between := range []func(){
			func() { log = reopen() },
			func() { must(t, log.Append(m.next(true))) },
			func() {
				m.keep(uint64(len(m.entries) - 1))
				must(t, errors.Join(log.Cut(uint64(len(m.entries))), log.Append(m.next(true))))
			},
		} {
			for _, pieces := range []int{2, -1} {
				must(t, log.Append(m.next(false)))
				end := log.State().End.Index
				frame := m.nextLong()
				header, err := spoolPieces(log, frame, pieces)
				must(t, err)
				m.keep(end)
				between()
				for offset := pieces * BatchBytes; pieces > 0 && offset < len(frame) && err == nil; offset += BatchBytes {
					header, err = log.Spool(end, int64(offset), int64(len(frame)), frame[offset:min(offset+BatchBytes, len(frame))])
				}
				if err == nil {
					err = log.Append(header)
				}
				if _, left := os.Stat(filepath.Join(dir, spoolName)); !errors.Is(err, ErrOutrun) || left == nil {
					t.Fatalf("an entry that the log went on without got %v, or its spool is left", err)
				}
				m.expectIn(t, log)
			}
		}
		// The second takes the place of an empty segment, if segments are small.
		must(t, errors.Join(appendLong(log, m.nextLong()), appendLong(log, m.nextLong()), log.CheckPresent(), log.AppendSynced(m.next(false))))
		m.expectIn(t, log)
		log = reopen()
		m.expectIn(t, log)
		m.keep(log.State().End.Index - 2)
		must(t, errors.Join(log.Cut(uint64(len(m.entries))), log.Append(m.next(true))))
		m.expectIn(t, reopen())
	}
}

func TestALongEntryThatAReleaseAppendedAtOnceOpensWholeOrTorn(t *testing.T) {
	t.Parallel()
	log, m, reopen := newLog(t, filepath.Join(t.TempDir(), "log"), DefaultSegmentBytes)
	must(t, log.AppendSynced(slices.Concat(m.next(false), m.nextLong(), m.next(false), m.nextLong())))
	log = reopen()
	m.expectIn(t, log)
	_, err := log.last().file.WriteAt(make([]byte, 4096), log.last().bytes-BatchBytes)
	must(t, err)
	m.keep(4)
	m.expectIn(t, reopen())
}

func TestAWrongByteOfALongEntryIsFound(t *testing.T) {
	t.Parallel()
	log, m, reopen := newLog(t, filepath.Join(t.TempDir(), "log"), small.SegmentBytes)
	frame := m.nextLong()
	frame[2*BatchBytes]++
	if err := appendLong(log, frame); !errors.Is(err, errArrivedWrong) || log.State().End.Index != 1 {
		t.Fatalf("an entry that arrived with a wrong byte got %v", err)
	}
	frame[2*BatchBytes]--
	must(t, appendLong(log, frame))
	_, err := log.segments[1].file.WriteAt(make([]byte, 16), 2*BatchBytes)
	must(t, err)
	if err := reopen().Each(1, 2, func(b Batch) error { _, err := io.Copy(io.Discard, b.Frames()); return err }); !errors.Is(err, ErrDamaged) {
		t.Fatalf("an entry with wrong bytes on disk was read with %v", err)
	}
}

func TestALongEntrySurvivesPowerCutsWholeOrNotAtAll(t *testing.T) {
	disktest.Each(t, func(t *testing.T, d *disktest.Disk) {
		log, m, reopen := newLog(t, filepath.Join(d.Dir, "log"), small.SegmentBytes)
		must(t, disk.SyncPath(d.Dir))
		for range 3 {
			must(t, appendLong(log, m.nextLong()))
			acknowledged := uint64(len(m.entries))
			_, err := spoolPieces(log, m.nextLong(), 3)
			must(t, err)
			d.Cut()
			log.Close()
			d.Restore()
			log = reopen()
			m.keep(acknowledged)
			m.expectIn(t, log)
		}
	})
}

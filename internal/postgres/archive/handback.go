package archive

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
)

// Handback is what a stopped server has been given so that, with no guard, it archives what its shard had not.
// A plain server knows what its archive lacks by its queue, and a shard by its mark and its logs.
type Handback struct {
	// Queued counts the files that the archive may lack, and that are in the server's queue.
	Queued int
	// KeepsWAL says that wal_keep_size was raised for them, and for the last segment.
	KeepsWAL bool
	// Damaged names a file that this replica can't give the archive.
	Damaged string
}

// HasAside reports whether any file is set aside in a home.
func HasAside(home *server.Home) bool { return len(namesIn(home, AsideDir)) > 0 }

// QueueArrears queues all that the log's stored mark says that the archive lacks, and has the server keep it.
func (h *Handback) QueueArrears(ctx context.Context, q Queue, l Log) error {
	// Data that has just been rewound or copied has no queue until its server starts.
	err := errors.Join(q.Home.MkdirAll(q.statusDir(), 0o700), q.Home.Give(q.statusDir()))
	mark, last := l.Stored, l.TimelineAt(l.End)
	lacks := func(o outcomes, place uint64, timeline uint32, name string) bool {
		if timeline != last || !l.Led {
			return o.Archived>>place&1 == 0
		}
		return q.awaitsArchive(name)
	}
	queue := func(name string, content []byte, logged string) error {
		h.Queued++
		if err := q.keepSpare(name, content, logged); err != nil {
			return err
		}
		return errors.Join(q.Home.Put(q.path(name), content),
			q.Home.RemoveAll(q.statusPath(name, done)), q.Home.Put(q.statusPath(name, ready), nil))
	}
	for timeline := max(mark.Timeline, 1) + 1; timeline <= last && err == nil; timeline++ {
		if name := stream.HistoryName(timeline); lacks(mark.Histories, uint64(timeline-mark.Timeline-1), timeline, name) {
			err = queue(name, l.HistoryFile(timeline), "")
		}
	}
	for at := max(mark.Segment, l.Files.Start()); l.segmentEnd(at) <= l.End && err == nil; at = l.segmentEnd(at) {
		name := l.segmentName(at)
		if !lacks(mark.Segments, uint64((at-mark.Segment)/wal.LSN(l.Size)), l.owner(at), name) {
			continue
		}
		var content []byte
		if content, err = q.SoundSegment(l, at); errors.Is(err, ErrDamaged) {
			h.Damaged, err = name, nil
		} else if err == nil {
			err = queue(name, content, l.Files.Path(at))
		}
	}
	if err != nil {
		return err
	}
	// Even with nothing queued, the archive lacks the last segment.
	h.KeepsWAL, err = q.Home.KeepWAL(ctx, q.Data, uint64(l.End-min(l.End, mark.Segment)))
	return err
}

// QueueTail queues the segments that a primary's server finished beyond its replica's log, which its guard never queued.
// Only the server's recovery shows which those are, so it comes after that.
func (h *Handback) QueueTail(ctx context.Context, q Queue, l Log) error {
	start, err := q.Home.ReadStart(ctx, q.Data)
	files := wal.Files{Size: l.Size, Timeline: start.Timeline}
	for at := l.Stored.Segment; err == nil && l.segmentEnd(at) <= start.Checkpoint; at = l.segmentEnd(at) {
		name := files.Name(at)
		if queued, _ := q.Home.Exists(q.sparePath(name)); queued || !q.awaitsArchive(name) { // in doubt, it is queued again
			continue
		}
		var content []byte
		if content, err = q.Home.ReadFile(q.path(name)); err == nil {
			h.Queued++
			err = errors.Join(q.Home.Put(q.statusPath(name, ready), nil), q.keepSpare(name, content, ""))
		}
	}
	return err
}

// awaitsArchive reports whether a primary has a file of its own timeline that it has not archived, queued or not.
func (q Queue) awaitsArchive(name string) bool {
	archived, _ := q.is(name, done) // in doubt, it is queued
	present, _ := q.holds(name)
	return present && !archived
}

// sparePath is beside the data directory, and so stays behind when that is moved out.
func (q Queue) sparePath(name string) string {
	return filepath.Join(filepath.Dir(q.Data), asidePath(name))
}

// keepSpare leaves a copy of a queued file with what remains of the replica, since a server that is not archiving drops its queue
// at a checkpoint. A link to the log's own file takes no more room, and nothing will write to that again.
func (q Queue) keepSpare(name string, content []byte, logged string) error {
	spare := q.sparePath(name)
	if err := errors.Join(q.Home.MkdirAll(filepath.Dir(spare), 0o755), q.Home.RemoveAll(spare)); err != nil {
		return err
	}
	if has, err := os.ReadFile(logged); err != nil || !bytes.Equal(has, content) {
		return q.Home.Put(spare, content)
	}
	return errors.Join(os.Link(logged, q.Home.Path(spare)), q.Home.Sync(filepath.Dir(spare)))
}

package postgres

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// maxUnsynced keeps the part of a primary's log that only pg_wal has on disk
	// well within what the server keeps there.
	maxUnsynced = server.KeptWAL / 2
	// maxEarly bounds how far the log runs ahead of a stream that has stopped.
	maxEarly    = 4 << 20
	recentBytes = 256 << 10
)

// intake fills a primary's log, for as long as its server runs. The server streams WAL only once
// it has synced it, so commits may also be read early, from pg_wal, and followers
// sync them while the server does. An early record is not durable, and so can't
// be committed, until the stream has brought the same bytes, or the log has been synced for the gate (gated.go).
type intake struct {
	e    *Engine
	log  *wal.Log
	pace earlyPace

	mu sync.Mutex
	// early is the end of the log, which the stream has yet to bring, and awaited is since when the stream has brought none of it.
	early   []byte
	awaited time.Time
	// inspected is the end of the last record that inspect has seen.
	inspected wal.LSN
	drawing   wal.Drawing
	code      wal.Code
	version   int
	// harm is why the log takes nothing more.
	harm error
}

// majorVersion needs mu.
func (in *intake) majorVersion() int {
	if in.version == 0 {
		in.version = in.e.home.Version(currentData)
	}
	return in.version
}

// flushed is where the stream continues.
func (in *intake) flushed() wal.LSN {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.log.End() - wal.LSN(len(in.early))
}

// takeFlushed takes the stream's next records, and waits out a suspension if any
// are new to the log. The stream has got as far as received.
func (in *intake) takeFlushed(ctx context.Context, records []byte, received wal.LSN) (err error) {
	for {
		if records, err = in.takeSome(records, received); err != nil || len(records) == 0 {
			return err
		}
		if err := in.e.await(ctx, func() bool { return !in.e.relaying.suspended }); err != nil {
			return err
		}
	}
}

func (in *intake) suspended() (suspended bool) {
	in.e.get(func() { suspended = in.e.relaying.suspended })
	return suspended
}

// takeSome returns the records that a suspension keeps out of the log.
func (in *intake) takeSome(records []byte, received wal.LSN) (left []byte, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	known := min(len(records), len(in.early))
	if !bytes.Equal(records[:known], in.early[:known]) {
		in.e.announce(func() { in.e.disk = api.Disk_DISK_DAMAGED })
		return nil, fmt.Errorf("%w: the server's stream differs from its files before %s", wal.ErrInvalid, received)
	}
	fresh := records[known:]
	if len(fresh) > 0 && in.suspended() {
		fresh, left, received = nil, fresh, 0
	}
	if err := in.screen(fresh); err != nil {
		return nil, err
	}
	in.inspect(records[:len(records)-len(left)], in.log.End()-wal.LSN(len(in.early)))
	if err := in.store(fresh); err != nil {
		return nil, err
	}
	in.early = in.early[:copy(in.early, in.early[known:])]
	if commits := in.publish(fresh, received); known > 0 {
		in.pace.noteSync(in.syncTook())
		in.awaited = time.Now()
	} else if commits {
		in.pace.noteSync(0)
	}
	if in.log.End()-in.log.Synced() > maxUnsynced {
		return left, in.log.Sync()
	}
	return left, nil
}

// syncTook is how long the stream has taken to bring what was read early. That says nothing of the disk if the gate read it, and is then 0.
func (in *intake) syncTook() (took time.Duration) {
	in.e.get(func() {
		if !in.e.relaying.gated {
			took = time.Since(in.awaited)
		}
	})
	return took
}

// screen keeps the image of a harmed page out of the log, with all that follows. The server's own WAL has it, so no successor may use this disk.
func (in *intake) screen(records []byte) error {
	if in.harm == nil {
		if in.harm = in.e.files.CheckImages(in.e.life, in.log.Size, records, in.log.End()); in.harm != nil {
			in.e.opts.Log.Error("the disk has lost a write, so this replica's data will be replaced", "error", in.harm)
			in.e.announce(func() { in.e.disk = api.Disk_DISK_DAMAGED })
		}
	}
	return in.harm
}

// store needs no sync, since pg_wal has the records. Only a long one gets that, as it goes.
func (in *intake) store(records []byte) error {
	if len(wal.TrimZeros(records)) <= wal.LongAppend {
		return in.log.Append(records)
	}
	return in.log.AppendSynced(records, func() { in.e.get(func() { in.e.relaying.steps++ }) })
}

// takeEarly adds the commits that the server has written since the end of the log.
func (in *intake) takeEarly(tail *wal.Tail) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	var suspended, gated bool
	if in.e.get(func() { suspended, gated = in.e.relaying.suspended, in.e.relaying.gated }); gated {
		in.e.commits.NoteWrite() // the gate has read the commits that anyone waits for
	}
	if len(in.early) > maxEarly || suspended || gated {
		return nil
	}
	records, err := tail.Commits(in.log.End())
	if err != nil || len(records) == 0 {
		in.e.commits.NoteWrite()
		return err
	}
	if err := in.screen(records); err != nil {
		return err
	}
	if err := in.log.Append(records); err != nil {
		return err
	}
	if len(in.early) == 0 {
		in.awaited = time.Now()
	}
	in.early = append(in.early, records...)
	in.publish(records, 0)
	return nil
}

// publish tells the engine of the records that have just been appended, and reports whether they commit anything.
func (in *intake) publish(appended []byte, received wal.LSN) bool {
	e, end := in.e, in.log.End()
	at := end - wal.LSN(len(appended))
	in.code.Take(in.log.Size, appended, at, in.majorVersion, e.front.Code.Note)
	if newest, changed := in.code.Changed(); changed {
		e.front.Code.Restamp(newest)
	}
	drawn, commits := in.drawing.Last(in.log.Size, appended, at)
	e.announceWrite(func() {
		r := &e.relaying
		if len(r.recent) > recentBytes && len(appended) > 0 {
			r.recent = nil
		}
		if len(appended) > recentBytes/3 { // Followers of a bulk load are further behind than this would reach.
			r.recent, appended = nil, nil
		}
		e.end, r.recent, r.drawn = end, append(r.recent, appended...), max(r.drawn, drawn)
		r.drawing, r.commits = in.drawing, r.commits.After(e.commit).With(commits...)
		if len(commits) > 0 {
			r.changed = commits[len(commits)-1].End
		}
		r.flushed, r.received = end-wal.LSN(len(in.early)), max(r.received, received)
	})
	return len(commits) > 0
}

// inspect shows the newsroom a primary's records, which begin at the boundary at, before they can be acknowledged.
// It passes over those that it has seen.
func (in *intake) inspect(records []byte, at wal.LSN) {
	end := at + wal.LSN(len(records))
	if end <= in.inspected {
		return
	}
	from := max(at, in.inspected)
	records, at, in.inspected = records[from-at:], from, end
	newsroom{in.e}.inspect(in.log.Size, records, at)
}

package rebuild

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// A server writes pages long after their records, so its files seldom show anything of a short tail that no other replica has. They
// are then as a crash just before that tail could have left them, and it is enough to take the tail out of the server's own WAL.
// journal/rejoin-without-rewind.md has the argument.

// The log follows nobody while a tail is looked at, so a larger tail or a slower look is left to a rewind.
const longestShed, shedPatience = 64 << 20, 2 * time.Second

// tail is the part of the log, from a boundary on, that is about to be cut and that the server's data may reflect.
type tail struct {
	at, end wal.LSN
	files   wal.Files
	log     *wal.Log
	traces  wal.Traces
}

// readTail fails if the records from a boundary on are such that only a rewind can undo them.
func (r *Rebuilder) readTail(at wal.LSN) (*tail, error) {
	v := r.opts.Replica.Snapshot()
	t := &tail{at: at, end: v.ReplayLimit, log: v.Log, files: wal.Files{Dir: r.serverWAL(), Size: v.Log.Size, Timeline: v.TimelineAt(at)}}
	return t, walkTail(v, at, func(records []byte, at wal.LSN) error { return t.traces.Note(v.Log.Size, records, at) })
}

func walkTail(v Snapshot, at wal.LSN, visit func(records []byte, at wal.LSN) error) error {
	if v.ReplayLimit-at > longestShed || v.TimelineAt(v.ReplayLimit) != v.TimelineAt(at) {
		return errors.New("it is long, or begins a timeline")
	}
	for at < v.ReplayLimit {
		records, err := v.Log.Records(at, v.ReplayLimit, readBytes)
		if err == nil {
			err = visit(records, at)
		}
		if err != nil {
			return err
		}
		at += wal.LSN(len(records))
	}
	return nil
}

// MayInterrupt fails if the server should go on running while the tail after a boundary is cut. Its files are checked at each start,
// and one that the tail has shortened would then pass for damaged, which costs a whole copy.
func (r *Rebuilder) MayInterrupt(at wal.LSN) error {
	v := r.opts.Replica.Snapshot()
	return walkTail(v, at, func(records []byte, at wal.LSN) error {
		if v.Log.Size.Shortens(records, at) {
			return errors.New("it drops or truncates a file")
		}
		return nil
	})
}

// Shed takes the tail after a boundary out of the stopped server's data, or says why that takes a rewind. The log must still have the tail, since the
// data may then stop at any step: it fits the log with the tail at each, and also fits the log without it after the last.
func (r *Rebuilder) Shed(ctx context.Context, at wal.LSN) error {
	ctx, cancel := context.WithTimeout(ctx, shedPatience)
	defer cancel()
	t, err := r.readTail(at)
	if err != nil {
		return err
	}
	home := r.opts.Home
	start, err := home.ReadStart(ctx, r.opts.Data)
	if err != nil {
		return err
	}
	if err := r.checkUnmarked(ctx, t, start); err != nil {
		return err
	}
	// With no such point, the server replays all of its own WAL before it counts as consistent.
	if start.Reached != 0 {
		if err := home.SetReached(r.opts.Data, t.at, t.files.Timeline); err != nil {
			return err
		}
	}
	return r.eraseWAL(t)
}

func (r *Rebuilder) checkUnmarked(ctx context.Context, t *tail, start server.Start) error {
	switch left := r.left.Load(); {
	case start.Copied || start.InBackup:
		return errors.New("the data is a copy that has yet to become consistent")
	case start.Checkpoint >= t.at:
		return errors.New("its checkpoint is in the tail")
	case start.Reached > t.at && (left == nil || *left != leftCheckpoint{t.log, start.Checkpoint}):
		// Replay puts an image over each page that was written since the last checkpoint. One that a restartpoint wrote gets none.
		return errors.New("a restartpoint may have stored hints that a commit of the tail is visible")
	}
	if more, err := t.files.Size.ChangesAfter(t.files.Dir, t.end); more || err != nil {
		return errors.Join(errors.New("the server has WAL that the log lacks"), err)
	}
	for _, name := range r.segmentsOf(t) {
		marks, _ := fs.Glob(r.opts.Home.FS(), filepath.Join(filepath.Dir(name), "archive_status", filepath.Base(name)+"*")) // the pattern is sound
		if len(marks) > 0 {
			return fmt.Errorf("it has %s", marks[0])
		}
	}
	files, err := r.opts.Home.OpenFiles(ctx, r.opts.Data)
	if err != nil {
		return err
	}
	return files.CheckUnmarked(ctx, t.traces, t.at)
}

// segmentsOf names the server's files that may hold a tail, or the head of a record after it.
func (r *Rebuilder) segmentsOf(t *tail) (names []string) {
	for at := t.files.Size.Floor(t.at); at <= t.end; at += wal.LSN(t.files.Size) {
		names = append(names, filepath.Join(r.opts.Data, "pg_wal", t.files.Name(at)))
	}
	return names
}

// eraseWAL durably makes the server's own WAL end where a tail begins.
func (r *Rebuilder) eraseWAL(t *tail) error {
	home, names, first := r.opts.Home, r.segmentsOf(t), t.files.Size.Floor(t.at)
	if t.at > first {
		end := min((t.end+wal.PageSize)&^(wal.PageSize-1), first+wal.LSN(t.files.Size))
		file, err := home.OpenFile(names[0], os.O_WRONLY, 0)
		if err == nil {
			_, err = file.WriteAt(make([]byte, end-t.at), int64(t.at-first))
			err = errors.Join(err, file.Sync(), file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // the log may be ahead of the server's WAL
			return err
		}
		if names = names[1:]; len(names) == 0 {
			return nil
		}
	}
	for _, name := range names {
		if err := home.RemoveAll(name); err != nil {
			return err
		}
	}
	return home.Sync(filepath.Dir(names[0]))
}

// leftCheckpoint is the last that a server had made when it stopped being the primary of a log.
type leftCheckpoint struct {
	log *wal.Log
	at  wal.LSN
}

// NoteTermEnd is called once a primary's server has stopped, and before it starts as a standby.
func (r *Rebuilder) NoteTermEnd(ctx context.Context) {
	if start, err := r.opts.Home.ReadStart(ctx, r.opts.Data); err == nil { // with no note, a tail that it replays takes a rewind
		r.left.Store(&leftCheckpoint{r.opts.Replica.Snapshot().Log, start.Checkpoint})
	}
}

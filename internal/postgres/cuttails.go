package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/postgres/wal"
)

const (
	cutDir = "cut"
	// keptCuts is how many tails stay there for the operator.
	keptCuts = 8
)

// cutTails keeps the tails that have been cut from the log, for an operator to read.
type cutTails struct {
	home *server.Dir
	log  *slog.Logger
}

// keep writes the segments that hold the tail under PostgreSQL's names, for pg_waldump.
func (c cutTails) keep(v view, at wal.LSN) error {
	last := v.eraAt(v.end)
	dir := fmt.Sprintf("%s/term-%d-from-%016X", cutDir, last.Term, uint64(at))
	c.dropOld()
	if err := c.home.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	side := wal.Files{Dir: c.home.Path(dir), Size: v.SegmentSize, Timeline: last.Timeline}
	for segment := side.Size.Floor(at); segment < v.end; segment += wal.LSN(side.Size) {
		content, err := v.log.Read(segment, min(v.end, segment+wal.LSN(side.Size)))
		if err != nil {
			return err
		}
		path := side.Path(segment)
		if err := errors.Join(os.WriteFile(path, content, 0o600), os.Truncate(path, int64(side.Size))); err != nil {
			return err
		}
	}
	return errors.Join(c.home.SyncTree(dir), c.home.Sync(cutDir), c.home.Sync("."))
}

// dropOld makes room for one more. A failure must not hold up a cut.
func (c cutTails) dropOld() {
	tails, _ := fs.Glob(c.home.FS(), cutDir+"/term-*") // the pattern is sound
	made := map[string]time.Time{}
	for _, tail := range tails {
		if info, err := c.home.Stat(tail); err == nil {
			made[tail] = info.ModTime()
		}
	}
	slices.SortFunc(tails, func(a, b string) int { return made[a].Compare(made[b]) })
	for _, tail := range tails[:max(0, len(tails)+1-keptCuts)] {
		if err := c.home.RemoveAll(tail); err != nil {
			c.log.Warn("an old tail of the log was not removed", "error", err)
		}
	}
}

// shedTail takes the records after a boundary out of the server's data, if that needs no rewind, and then lowers the replay limit to it.
// It stops a server that may have replayed them, and the result starts that again. The caller holds changing.
func (r runner) shedTail(at wal.LSN) (resume func()) {
	e, began := r.e, time.Now()
	if v := e.look(); at >= v.replayLimit || v.Data != sound || v.Led {
		return func() {}
	}
	err := e.rebuilder.MayInterrupt(at)
	if resume = func() {}; err == nil {
		resume = r.interrupt()
		err = e.rebuilder.Shed(e.life, at)
	}
	if err != nil {
		e.opts.Log.Info("the tail that is cut takes a rewind", "why", err)
		return resume
	}
	e.set(func() { e.replayLimit = at })
	e.opts.Log.Info("the tail that is cut needs no rewind", "took", time.Since(began))
	return resume
}

// interrupt kills the server, in a way that counts neither as a fault nor as the repair of one.
func (r runner) interrupt() (resume func()) {
	e := r.e
	var fault supervisor.Fault
	var starts supervisor.Starts
	e.get(func() { fault, starts = e.server.fault, e.starts })
	e.front.Drop()
	e.supervision.stop()
	e.set(func() { e.server, e.starts = serverState{fault: fault}, starts })
	return func() { e.supervision.start(e.life, r.supervise) }
}

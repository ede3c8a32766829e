package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// status ends the name of an empty file in pg_wal/archive_status. Those that are ready are the archiver's queue.
type status string

const ready, done status = ".ready", ".done"

// Queue is a server's pg_wal, as its archiver sees it.
type Queue struct {
	Home *server.Home
	// Data is the server's data directory, within Home.
	Data string
}

func (q Queue) path(name string) string { return filepath.Join(q.Data, "pg_wal", name) }

func (q Queue) statusDir() string { return q.path("archive_status") }

func (q Queue) statusPath(name string, s status) string {
	return filepath.Join(q.statusDir(), name+string(s))
}

// segments returns pg_wal's files of the timeline that owns a segment.
func (q Queue) segments(l Log, start wal.LSN) wal.Files {
	return wal.Files{Dir: q.Home.Path(q.path("")), Size: l.Size, Timeline: l.owner(start)}
}

func (q Queue) holds(name string) (bool, error) { return q.Home.Exists(q.path(name)) }

func (q Queue) is(name string, s status) (bool, error) { return q.Home.Exists(q.statusPath(name, s)) }

// setStatus gives a file a status in place of the other, if it has that.
func (q Queue) setStatus(name string, from, to status) error {
	err := q.Home.Rename(q.statusPath(name, from), q.statusPath(name, to))
	if errors.Is(err, fs.ErrNotExist) {
		if err = q.Home.WriteFile(q.statusPath(name, to), nil, 0o600); err == nil {
			err = q.Home.Give(q.statusPath(name, to))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // the server has dealt with it already
	}
	return err
}

// Add puts a file of pg_wal in the queue, even if it has been archived.
func (q Queue) Add(name string) error { return q.setStatus(name, done, ready) }

// Withdraw marks a file of pg_wal as archived, whether or not it is in the queue.
func (q Queue) Withdraw(name string) error { return q.setStatus(name, ready, done) }

// addOnce passes over a file that is queued, archived or gone. Each checkpoint asks again for those that have no status yet.
func (q Queue) addOnce(name string) error {
	// This is the order in which the archiver renames, so a status can't slip between the two looks.
	for _, s := range []status{ready, done} {
		if known, err := q.is(name, s); known || err != nil {
			return err
		}
	}
	if present, err := q.holds(name); !present {
		return err
	}
	return q.Add(name)
}

// BeforePromotion marks as done what a standby has in pg_wal, since another primary may have archived it, and Lead
// offers the rest again. That also keeps the server from archiving a .partial segment, whose name two
// promotions can share. Only segments that no log or mark accounts for stay queued.
func (a *Archive) BeforePromotion() error {
	q, l := a.Queue, a.replica.Log()
	files, err := fs.ReadDir(q.Home.FS(), q.path(""))
	if err != nil {
		return err
	}
	statuses, err := fs.ReadDir(q.Home.FS(), q.statusDir())
	if err != nil {
		return err
	}
	has := map[string]bool{}
	for _, status := range statuses {
		has[status.Name()] = true
	}
	accountedFrom := l.Files.Start()
	if a.Mark().Kept() {
		accountedFrom = min(accountedFrom, l.Size.Floor(l.Origin))
	}
	for _, file := range files {
		name := file.Name()
		_, start, segment := l.Size.ParseName(name)
		accounted := !segment || start >= accountedFrom
		unmarked := segment && start < l.End && !has[name+string(done)]
		if accounted && (unmarked || has[name+string(ready)]) {
			err = errors.Join(err, q.Withdraw(name))
		}
	}
	return err
}

// archiver is the server's process that runs archive_command.
type archiver struct {
	process *os.Process
	woken   time.Time
}

// archiverReport names the file on which it last failed, and when.
type archiverReport struct{ failed, failedAt string }

func (a *archiver) ask(ctx context.Context, session *server.Session) (archiverReport, error) {
	row, err := session.Row(ctx, `select last_failed_wal, last_failed_time,
		(select pid from pg_stat_activity where backend_type = 'archiver') from pg_stat_archiver`)
	if err != nil {
		return archiverReport{}, err
	}
	if pid, none := strconv.Atoi(row[2]); none == nil && (a.process == nil || a.process.Pid != pid) {
		a.process, err = os.FindProcess(pid)
	}
	return archiverReport{row[0], row[1]}, err
}

// wake has it look at its queue, which it otherwise does once a minute.
func (a *archiver) wake() {
	if a.woken = time.Now(); a.process != nil {
		_ = a.process.Signal(syscall.SIGUSR1) // a new one looks as it starts
	}
}

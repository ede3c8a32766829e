package postgres

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strconv"
	"syscall"
	"time"

	"cellmend/internal/postgres/server"
)

// archiveStatus ends the name of an empty file. Those that are ready are the archiver's queue.
type archiveStatus string

const (
	ready, done archiveStatus = ".ready", ".done"
	statusDir                 = serverWALDir + "/archive_status"
)

func statusPath(name string, status archiveStatus) string {
	return statusDir + "/" + name + string(status)
}

func (e *Engine) exists(name string) (bool, error) {
	_, err := e.home.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// setStatus gives a file a status in place of the other, if it has that.
func (e *Engine) setStatus(name string, from, to archiveStatus) error {
	err := e.home.Rename(statusPath(name, from), statusPath(name, to))
	if errors.Is(err, fs.ErrNotExist) {
		if err = e.home.WriteFile(statusPath(name, to), nil, 0o600); err == nil {
			err = e.home.Give(statusPath(name, to))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // the server has dealt with it already
	}
	return err
}

// queueOnce passes over a file that is queued, archived or gone. Each checkpoint asks again for those that have no status yet.
func (e *Engine) queueOnce(name string) error {
	if known, err := hasStatus(e.home, name); known || err != nil {
		return err
	}
	if present, err := e.exists(serverWALDir + "/" + name); !present {
		return err
	}
	return e.setStatus(name, done, ready)
}

// hasStatus looks in the order in which the archiver renames.
func hasStatus(home *server.Home, name string) (bool, error) {
	for _, status := range []archiveStatus{ready, done} {
		if _, err := home.Stat(statusPath(name, status)); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}

// clearArchiveQueue marks as done what a standby that is about to be promoted has
// in pg_wal, since another primary may have archived it, and arrears offers the rest
// again. That also keeps the server from archiving a .partial segment, whose name two
// promotions can share. Only segments that no log or mark accounts for stay queued.
func (e *Engine) clearArchiveQueue(v view) error {
	files, err := fs.ReadDir(e.home.FS(), serverWALDir)
	if err != nil {
		return err
	}
	statuses, err := fs.ReadDir(e.home.FS(), statusDir)
	if err != nil {
		return err
	}
	has := map[string]bool{}
	for _, status := range statuses {
		has[status.Name()] = true
	}
	accounted := v.log.Start()
	if v.archived.kept() {
		accounted = v.SegmentSize.Floor(v.Eras[0].Begin)
	}
	for _, file := range files {
		name := file.Name()
		_, start, segment := v.SegmentSize.ParseName(name)
		if segment && start >= accounted && start < v.end && !has[name+string(done)] || has[name+string(ready)] && (!segment || start >= accounted) {
			err = errors.Join(err, e.setStatus(name, ready, done))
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

package server

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"cellmend/internal/sched"
)

const loginPoll = 5 * time.Millisecond

// Privately starts a server on the data of a primary that has stopped or crashed, lends use a session, and shuts the server down.
// Only the guard can reach it. It runs no worker and no vacuum, archives nothing, and keeps all of its WAL.
func (l *Launcher) Privately(ctx context.Context, data string, use func(context.Context, *Session) error) error {
	pinned, restore, err := l.readyAlone(ctx, data)
	if err != nil {
		return err
	}
	defer restore()
	// With archive_mode as it is and no way to archive, each finished file is still queued.
	arguments := append(l.arguments(data, slices.Concat(inert(l.Version(data)), pinned, []string{"archive_command=", "archive_library="})), "-b")
	running, end := context.WithCancel(ctx)
	var using sync.WaitGroup
	var used bool
	using.Go(func() {
		defer end()
		if err = l.connector.AwaitLogin(running); err != nil {
			return
		}
		session := l.connector.NewSession()
		defer session.Close()
		err = use(running, session)
		used = err == nil
	})
	ended := l.runServer(running, data, syscall.SIGINT, arguments, func(string) {})
	stoppedEarly := running.Err() == nil
	end()
	if using.Wait(); used {
		// What use has done is in no synced WAL until the shutdown.
		if control, err := l.ReadControl(ctx, data); err != nil || !control.Stopped {
			return errors.Join(errors.New("the server did not shut down"), err, ended)
		}
	}
	if stoppedEarly {
		return fmt.Errorf("the server has ended: %w", ended)
	}
	return err
}

// AwaitLogin returns once a server that has just been started takes the guard's sessions.
func (c *Connector) AwaitLogin(ctx context.Context) error {
	for {
		conn, err := c.Connect(ctx, Local)
		switch {
		case err == nil:
			return conn.Close(ctx)
		case Refuses(err):
			return OwnWords(err)
		case LockedOut(err) != nil:
			return LockedOut(err)
		case !sched.Rest(ctx, loginPoll):
			return context.Cause(ctx)
		}
	}
}

// readyAlone prepares a stopped server's data for a run with no replica, and returns the settings that such a run must have.
func (l *Launcher) readyAlone(ctx context.Context, data string) (pinned []string, restore func(), err error) {
	control, err := l.controlFields(ctx, data)
	if err = errors.Join(err, l.RemoveAll(filepath.Join(data, "postmaster.pid"))); err != nil {
		return nil, nil, err
	}
	// A setting that awaits a restart must not reach the WAL from here: no standby can replay past wal_level=minimal.
	// Nor may its checkpoint remove what is queued for the archive, as it would with archive_mode off.
	pinned = []string{"wal_level=" + control["wal_level setting"], "wal_keep_size=1000TB",
		"exit_on_error=off", "log_min_error_statement=panic", "log_statement=none", "log_min_duration_statement=-1"}
	for _, limit := range sharedLimits {
		pinned = append(pinned, limit.setting+"="+control[limit.field])
	}
	if _, missing := l.Stat(configFile); missing == nil {
		return pinned, func() {}, nil
	}
	return pinned, func() { _ = l.Remove(configFile) }, l.WriteSettings(data, nil) // a start writes it anew
}

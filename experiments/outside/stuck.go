package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// A standby's two processes, as pg_stat_activity names them.
const replayer, walReceiver = "startup", "walreceiver"

// stuckLimit allows a busy machine's restart after the 2.5 s, and is short of the 10 s for a receiver that only stands still.
const stuckLimit = 8 * time.Second

// stick stops one of a standby's processes while it says that it waits for WAL. One that is caught at work
// looks like a wait for a disk, so it is let go and stopped again.
func (f *fleet) stick(ctx context.Context, p process, backend string) (thaw func(), err error) {
	from := " FROM pg_stat_activity WHERE backend_type = '" + backend + "'"
	err = await(ctx, time.Now(), func(ctx context.Context) error {
		text, err := f.ask(ctx, p, "SELECT pid"+from)
		pid, _ := strconv.Atoi(text)
		if pid <= 0 {
			return errors.Join(fmt.Errorf("%s has no %s", p.Name, backend), err)
		}
		child, err := os.FindProcess(pid)
		if err != nil {
			return err
		}
		// By then the guard may have ended it.
		thaw = func() { _ = child.Signal(syscall.SIGCONT) }
		if err := child.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
		waits, err := f.ask(ctx, p, "SELECT wait_event"+from)
		if waits != "RecoveryWalStream" && waits != "WalReceiverMain" {
			thaw()
			return errors.Join(fmt.Errorf("%s's %s waits for %q", p.Name, backend, waits), err)
		}
		return nil
	})
	return thaw, err
}

// catchesUp waits until a follower has a write that is sent from now on.
func (f *fleet) catchesUp(ctx context.Context, p process) (time.Duration, error) {
	began := time.Now()
	w, err := f.written(ctx, p.Shard, began)
	if err == nil {
		err = await(ctx, began, func(ctx context.Context) error { return f.follows(ctx, p, w) })
	}
	return time.Since(began), err
}

// mark leaves a setting on one replica, which a rewind or a copy would take away.
func (f *fleet) mark(ctx context.Context, p process) (kept func() (bool, error), err error) {
	mark := fmt.Sprint(p.Name, " at ", time.Now().UnixNano())
	_, err = f.ask(ctx, p, "ALTER SYSTEM SET cluster_name = '"+mark+"'")
	return func() (bool, error) {
		marks, err := f.ask(ctx, p, "SELECT count(*) FROM pg_file_settings WHERE setting = '"+mark+"'")
		return marks == "1", err
	}, err
}

// restartStuck sticks each follower once, and then the first again after each start.
func (f *fleet) restartStuck(ctx context.Context) error {
	return f.duringOutage(ctx, "freeze", func() error {
		return f.eachShard(func(_ int, shard string) error {
			_, followers, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			for n, backend := range []string{walReceiver, replayer} {
				copied, err := f.restart(ctx, followers[n], backend)
				if err != nil {
					return err
				}
				f.verdict.expect(stuckRestarted, !copied, "%s was copied for one stuck %s", followers[n].Name, backend)
			}
			// The first of these then comes over 5 s after a start.
			sleep(ctx, 6*time.Second)
			times := 0
			for copied := false; !copied && times < 5; times++ {
				if copied, err = f.restart(ctx, followers[0], replayer); err != nil {
					return err
				}
			}
			f.verdict.expect(stuckCopied, times == 3 || times == 4, "%s was copied after %d stuck replays, or never", followers[0].Name, times)
			return nil
		})
	})
}

func (f *fleet) restart(ctx context.Context, p process, backend string) (copied bool, err error) {
	kept, err := f.mark(ctx, p)
	if err != nil {
		return false, err
	}
	thaw, err := f.stick(ctx, p, backend)
	if err != nil {
		return false, err
	}
	defer thaw()
	took, err := f.catchesUp(ctx, p)
	f.verdict.expect(repaired, err == nil, "a stuck %s: %v", backend, err)
	f.verdict.expect(stuckRestarted, err == nil && took < stuckLimit, "%s's %s, after %v: %v", p.Name, backend, took, err)
	f.notef("    %s, %s: %.1f s", p.Name, backend, took.Seconds())
	if err != nil {
		return false, err
	}
	same, err := kept()
	return !same, err
}

// blockReplay makes a standby's replay wait for a reader's lock or snapshot. The reader's session is the caller's to close.
func (f *fleet) blockReplay(ctx context.Context, p process, snapshot bool) (*postgresDB, error) {
	hold, conflict := "BEGIN; LOCK bulk IN ACCESS SHARE MODE", []string{"TRUNCATE bulk"}
	if snapshot {
		hold = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM bulk"
		conflict = []string{"INSERT INTO bulk VALUES ('')", "DELETE FROM bulk", "VACUUM (TRUNCATE false) bulk, counters"}
	}
	reader := f.openPostgres(p.Addr)
	for _, sql := range []string{"ALTER SYSTEM SET max_standby_streaming_delay = -1", "SELECT pg_reload_conf()"} {
		if _, err := f.ask(ctx, p, sql); err != nil {
			return reader, err
		}
	}
	if err := reader.connect(ctx); err != nil {
		return reader, err
	}
	if _, err := reader.conn.Exec(ctx, hold); err != nil {
		return reader, err
	}
	for _, sql := range conflict {
		if _, err := f.askPrimary(ctx, p.Shard, sql); err != nil {
			return reader, err
		}
	}
	return reader, f.awaitTrue(ctx, p, "SELECT wait_event IN ('relation', 'RecoveryConflictSnapshot') FROM pg_stat_activity WHERE backend_type = 'startup'")
}

// waitForQueries holds replay for longer than any rule that restarts a server.
func (f *fleet) waitForQueries(ctx context.Context) error {
	return f.eachShard(func(i int, shard string) error {
		_, followers, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		p := followers[i%2]
		reader, err := f.blockReplay(ctx, p, i == 1)
		defer reader.close()
		if err != nil {
			return err
		}
		sleep(ctx, 15*time.Second)
		fault, err := f.faultOf(ctx, p)
		f.verdict.expect(queryWaited, fault.Name == "lagging", "%s has the fault %+v: %v", p.Name, fault, err)
		_, err = reader.conn.Exec(ctx, "COMMIT")
		f.verdict.expect(queryWaited, err == nil, "the reader on %s: %v", p.Name, err)
		return nil
	})
}

// passOverStuck holds up each follower of one primary in turn, so that no order of preference can pass by luck.
func (f *fleet) passOverStuck(ctx context.Context) error {
	return f.eachShard(func(i int, shard string) error {
		how := []string{replayer, walReceiver, "reader"}[i]
		primary, _, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		for n := range 2 {
			if err := errors.Join(f.passOver(ctx, shard, how, n), f.recover(ctx, shard, how)); err != nil {
				return err
			}
			if err := f.switchTo(ctx, primary); err != nil {
				return err
			}
		}
		return nil
	})
}

func (f *fleet) passOver(ctx context.Context, shard, how string, follower int) error {
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	behind, other := followers[follower], followers[1-follower]
	if how == "reader" {
		reader, err := f.blockReplay(ctx, behind, false)
		defer reader.close()
		if err != nil {
			return err
		}
	} else {
		thaw, err := f.stick(ctx, behind, how)
		if err != nil {
			return err
		}
		defer thaw()
	}
	// This is past the 0.5 s that count, and short of the 2.5 s that bring a restart.
	sleep(ctx, 1200*time.Millisecond)
	began := time.Now()
	w, took, err := f.replace(ctx, primary)
	// A second term change can make up for a wrong choice before any client sees it.
	tried, historyErr := f.attempts(ctx, behind, began)
	chosen := slices.ContainsFunc(tried, func(a attempt) bool { return a.Lock == "global" && a.Replica == behind.Name })
	f.verdict.expect(stuckPassed, err == nil && !chosen && w.Via == other.Name && took < 2500*time.Millisecond,
		"%s's %s stood still; it was chosen: %v; after %v: %v: %v", behind.Name, how, chosen, took, w, err)
	return historyErr
}

// replace keeps a primary down, and returns a write that its successor took.
func (f *fleet) replace(ctx context.Context, primary process) (event, time.Duration, error) {
	if err := f.inject(ctx, "keep-down "+primary.Name); err != nil {
		return event{}, 0, err
	}
	began := time.Now()
	w, err := f.written(ctx, primary.Shard, began)
	f.verdict.expect(failsOver, err == nil, "%s: %v", primary.Name, err)
	return w, time.Since(began), err
}

// promoteStuck leaves a failover no standby that can replay, so a promotion must give up.
func (f *fleet) promoteStuck(ctx context.Context) error {
	return f.eachShard(func(i int, shard string) error {
		primary, followers, err := f.roles(ctx, shard)
		if err != nil {
			return err
		}
		for n, backend := range [][]string{{replayer, replayer}, {walReceiver, walReceiver}, {replayer, walReceiver}}[i] {
			thaw, err := f.stick(ctx, followers[n], backend)
			if err != nil {
				return err
			}
			defer thaw()
		}
		if _, err := f.written(ctx, shard, time.Now()); err != nil {
			return err
		}
		_, took, err := f.replace(ctx, primary)
		f.verdict.expect(stuckGivenUp, err == nil && took < 2*stuckLimit, "%s, after %v: %v", shard, took, err)
		f.notef("    %s: %.1f s", shard, took.Seconds())
		return nil
	})
}

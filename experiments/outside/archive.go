package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// archiveCommand is that of docs/postgres-backups.md, less its syncs.
const archiveCommand = "A=DIR; if test -f $A/%f; then cmp -s %p $A/%f; else T=$(mktemp -p $A) && cp %p $T && mv $T $A/%f; fi"

// restoreArchives follows docs/postgres-backups.md for each shard, with every kind of term change between the backup and the restore.
func (f *fleet) restoreArchives(ctx context.Context) error {
	commands := []struct{ mode, command string }{
		{"on", archiveCommand},
		{"always", archiveCommand},
		// This one is slow, so that each term ends with files still to archive.
		{"on", "A=DIR; sleep 0.5; test ! -f $A/%f && T=$(mktemp -p $A) && cp %p $T && mv $T $A/%f"},
	}
	return f.eachShard(func(i int, shard string) error {
		if err := f.backUp(ctx, shard, commands[i].mode, commands[i].command); err != nil {
			return err
		}
		for _, m := range termChanges() {
			if _, err := f.askPrimary(ctx, shard, "SELECT pg_switch_wal()"); err != nil {
				return err
			}
			if err := errors.Join(m.make(f, ctx, shard), f.recover(ctx, shard, m.name)); err != nil {
				return fmt.Errorf("%s: %w", m.name, err)
			}
		}
		return f.judgeRestore(ctx, shard)
	})
}

// archiveAcrossEpochs has the global store forget some terms, twice, between a backup and its restore.
func (f *fleet) archiveAcrossEpochs(ctx context.Context) error {
	if err := f.eachShard(func(_ int, shard string) error { return f.backUp(ctx, shard, "on", archiveCommand) }); err != nil {
		return err
	}
	for _, fault := range []string{"store-backup", "store-restore", "store-restore"} {
		if err := errors.Join(f.inject(ctx, fault+" global-store"), f.outliveAll(ctx), f.outliveAll(ctx)); err != nil {
			return fmt.Errorf("%s: %w", fault, err)
		}
	}
	return f.eachShard(func(_ int, shard string) error { return f.judgeRestore(ctx, shard) })
}

// inheritArrears fails over while the archive is down, and then brings it back. The first shard's then
// fails every other call at random, and the second's refuses one file for a while.
func (f *fleet) inheritArrears(ctx context.Context) error {
	const (
		flaky      = "A=DIR; test ! -e $A.down && test ! -e $A.%f && test $(od -An -N1 -tu1 /dev/urandom) -lt ODDS && T=$(mktemp -p $A) && cp %p $T && mv $T $A/%f"
		segments   = 16
		patience   = 80 * time.Second
		obstructed = 35 * time.Second
	)
	return f.eachShard(func(i int, shard string) error {
		down := f.archive(shard) + ".down"
		if err := errors.Join(os.WriteFile(down, nil, 0o600), f.backUp(ctx, shard, "on", strings.Replace(flaky, "ODDS", []string{"128", "256", "256"}[i], 1))); err != nil {
			return err
		}
		var owed []string
		for range segments {
			if _, err := f.written(ctx, shard, time.Now()); err != nil {
				return err
			}
			name, err := f.askPrimary(ctx, shard, "SELECT pg_walfile_name(pg_switch_wal() - 1)")
			if err != nil {
				return err
			}
			owed = append(owed, name)
		}
		obstacle := f.archive(shard) + "." + owed[segments/2]
		if i == 1 {
			if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
				return err
			}
		}
		if err := errors.Join(f.recover(ctx, shard, "a backlog"), f.inject(ctx, "disk-empty "+shard+"/primary"), f.recover(ctx, shard, "a lost disk"), os.Remove(down)); err != nil {
			return err
		}
		// An archiver that has failed waits for its next segment, or else for a minute.
		for end := time.Now().Add(patience); len(owed) > 0 && time.Now().Before(end) && sleep(ctx, 3*time.Second); {
			if _, err := f.askPrimary(ctx, shard, "SELECT pg_switch_wal()"); err != nil {
				return err
			}
			if time.Until(end) < patience-obstructed {
				if err := os.RemoveAll(obstacle); err != nil {
					return err
				}
			}
			owed = slices.DeleteFunc(owed, func(name string) bool {
				_, err := os.Stat(filepath.Join(f.archive(shard), name))
				return err == nil
			})
		}
		f.verdict.expect(archiveWhole, len(owed) == 0, "%s never archived %v", shard, owed)
		return nil
	})
}

func (f *fleet) archive(shard string) string { return filepath.Join(f.dir, "archive-"+shard) }

func (f *fleet) backup(shard string) string { return filepath.Join(f.dir, "backup-"+shard) }

// backUp starts archiving, with DIR in the command standing for the archive, and takes a base backup from a standby.
func (f *fleet) backUp(ctx context.Context, shard, mode, command string) error {
	if err := os.Mkdir(f.archive(shard), 0o700); err != nil {
		return err
	}
	command = strings.Replace(command, "DIR", f.archive(shard), 1)
	rows, err := f.ps(ctx, shard)
	for _, p := range rows {
		for _, setting := range []string{"archive_mode = " + mode, "archive_command = '" + command + "'"} {
			if err == nil {
				_, err = f.ask(ctx, p, "ALTER SYSTEM SET "+setting)
			}
		}
	}
	if err != nil {
		return err
	}
	if err := errors.Join(f.inject(ctx, "kill "+shard), f.recover(ctx, shard, "a restart")); err != nil {
		return err
	}
	_, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	return f.tool(ctx, "pg_basebackup", "-d", f.openPostgres(followers[0].Addr).url, "-D", f.backup(shard), "--checkpoint=fast", "--no-sync")
}

// awaitArchive ends the primary's segment, and waits until the archive has that and has stopped growing.
func (f *fleet) awaitArchive(ctx context.Context, shard string) error {
	const quiet = 5 * time.Second
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	last, err := f.ask(ctx, primary, "SELECT pg_walfile_name(pg_switch_wal() - 1)")
	if err != nil {
		return err
	}
	// The archiver's queue says nothing, since it may hold files that the archive has already.
	var files int
	changed := time.Now()
	return await(ctx, time.Now(), func(context.Context) error {
		entries, err := os.ReadDir(f.archive(shard))
		if len(entries) != files {
			files, changed = len(entries), time.Now()
		}
		if _, missing := os.Stat(filepath.Join(f.archive(shard), last)); err != nil || missing != nil || time.Since(changed) < quiet {
			return errors.Join(errors.New("the archive has not caught up"), err, missing)
		}
		return nil
	})
}

// judgeRestore expects every write that was acknowledged before the call, and none that the shard lacks.
func (f *fleet) judgeRestore(ctx context.Context, shard string) error {
	until := time.Now()
	if err := f.awaitArchive(ctx, shard); err != nil {
		f.verdict.expect(archiveWhole, false, "%s: %v", shard, err)
		return err
	}
	backup, archive := f.backup(shard), f.archive(shard)
	settings := fmt.Sprintf("archive_mode = off\nrestore_command = 'cp %s/%%f %%p'\nlisten_addresses = ''\nunix_socket_directories = '%s'\n", archive, backup)
	err := errors.Join(
		os.RemoveAll(filepath.Join(backup, "standby.signal")),
		os.WriteFile(filepath.Join(backup, "recovery.signal"), nil, 0o600),
		os.WriteFile(filepath.Join(backup, "postgresql.auto.conf"), []byte(settings), 0o600),
		os.WriteFile(filepath.Join(backup, "pg_hba.conf"), []byte("local all all scram-sha-256\n"), 0o600))
	if err != nil {
		return err
	}
	defer func() { _ = f.tool(context.WithoutCancel(ctx), "pg_ctl", "stop", "-D", backup, "-m", "immediate") }() // it may not have started
	if err := f.tool(ctx, "pg_ctl", "start", "-D", backup, "-l", backup+".log", "-o", "-p 5440"); err != nil {
		return err
	}
	restored := &postgresDB{url: fmt.Sprintf("host=%s port=5440 dbname=postgres user=%s password=%s", backup, f.user, f.password)}
	defer restored.close()
	err = await(ctx, time.Now(), func(ctx context.Context) error {
		_, k, err := restored.get(ctx, "")
		if err == nil && k != read {
			err = errors.New("the restore is still recovering")
		}
		return err
	})
	if f.verdict.expect(archiveWhole, err == nil, "%s: %v", shard, err); err != nil {
		return err
	}
	values := map[string]int64{}
	for _, key := range f.history.keys(shard) {
		if values[key], err = restored.localGet(ctx, key); err != nil {
			return err
		}
		// The verdict on followers' copies then shows that the shard has all that the restore has.
		f.history.add(event{Kind: localRead, Shard: shard, Key: key, Via: "a restore", Value: values[key], Start: time.Now()})
	}
	for _, w := range f.history.acknowledgedSince(f.began) {
		if w.Shard == shard && w.End.Before(until) {
			f.verdict.expect(archiveWhole, w.times(values[w.Key]) == 1, "the restore lacks %v", w)
		}
	}
	return nil
}

// tool runs one of PostgreSQL's programs: from the PATH, or else from where Debian puts them.
func (f *fleet) tool(ctx context.Context, name string, args ...string) error {
	control, err := exec.LookPath("pg_ctl")
	if err == nil {
		control, err = filepath.EvalSymlinks(control)
	}
	if found, _ := filepath.Glob("/usr/lib/postgresql/*/bin/pg_ctl"); err != nil && len(found) > 0 { // the pattern is valid
		control = found[len(found)-1]
	}
	if out, err := exec.CommandContext(ctx, filepath.Join(filepath.Dir(control), name), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

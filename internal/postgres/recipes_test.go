package postgres

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/server"
)

// recipe returns the shell commands of the page on backups that begin with these words.
func recipe(t *testing.T, first string) string {
	page, err := os.ReadFile("../../docs/postgres-backups.md")
	must(t, err)
	_, rest, found := strings.Cut(string(page), "```sh\n"+first)
	if !found {
		t.Fatalf("the page has no recipe that begins with %q", first)
	}
	rest, _, _ = strings.Cut(rest, "```")
	return first + rest
}

// follow restores to a time by a recipe and starts the copy, in its folder run, which stands for /mnt. It returns what the commands said.
func (p *plain) follow(first string, micros int64) (said string) {
	mnt := p.home.Path("run")
	p.data = mnt + "/restored"
	const raised = " -c max_prepared_transactions=2" // as the page says, since the copy lacks the fleet's settings
	start, _, _ := strings.Cut(recipe(p.t, "echo 'host all"), "psql ")
	script := strings.NewReplacer("/mnt", mnt, "s0001", "s1", "5440", p.port+raised,
		"2027-01-05 14:29:00", time.UnixMicro(micros).UTC().Format("2006-01-02 15:04:05.000000")).Replace(recipe(p.t, first) + start)
	ctx, cancel := context.WithTimeout(p.t.Context(), 2*patience)
	defer cancel()
	err := p.home.RunTool(ctx, server.Tool{
		Program: "sh", Args: []string{"-ec", "cd " + mnt + "; PATH=" + programs(p.t) + ":$PATH\n" + script},
		Line: func(line string) { said += line + "\n" },
	})
	log, unread := p.home.ReadFile("run/restored.log")
	if unread != nil {
		p.t.Fatalf("%v\n%s", err, said)
	}
	return said + string(log)
}

// endsRecoveryWith checks a started copy's rows.
func (p *plain) endsRecoveryWith(rows string) {
	p.t.Helper()
	conn := p.connect()
	eventually(p.t, "the restore ends", func() bool { return query(p.t, conn, "select pg_is_in_recovery()") == "f" })
	if got := query(p.t, conn, listRows); got != rows {
		p.t.Fatalf("the restore has %q, not %q", got, rows)
	}
}

func TestThePagesRecipeRestoresADeclaredBackupAndSparesItsRepository(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
	a.commitTime("first")
	stop()
	switchTo(t, a, b, 2)
	to := b.commitTime("second")
	b.commitTime("wrong")
	b.restoreStep(api.RestoreStep_RESTORE_STEP_ARCHIVE, 0)

	restored := newPlain(t)
	must(t, os.Symlink(repository, restored.home.Path("run/archive")))
	t.Log(restored.follow("PGBACKREST_", to))
	restored.endsRecoveryWith("first second")
	for _, file := range []string{"archive/s1/archive.info", "backup/s1/backup.info"} {
		_, err := os.Stat(repository + "/s1/" + file)
		must(t, err)
	}
}

func TestThePagesRecipeForABaseBackupReachesItsTimeOrFails(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	a, b, stop := newPair(t, append(store.settings("on"), "track_commit_timestamp=on")...)
	backup := store.backUp(a)
	a.commitTime("first")
	awaitMark(t, a)
	mend := store.be("down")
	stop()
	switchTo(t, a, b, 2)
	to := b.commitTime("second")
	fillSegment(t, b.connect(), "wrong")
	restore := func() *plain {
		p := newPlain(t)
		for link, folder := range map[string]string{"run/archive/s1": store.dir, "run/backups/s1": backup.home.Path(".")} {
			must(t, os.MkdirAll(p.home.Path(strings.TrimSuffix(link, "/s1")), 0o755))
			must(t, os.Symlink(folder, p.home.Path(link)))
		}
		t.Log(p.follow("cp -a", to))
		return p
	}
	must(t, backup.home.Rename("data", "2027-01-05"))

	early := restore()
	eventually(t, "the copy says that the archive ends too soon", func() bool {
		log, _ := early.home.ReadFile("run/restored.log") // it is read again
		return strings.Contains(string(log), "recovery ended before configured recovery target was reached")
	})
	mend()
	awaitMark(t, b)
	restore().endsRecoveryWith("first second")
}

package postgres

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"cellmend/internal/backupplan"
	"cellmend/internal/engine"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/server"
	"cellmend/internal/shard"
)

const overridesFile = currentData + "/" + server.OverridesFile

// pretendLibraries has each server take its ICU's version from its own setting test.icu.
const pretendLibraries = `alter function pg_collation_actual_version rename to true_version;
	create function pg_catalog.pg_collation_actual_version(oid) returns text language sql as $$ select coalesce(current_setting('test.icu', true), '1') $$`

// newPairWithOtherICU has a standby whose ICU is not its primary's, and no use for either.
func newPairWithOtherICU(t *testing.T) (a, b *node, stop func()) {
	a, b, stop = newPair(t)
	if a.run("select count(*) from pg_collation where collname = 'sv-x-icu'") == "0" {
		t.Skip("this PostgreSQL has no ICU")
	}
	a.run(pretendLibraries, insert("one"))
	stop()
	b.stop()
	b.settings = append(b.settings, "test.icu=2")
	b.start()
	stop = replicate(a, b)
	b.onceOpen("the standby has compared the libraries", func() bool {
		return b.engine.collation.Verdict().Difference == "ICU (2, not 1)"
	})
	return a, b, stop
}

func TestStandbyWithAnotherICUTakesNoClientsUntilThatIsAccepted(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithOtherICU(t)
	b.shows("one")
	a.run(`create index on t (v collate "en-x-icu")`)
	eventually(t, "the standby says that it can't lead", func() bool { return strings.Contains(b.state().Why(engine.CollationMismatch), "database postgres") })
	if _, err := Dial(t.Context(), b.addr, password); err == nil || !strings.Contains(err.Error(), "ICU (2, not 1)") {
		t.Errorf("a client was told %v", err)
	}
	a.run("alter role all set cellmend.expendable = 'collation'")
	b.shows("one")
	stop()
	switchTo(t, a, b, 2)
	b.run("alter role all reset cellmend.expendable")
	a.onceOpen("the old primary is the one that differs", func() bool { return strings.Contains(a.state().Why(engine.CollationMismatch), "ICU (1, not 2)") })
	if why := b.state().Why(engine.CollationMismatch); why != "" {
		t.Errorf("the new primary says: %s", why)
	}
}

func TestStandbyWithAnotherICULeadsOnlyUnderAWaiver(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithOtherICU(t)
	a.run(`create index on t (v collate "en-x-icu")`)
	stop()
	a.stop()
	if err := b.do(func() error { return b.engine.Lead(2) }); err == nil || !strings.Contains(err.Error(), "ICU (2, not 1)") {
		t.Fatalf("its promotion gave %v", err)
	}
	b.cause.Store(new(shard.WaivedCause))
	failOver(a, b, 3)
	b.shows("one")
}

// noted waits until a standby has replayed a note with a line of settings.
func (n *node) noted(line string) {
	n.t.Helper()
	n.onceOpen("the note has "+line, func() bool {
		overrides, _, _, err := n.engine.settings.Noted(n.t.Context())
		return err == nil && strings.Contains(string(server.OverrideLines(overrides)), line)
	})
}

func TestAlterSystemIsAcknowledgedOnlyOnceAFailoverWouldKeepIt(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	admin := a.connect()
	stop()
	answer := begin(t, admin, "alter system set work_mem = '9MB'")
	a.noted("work_mem")
	if time.Sleep(quiet); len(answer) > 0 {
		t.Fatal("it was acknowledged with no quorum")
	}
	stop = replicate(a, b)
	if <-answer == "error" {
		t.Fatal("it failed")
	}
	query(t, admin, "alter system set archive_timeout = '7min'")
	stop()
	a.stop()
	failOver(a, b, 2)
	if got := b.run("select current_setting('work_mem') || ' ' || current_setting('archive_timeout')"); got != "9MB 7min" {
		t.Errorf("it has %s", got)
	}
}

func TestAlterSystemWaitsForALockOnTheNote(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	admin, locker := a.connect(), a.connect()
	query(t, locker, "begin; comment on tablespace pg_default is 'mine'")
	answer := begin(t, admin, "alter system set work_mem = '9MB'")
	if time.Sleep(quiet); len(answer) > 0 {
		t.Fatal("it was answered with no note")
	}
	query(t, locker, "commit")
	if <-answer == "error" {
		t.Fatal("it failed")
	}
	b.noted("work_mem")
}

func TestFailoverKeepsThePrimarysSettings(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.run("alter system set work_mem = '3MB'", "alter system set deadlock_timeout = '2s'", "alter system set temp_buffers = '9MB'")
	a.run("alter system set deadlock_timeout = '2s'")
	b.noted("deadlock_timeout = '2s'")
	a.run("alter role all set cellmend.expendable = 'maintenance_work_mem'", "alter system set maintenance_work_mem = '99MB'",
		"alter system set work_mem = '9MB'", "alter system set shared_buffers = '17MB'", "alter system set deadlock_timeout = '3s'",
		`alter system set search_path = "it's", public`, "alter system set default_transaction_isolation = serializable")
	b.noted("serializable")
	file, err := a.engine.home.ReadFile(overridesFile)
	must(t, errors.Join(err, a.engine.home.Put(overridesFile, append(file, "max_files_per_process = 'many'\n"...))))
	b.noted("many")
	stop()
	failOver(a, b, 2)
	for name, want := range map[string]string{
		"default_transaction_isolation": "serializable", "search_path": `"it's", public`, "deadlock_timeout": "3s",
		"work_mem": "9MB", "maintenance_work_mem": "64MB", "temp_buffers": "9MB",
	} {
		if got := b.run("show " + name); got != want {
			t.Errorf("%s is %s, not %s", name, got, want)
		}
	}
	if file, err := b.engine.home.Overrides(currentData); err != nil || file["shared_buffers"] != "17MB" || file["max_files_per_process"] != "" {
		t.Errorf("its next start would try %v (%v)", file, err)
	}
	eventually(t, "it says what it has left out", func() bool { return b.alerts("left out for max_files_per_process") })
	b.run("alter system reset max_files_per_process")
	eventually(t, "that has been heard", func() bool { return !b.alerts("left out") })
}

// newPairWithObstacle returns a fenced primary with a setting, and a follower that can't take that over until the obstacle is removed.
func newPairWithObstacle(t *testing.T) (a, b *node, obstacle string) {
	a, b, stop := newPair(t)
	a.run("alter system set default_transaction_isolation = serializable")
	b.noted("serializable")
	stop()
	// The file can't be replaced for a while, which stands for any failure, such as a timeout on a busy machine.
	obstacle = b.engine.home.Path(currentData + "/pgsql_tmp." + server.OverridesFile + ".draft")
	must(t, os.MkdirAll(obstacle+"/in the way", 0o755))
	return a, b, obstacle
}

func TestANewPrimaryTakesNoClientUntilTheLastOnesSettingsAreInForce(t *testing.T) {
	t.Parallel()
	a, b, obstacle := newPairWithObstacle(t)
	clearing := time.AfterFunc(patience, func() { _ = os.RemoveAll(obstacle) })
	defer clearing.Stop()
	failOver(a, b, 2)
	clearing.Reset(2 * time.Second)
	if got := b.run("show default_transaction_isolation"); got != "serializable" {
		t.Errorf("its first client has %s", got)
	}
}

func TestAPrimaryThatCannotTakeOverTheLastOnesSettingsStaysShut(t *testing.T) {
	t.Parallel()
	a, b, obstacle := newPairWithObstacle(t)
	failOver(a, b, 2)
	eventually(t, "it asks to be failed over", func() bool { return strings.Contains(b.state().Why(engine.Unusable), "ALTER SYSTEM") })
	if _, err := b.dial(server.Superuser, ""); err == nil {
		t.Error("it has opened")
	}
	must(t, os.RemoveAll(obstacle))
	if got := b.run("show default_transaction_isolation"); got != "serializable" {
		t.Errorf("its first client has %s", got)
	}
}

func TestOnlyASuperuserGetsInWhileALockHidesTheLastPrimarysSettings(t *testing.T) {
	t.Parallel()
	const alert = "is not in force here yet"
	a, b, stop := newPair(t)
	a.run("create role clerk login password '"+password+"'", "alter system set default_transaction_isolation = serializable")
	b.noted("serializable")
	a.run("begin; lock pg_file_settings; prepare transaction 'p'")
	stop()
	failOver(a, b, 2)
	eventually(t, "it has an alert", func() bool { return b.alerts(alert) })
	conn := b.connect()
	if _, err := b.dial("clerk", ""); err == nil {
		t.Error("it has let a clerk in")
	}
	query(t, conn, "rollback prepared 'p'")
	eventually(t, "the alert has ended", func() bool { return !b.alerts(alert) })
	eventually(t, "the clerk gets in", func() bool { conn, _ = b.dial("clerk", ""); return conn != nil })
	if got := query(t, conn, "show default_transaction_isolation"); got != "serializable" {
		t.Errorf("the clerk has %s", got)
	}
}

func TestFailoverRevivesNoSettingThatWasReset(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	spread := []string{"alter system set work_mem = '9MB'", "alter system set maintenance_work_mem = '99MB'", "alter system set deadlock_timeout = '2s'"}
	a.run(spread...)
	b.run(append(spread, "alter system set deadlock_timeout = '3s'", "select pg_reload_conf()")...)
	b.noted("deadlock_timeout")
	a.run("alter role all set cellmend.expendable = 'maintenance_work_mem'", "alter system reset all")
	b.onceOpen("the note has no settings", func() bool {
		overrides, _, _, err := b.engine.settings.Noted(t.Context())
		return err == nil && len(overrides) == 0
	})
	stop()
	failOver(a, b, 2)
	for name, want := range map[string]string{"work_mem": "4MB", "maintenance_work_mem": "99MB", "deadlock_timeout": "1s"} {
		if got := b.run("show " + name); got != want {
			t.Errorf("%s is %s, not %s", name, got, want)
		}
	}
}

func TestPrimaryThatLosesItsFileOfSettingsResetsNoneElsewhere(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	for _, n := range []*node{a, b} {
		n.run("alter system set work_mem = '9MB'", "select pg_reload_conf()")
	}
	b.noted("work_mem")
	must(t, a.engine.home.Remove(overridesFile))
	b.onceOpen("the note has no settings", func() bool {
		overrides, _, _, err := b.engine.settings.Noted(t.Context())
		return err == nil && len(overrides) == 0
	})
	stop()
	failOver(a, b, 2)
	if got := b.run("show work_mem"); got != "9MB" {
		t.Errorf("it has %s", got)
	}
}

func TestFailoverKeepsNoSettingThatShutsClientsOut(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("alter system set work_mem = '9MB'", "alter system set session_preload_libraries = missing")
	b.noted("missing")
	stop()
	failOver(a, b, 2)
	if got := b.run("select current_setting('session_preload_libraries') || current_setting('work_mem')"); got != "9MB" {
		t.Errorf("it has %s", got)
	}
}

func TestArchiveThatAwaitedARestartIsNotDroppedSilently(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("alter system set archive_mode = on")
	b.noted("archive_mode")
	stop()
	failOver(a, b, 2)
	eventually(t, "the new primary says so", func() bool { return b.alerts(archiveNeverBegan) })
	b.run("alter system set archive_mode = off")
	eventually(t, "the archive is given up", func() bool { return !b.alerts(archiveNeverBegan) })
}

func TestALocalSuperuserCanEndAPreparedTransactionThatHidesTheAccessRules(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("create role clerk login password '"+password+"'", "begin; lock pg_shdescription; prepare transaction 'p'")
	stop()
	failOver(a, b, 2)
	b.onceOpen("it has an alert", func() bool { return b.alerts("is not in force here yet") })
	conn := b.connect()
	if _, err := b.dial("clerk", ""); err == nil {
		t.Error("it has let a clerk in")
	}
	remote := port.Client{Addr: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, TLS: new(tls.ConnectionState), Parameters: map[string]string{"user": server.Superuser}}
	if err := b.engine.access.Permit(t.Context(), remote, false); !server.Blocked(err) {
		t.Errorf("a superuser on another machine is told %v", err)
	}
	query(t, conn, "rollback prepared 'p'")
	eventually(t, "the clerk gets in", func() bool { conn, _ = b.dial("clerk", ""); return conn != nil })
}

func TestAnAlterSystemThatAFailoverLostDoesNotComeBack(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	admin := a.connect()
	query(t, admin, "alter system set archive_timeout = '7min'")
	stop()
	begin(t, admin, "alter system set work_mem = '9MB'")
	a.noted("work_mem")
	a.stop()
	b.lead(2)
	a.start()
	a.copyFrom(b)
	stop = replicate(b, a)
	a.hasReplayed(b)
	a.run("alter system set deadlock_timeout = '2s'")
	stop()
	switchTo(t, b, a, 3)
	const all = "select concat_ws(' ', current_setting('archive_timeout'), current_setting('work_mem'), (select count(*) from pg_file_settings where name = 'deadlock_timeout'))"
	if got := a.run(all); got != "7min 4MB 1" {
		t.Errorf("it has %s", got)
	}
}

func TestARestoreKeepsAnEditByHandThatAQuorumHad(t *testing.T) {
	t.Parallel()
	a, b, stop, repository := newBackedUpPair(t, backupplan.Plan{})
	_, early := a.archiveRow(repository, "early")
	file, err := a.engine.home.ReadFile(overridesFile)
	must(t, errors.Join(err, a.engine.home.Put(overridesFile, append(file, "work_mem = '9MB'\n"...))))
	eventually(t, "the primary knows that a quorum has the edit", func() bool {
		acknowledged, _ := a.engine.home.ReadFile("acknowledged-overrides")
		return strings.Contains(string(acknowledged), "work_mem")
	})
	stop()
	restoreTo(a, b, early, 2, time.Now())
	if got := a.run("show work_mem"); got != "9MB" {
		t.Errorf("it has %s", got)
	}
}

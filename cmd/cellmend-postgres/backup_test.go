package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/internal/backupplan"
	"cellmend/internal/engine/kind"
	"cellmend/internal/lab"
	"cellmend/internal/need"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/server"
	"cellmend/internal/shard"
)

const cipherPass = "an-unguessable-phrase"

// backedUp is a fleet whose group declares backups, into an encrypted folder.
type backedUp struct {
	door
	t                *testing.T
	repository, keys string
}

// newRepository makes the folder and its key, and starts no fleet.
func newRepository(t *testing.T) backedUp {
	postgres, err := server.FindPrograms()
	need.Postgres.Require(t, err)
	if err := pgbackrest.Supports(t.Context(), postgres); err != nil {
		t.Skip(err)
	}
	b := backedUp{t: t, repository: openDir(t), keys: filepath.Join(openDir(t), "keys.conf")}
	must(t, errors.Join(os.Chmod(b.repository, 0o777), os.WriteFile(b.keys, []byte("[global]\nrepo1-cipher-pass="+cipherPass+"\n"), 0o644)))
	return b
}

// startBackedUp has a table of rows on each shard, and a backup.
func startBackedUp(t *testing.T) backedUp {
	b := newRepository(t)
	plan := &backupplan.Plan{Repository: map[string]string{"path": b.repository, "cipher-type": "aes-256-cbc"}, Credentials: b.keys, Reseed: true}
	b.door = startFleetAs(t, func(topology lab.Topology) {
		topology.Groups[0].Postgres = &kind.Postgres{Settings: map[string]string{"wal_level": "logical"}, Backup: plan}
	}).startGateway(t)
	for _, name := range []string{"s0001", "s0002"} {
		b.ask(name, "create table t (v text); insert into t values ('a')")
	}
	b.awaitOutput("a restore can go back to", "status", "s0001")
	b.awaitOutput("a restore can go back to", "status", "s0002")
	time.Sleep(time.Second) // a backup's end is known only to the second
	return b
}

func (b backedUp) run(args ...string) string {
	b.t.Helper()
	return output(b.t, b.Command(b.t.Context(), args...))
}

func (b backedUp) refused(want string, args ...string) {
	b.t.Helper()
	if said, err := b.Command(b.t.Context(), args...).CombinedOutput(); err == nil || !strings.Contains(string(said), want) {
		b.t.Fatalf("%s gave %v, want a refusal with %q:\n%s", args, err, want, said)
	}
}

func (b backedUp) awaitOutput(want string, args ...string) {
	b.t.Helper()
	eventually(b.t, func() error {
		if said, _ := b.Command(b.t.Context(), args...).CombinedOutput(); !strings.Contains(string(said), want) {
			return fmt.Errorf("%s does not say %q:\n%s", args, want, said)
		}
		return nil
	})
}

// begin starts a command. The result waits for it to succeed.
func (b backedUp) begin(args ...string) (cmd *exec.Cmd, said func() string, wait func()) {
	cmd = b.Command(b.t.Context(), args...)
	said = background(b.t, cmd)
	return cmd, said, func() {
		b.t.Helper()
		if err := cmd.Wait(); err != nil {
			b.t.Fatalf("%s gave %v:\n%s", args, err, said())
		}
	}
}

func (b backedUp) ask(database, query string) string {
	b.t.Helper()
	return b.psql(b.t, database, query)
}

// write adds a row, and returns a time just after its commit.
func (b backedUp) write(name, row string) string {
	b.t.Helper()
	b.ask(name, "insert into t values ('"+row+"')")
	return b.ask(name, "select clock_timestamp()")
}

// shows waits until every member of a shard has just those rows.
func (b backedUp) shows(name, rows string) {
	b.t.Helper()
	const query = "select string_agg(v, ' ' order by v) from t"
	if got := b.ask(name, query); got != rows {
		b.t.Fatalf("%s has the rows %q, want %q", name, got, rows)
	}
	eventually(b.t, func() error {
		for _, m := range b.record(b.t, name).GetCohort() {
			host, port, _ := strings.Cut(m.GetDbAddr(), ":")
			if got, _ := b.program(b.t, "psql", "-XAtc", query, b.conninfo("postgres", "host="+host, "port="+port)).CombinedOutput(); string(got) != rows+"\n" {
				return fmt.Errorf("%s has %q, want %q", m.GetId(), got, rows)
			}
		}
		return nil
	})
}

func (b backedUp) strike(action lab.Action, targets ...string) (undo func()) {
	injected, err := b.Inject(b.t.Context(), lab.Fault{Action: action, Targets: targets})
	must(b.t, err)
	return func() {
		_, err := b.Undo(context.Background(), injected.ID)
		must(b.t, err)
	}
}

// inHomes returns the files of a shard's replicas that match a pattern.
func (b backedUp) inHomes(selector, pattern string) (paths []string) {
	replicas, err := b.Processes(b.t.Context(), selector)
	must(b.t, err)
	for _, r := range replicas {
		found, _ := filepath.Glob(filepath.Join(r.DataDir, "postgres", pattern))
		paths = append(paths, found...)
	}
	return paths
}

func (b backedUp) labels(name string) (labels []string) {
	var listed []struct{ Backups []struct{ Label string } }
	said, err := b.Command(b.t.Context(), "backup", name, "--list", "--json").Output()
	must(b.t, errors.Join(err, json.Unmarshal(said, &listed)))
	for _, backup := range listed[0].Backups {
		labels = append(labels, backup.Label)
	}
	return labels
}

// TestBackups gives each story a lab of its own. They mostly wait, so a few run at once where there are the processors for that.
func TestBackups(t *testing.T) {
	var labs errgroup.Group
	labs.SetLimit(min(max(runtime.NumCPU()/3, 1), 3))
	for _, story := range []struct {
		name string
		run  func(*testing.T)
	}{
		{"RestoreOutlastsKills", testRestoreOutlastsKills},
		{"BackupsGoOnThroughFailures", testBackupsGoOnThroughFailures},
		{"RestoreOntoReplacementsOfEveryMember", testRestoreOntoReplacementsOfEveryMember},
		{"RestoreUnderTheSameName", testRestoreUnderTheSameName},
		{"BackupsStandInForOneLostDiskAndForAll", testBackupsStandInForOneLostDiskAndForAll},
	} {
		labs.Go(func() error {
			t.Run(story.name, story.run)
			return nil
		})
	}
	_ = labs.Wait() // each lab reports its own failures
}

func testBackupsGoOnThroughFailures(t *testing.T) {
	b := newRepository(t)
	b.door = startFleet(t).startGateway(t)
	b.mustApply(t, 2, fmt.Sprintf("backup: {repository: {path: %s, cipher-type: aes-256-cbc}, credentials: %s, keep-full: 1}", b.repository, b.keys))
	b.refused("run `cellmend roll`", "backup", "s0001")
	b.awaitOutput("there is none (OVERDUE)", "status", "s0001")
	b.run("roll")
	b.awaitOutput("a restore can go back to", "status", "s0001")

	// The successor takes the backup that was asked for, and only then does the first one expire.
	first, primary := b.labels("s0001"), b.record(t, "s0001").GetPrimary()
	_, said, wait := b.begin("backup", "s0001", "--full")
	awaitText(t, said, primary+" is copying the files")
	back := b.strike(lab.KeepDown, primary)
	wait()
	back()
	eventually(t, func() error {
		if now := b.labels("s0001"); len(now) != 1 || now[0] == first[0] {
			return fmt.Errorf("after %s, the backups are %s", first, now)
		}
		return nil
	})
	b.awaitHealth(t)

	back = b.strike(lab.KeepDown, "global-store")
	if said := b.run("backup", "cohort-of-3"); !strings.Contains(said, "\ns0001 ") || !strings.Contains(said, "\ns0002 ") {
		t.Errorf("with the global store down, a group's backup gave:\n%s", said)
	}
	back()
	b.awaitOutput("Failovers can run", "status")

	// One shard's repository fails, and the other's goes on.
	folder := filepath.Join(b.repository, "s0002", "backup")
	must(t, os.Chmod(folder, 0))
	b.refused("s0002: the repository can't be read", "backup", "cohort-of-3")
	b.awaitOutput("Backups are FAILING", "status", "s0002", "--as", "viewer")
	must(t, os.Chmod(folder, 0o750))

	// A new primary that finds the folder empty, as if it were not mounted, begins no second archive there.
	folder = filepath.Dir(folder)
	must(t, os.Rename(folder, folder+".shared"))
	b.run("failover", "s0002")
	b.refused("mount the shared one", "backup", "s0002")
	must(t, os.Rename(folder+".shared", folder))
	b.run("backup", "s0002")
	if seen := b.run("status", "s0002", "--json"); strings.Contains(seen, cipherPass) {
		t.Errorf("the status has the repository's key:\n%s", seen)
	}
}

func testRestoreUnderTheSameName(t *testing.T) {
	b := startBackedUp(t)
	b.run("switchover", "s0001")
	afterB := b.write("s0001", "b")
	// The old history gets a slot, more timelines and a longer log than the new one will have.
	b.ask("s0001", "select pg_create_logical_replication_slot('feed', 'pgoutput')")
	b.run("failover", "s0001")
	afterC := b.write("s0001", "c")
	b.write("s0001", "d")
	b.shows("s0001", "a b c d")
	b.awaitHealth(t)

	before := b.record(t, "s0001")
	b.refused("no backup leads up to", "restore", "s0001", "--yes", "--to", "2020-01-01T00:00:00Z")
	b.refused("give a time", "restore", "s0001", "--yes", "--to", "latest")
	b.refused("viewer", "restore", "s0001", "--yes", "--to", afterB, "--as", "viewer")
	away := shard.Eligible(before)[0].GetId()
	b.run("hold", away, "--reason", "it is to come back as it was")
	back := b.strike(lab.KeepDown, away)
	b.refused("not confirmed", "restore", "s0001", "--to", afterB)
	if rows := b.ask("s0001", "select count(*) from t"); rows != "4" || b.record(t, "s0001").GetCause() == shard.RestoreCause {
		t.Fatalf("refusals left %s rows", rows)
	}

	idle := b.connect(t, "s0001")
	b.awaitSurvey(t, idle)
	b.run("restore", "s0001", "--yes", "--to", afterB)
	expectFarewell(t, idle, "can't go on")
	afterE := b.write("s0001", "e")
	if slots := b.ask("s0001", "select count(*) from pg_replication_slots where slot_name = 'feed'"); slots != "0" {
		t.Error("a slot of the old history is left")
	}
	back()
	b.run("release", away)
	b.run("failover", "s0001")
	b.shows("s0001", "a b e")
	if said := b.run("restore", "s0001", "--yes", "--to", afterB); !strings.Contains(said, "already") {
		t.Errorf("a second run said: %s", said)
	}
	b.write("s0001", "f")
	b.shows("s0001", "a b e f")
	if kept := b.inHomes("s0001", "before-restore/*/data/PG_VERSION"); len(kept) != 3 {
		t.Errorf("the old data is kept in %s", kept)
	}

	// A time names the data that the shard had then, in whichever history.
	b.run("backup", "s0001")
	b.run("restore", "s0001", "--yes", "--to", afterC)
	b.shows("s0001", "a b c")
	b.run("restore", "s0001", "--yes", "--to", afterE)
	b.shows("s0001", "a b e")
	b.run("restore", "s0001", "--yes", "--discard-old")
	if left := b.inHomes("s0001", "*restor*"); len(left) > 0 {
		t.Errorf("%s are left", left)
	}
}

// reseed empties a replica's disk, and waits until its log says how it got its data back.
func (b backedUp) reseed(replica, how string) {
	processes, err := b.Processes(b.t.Context(), replica)
	must(b.t, err)
	log := func() string {
		text, _ := os.ReadFile(filepath.Join(processes[0].DataDir, "../log"))
		return string(text)
	}
	before := log()
	b.strike(lab.DiskEmpty, replica)
	eventually(b.t, func() error {
		if since := strings.TrimPrefix(log(), before); !strings.Contains(since, how) {
			return fmt.Errorf("%s has not logged %q:\n%s", replica, how, since)
		}
		return nil
	})
	b.awaitServers(b.t, processes[0].Shard)
	b.awaitHealth(b.t)
}

func testBackupsStandInForOneLostDiskAndForAll(t *testing.T) {
	b := startBackedUp(t)
	b.run("switchover", "s0001")
	b.awaitHealth(t)
	emptied := shard.Eligible(b.record(t, "s0001"))[0].GetId()
	b.reseed(emptied, "the data is taken from a backup")
	b.shows("s0001", "a")
	b.ask("s0002", "select pg_create_logical_replication_slot('feed', 'pgoutput')")
	b.awaitOutput(`"feed"`, "status", "s0002", "--json")
	b.reseed(shard.Eligible(b.record(t, "s0002"))[0].GetId(), "took a whole copy")

	b.run("switchover", "s0001", "--to", emptied)
	b.write("s0001", "b")
	b.restoreEveryDisk()
	afterC := b.write("s0001", "c")
	b.shows("s0001", "a b c")
	b.run("switchover", "s0001")
	b.write("s0001", "wrong")
	b.run("backup", "s0001")

	// The disks are lost again before a restore's history has a backup, so the last one is of a history that has ended.
	folder := filepath.Join(b.repository, "s0001", "backup", "s0001")
	must(t, os.Chmod(folder, 0o550))
	defer func() { must(t, os.Chmod(folder, 0o750)) }()
	b.run("restore", "s0001", "--yes", "--to", afterC)
	b.write("s0001", "d")
	b.restoreEveryDisk()
	b.shows("s0001", "a b c d")
}

// restoreEveryDisk empties those of the first shard once its writes are archived, and restores it.
func (b backedUp) restoreEveryDisk() {
	b.awaitArchive()
	b.run("hold", "s0001", "--reason", "no replica is to be reseeded meanwhile")
	b.strike(lab.DiskEmpty, "s0001")
	b.run("release", "s0001")
	b.awaitOutput("is DOWN", "status", "s0001")
	b.run("restore", "s0001", "--yes", "--to", "latest")
}

// holdRequests blocks the agents' requests of one kind to some replicas. The result waits until so many are caught.
func (b backedUp) holdRequests(method string, to ...string) (await func(count int, meanwhile ...func())) {
	injected, err := b.Inject(b.t.Context(), lab.Fault{Action: lab.Hold, Targets: []string{"agent"}, Peers: to, Method: method})
	must(b.t, err)
	return func(count int, meanwhile ...func()) {
		b.awaitCaught(injected.ID, count)
		back := b.strike(lab.KeepDown, "agent")
		for _, do := range meanwhile {
			do()
		}
		_, err := b.Undo(b.t.Context(), injected.ID)
		must(b.t, err)
		back()
	}
}

func (b backedUp) awaitCaught(fault uint64, count int) {
	eventually(b.t, func() error {
		if caught, err := b.Caught(b.t.Context(), fault); caught < count {
			return errors.Join(fmt.Errorf("%d requests are caught, want %d", caught, count), err)
		}
		return nil
	})
}

func testRestoreOutlastsKills(t *testing.T) {
	b := startBackedUp(t)
	// Each round adds a row that is to stay, and one that its restore is to take away.
	rows := "a"
	round := func(row string) []string {
		b.awaitHealth(t)
		rows += " " + row
		to := b.write("s0001", row)
		b.write("s0001", "wrong")
		return []string{"restore", "s0001", "--yes", "--to", to}
	}

	// The command and a replica die while a group's data is prepared.
	args := round("b")
	args[1] = "cohort-of-3"
	b.write("s0002", "wrong")
	command, _, _ := b.begin(append(args, "--prepare-only")...)
	eventually(t, func() error {
		if len(b.inHomes("s0001-b1", "restoring/result/data/base")) == 0 {
			return errors.New("s0001-b1 has not begun to copy a backup")
		}
		return nil
	})
	must(t, command.Process.Kill())
	b.strike(lab.Kill, "s0001-b1")
	b.run(args...)
	b.shows("s0001", rows)
	b.shows("s0002", "a")

	// The primary has just died, with the last writes not yet archived.
	args = round("bb")
	back := b.strike(lab.Freeze, b.record(t, "s0001").GetPrimary())
	_, said, wait := b.begin(args...)
	awaitText(t, said, " is ")
	back()
	wait()
	b.shows("s0001", rows)

	// Every agent dies after the fence, after one member has taken the data, and after the commit.
	for _, cut := range []struct {
		row, method string
		to          []string
	}{
		{"c", "InstallRequest", []string{"s0001-a1", "s0001-b1", "s0001-c1"}},
		{"d", "InstallRequest", []string{"s0001-a1", "s0001-b1"}},
		{"e", "MendRequest", []string{"s0001-a1", "s0001-b1", "s0001-c1"}},
	} {
		args := round(cut.row)
		killAgents := b.holdRequests(cut.method, cut.to...)
		_, _, wait := b.begin(args...)
		killAgents(len(cut.to))
		wait()
		b.shows("s0001", rows)
	}
}

// awaitArchive waits until the archive has all of the first shard's writes.
func (b backedUp) awaitArchive() {
	segment := b.ask("s0001", "select pg_walfile_name(pg_switch_wal())")
	eventually(b.t, func() error {
		if b.ask("s0001", "select count(*) from pg_ls_archive_statusdir() where name = '"+segment+".done'") != "1" {
			return errors.New("the last segment is not archived")
		}
		return nil
	})
}

func testRestoreOntoReplacementsOfEveryMember(t *testing.T) {
	b := startBackedUp(t)
	b.write("s0001", "b")
	b.awaitArchive()
	var hosts []string
	for _, m := range b.record(t, "s0001").GetCohort() {
		hosts = append(hosts, m.GetHost())
	}
	powerOn := b.strike(lab.PowerLoss, hosts...)
	eventually(t, func() error {
		if said := b.run("status", "s0001"); strings.Count(said, "lost data") < len(hosts) {
			return fmt.Errorf("not every member has a replacement:\n%s", said)
		}
		return nil
	})
	b.refused("add --lost", "restore", "s0001", "--yes", "--to", "latest", "--timeout", "1s")
	b.run("restore", "s0001", "--yes", "--to", "latest", "--lost")
	b.write("s0001", "c")
	powerOn()
	b.awaitHealth(t)
	b.shows("s0001", "a b c")
	if cohort := b.record(t, "s0001").GetCohort(); len(cohort) != len(hosts) {
		t.Errorf("the cohort is %v", cohort)
	}
}

package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cellmend/internal/postgres/server"
)

const (
	createSlot = "select pg_create_logical_replication_slot('changes', 'pgoutput')"
	// The last column of t is its text, after a header of 13 bytes.
	changesOf = `select coalesce(string_agg(convert_from(substr(data, 14, 10), 'utf8'), ' '), '') from pg_logical_slot_%s_binary_changes(
		'changes', null, null, 'proto_version', '1', 'publication_names', 'p') where get_byte(data, 0) = ascii('I')`
	listSlots = `select coalesce(string_agg(slot_name, ' ' order by slot_name), '') from pg_replication_slots where not temporary`
)

// newPairWithSlot is newPair, with a publication and a slot.
func newPairWithSlot(t *testing.T, settings ...string) (a, b *node, stop func()) {
	a, b, stop = newPair(t, settings...)
	a.run("create publication p for table t", createSlot)
	return a, b, stop
}

// run runs each statement in its own transaction, and returns the last one's first value.
func (n *node) run(statements ...string) (value string) {
	n.t.Helper()
	conn := n.connect()
	defer conn.Close(n.t.Context())
	for _, sql := range statements {
		value = query(n.t, conn, sql)
	}
	return value
}

func insert(value string) string { return "insert into t values ('" + value + "')" }

// offers checks the rows that the slot has for its consumer.
func (n *node) offers(rows string) {
	n.t.Helper()
	if got := n.run(fmt.Sprintf(changesOf, "peek")); got != rows {
		n.t.Fatalf("the slot gives %q, not %q", got, rows)
	}
}

// consume reads the slot until the server has let go of all that it can.
func (n *node) consume() {
	for range 3 {
		n.run("checkpoint", "select pg_replication_slot_advance('changes', pg_current_wal_flush_lsn())")
	}
}

// passesOn waits until the follower has the primary's slot as it is now.
func passesOn(primary, follower *node) {
	primary.t.Helper()
	want := primary.inside("select restart_lsn || ' ' || confirmed_flush_lsn from pg_replication_slots where slot_name = 'changes'")
	eventually(primary.t, "the follower has the slot at "+want, func() bool {
		primary.run("select pg_logical_emit_message(true, 'test', '')")
		return fmt.Sprint(follower.engine.slots.Offer().Set.Position("changes")) == want
	})
}

// failOver promotes the follower with no word from the primary, whose stream has been stopped.
func failOver(from, to *node, term uint64) (stop func()) {
	spare := to.newNode()
	from.stop()
	spare.copyFrom(to)
	to.lead(term)
	return replicate(to, spare)
}

func TestSlotFollowsEachSwitchoverWithNothingSkipped(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	a.run(insert("read"))
	a.consume()
	a.run(insert("one"))
	passesOn(a, b)
	stop()
	stop = switchTo(t, a, b, 2)
	b.offers("one")
	eventually(t, "the old primary lets go of its copy", func() bool { return a.inside(listSlots) == "" && a.inside("select 1") == "1" })

	// The slot needs a row of the catalog that this would remove.
	b.run("alter publication p drop table t", "alter publication p add table t", "vacuum pg_publication_rel", insert("two"))
	stop()
	stop = switchTo(t, b, a, 3)
	a.offers("one two")

	server := postmaster(t, a)
	stop()
	must(t, a.do(a.engine.Suspend))
	a.lead(4)
	stop = replicate(a, b)
	if a.offers("one two"); postmaster(t, a) != server {
		t.Error("a term change that kept the primary restarted its server")
	}
	stop()
	must(t, a.do(a.engine.Yield))
	a.lead(5)
	stop = replicate(a, b)
	a.offers("one two")

	a.run("select pg_drop_replication_slot('changes')")
	eventually(t, "the hold on the catalog ends", func() bool { return a.inside(listSlots) == "" && len(b.state().Slots) == 0 })
	stop()
	switchTo(t, a, b, 6)
	if slots := b.run(listSlots); slots != "" || len(b.state().Alerts) > 0 {
		t.Errorf("the dropped slot left %q, and the alerts %v", slots, b.state().Alerts)
	}
}

func TestSlotThatAClientHasHeardOfOutlastsAFailover(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	conn := a.connect()
	query(t, conn, "create publication p for table t")
	query(t, conn, createSlot)
	stop()
	failOver(a, b, 2)
	b.run(insert("one"))
	b.offers("one")
}

func TestSlotKeepsATransactionThatWasOpenAtItsRestartPosition(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	// Overlapping transactions leave no quiet moment for decoding to begin at.
	first, second := a.connect(), a.connect()
	query(t, first, "begin; "+insert("first"))
	a.run("checkpoint")
	query(t, second, "begin; "+insert("second"))
	query(t, first, "commit")
	a.consume()
	passesOn(a, b)
	query(t, second, "commit")
	stop()
	failOver(a, b, 2)
	b.offers("second")
}

func TestPrimaryKeepsTheCatalogForThePositionThatItLastPassedOn(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	a.run(insert("one"))
	// The consumer and a vacuum both get ahead of what the follower has been told.
	_, err := a.engine.slots.Exclude(t.Context())
	must(t, err)
	a.run("alter publication p drop table t", "alter publication p add table t", insert("two"))
	a.consume()
	a.run("vacuum pg_publication_rel", insert("three"))
	stop()
	failOver(a, b, 2)
	b.offers("one two three")
}

func TestSlotGetsTheWALAndMappingsThatItsStandbyHasRemoved(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	a.run("begin; alter table t alter v set default 'one'; insert into t default values; alter table t drop v, add v text; "+insert("two")+"; commit",
		"vacuum full pg_attribute", "vacuum full pg_class", insert("three"))
	b.hasReplayed(a)
	first := b.inside("select pg_last_wal_replay_lsn()")
	a.run("select pg_switch_wal()", insert("four"), "checkpoint")
	eventually(t, "its server removes them", func() bool {
		b.checkpoint()
		left, _ := b.engine.slots.Mappings.InServer(0)
		return len(left) == 0
	})
	must(t, b.engine.home.Remove(serverWALDir+"/"+a.inside("select pg_walfile_name('"+first+"')")))
	stop()
	switchTo(t, a, b, 2)
	b.offers("one two three four")
}

// A restartpoint amid a rewrite removes the file that replay is writing, and the next record makes it again with zeros at its start.
func TestMappingsThatAStandbyHasTornAreMadeAgainExactly(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	a.run("create table wide (); do $$ begin for n in 1..1200 loop execute format('alter table wide add c%s int', n); end loop; end $$",
		"begin; alter table t alter v set default 'one'; insert into t default values; alter table t drop v, add v text; "+insert("two")+"; commit",
		"vacuum full pg_attribute", "vacuum full pg_class")
	b.hasReplayed(a)
	names, err := a.engine.slots.Mappings.InServer(0)
	if must(t, err); len(names) == 0 {
		t.Fatal("the rewrites made no mapping")
	}
	made := map[string][]byte{}
	for _, name := range names {
		name = currentData + "/" + server.MappingsDir + "/" + name
		made[name], err = a.engine.home.ReadFile(name)
		must(t, errors.Join(err, b.engine.home.WriteFile(name, make([]byte, len(made[name])), 0o600)))
	}
	stop()
	failOver(a, b, 2)
	for name, want := range made {
		if got, err := b.engine.home.ReadFile(name); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s differs from the old primary's: %v", name, err)
		}
	}
	b.offers("one two")
}

func TestDamageInTheLogCostsOnlyASlotThatHasNoSoundCopyOfItsWAL(t *testing.T) {
	t.Parallel()
	for valid, harmed := range map[string][]string{"changes early": {current + "/" + logDir}, "changes": {current + "/" + logDir, serverWALDir}} {
		t.Run(valid, func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			a.run("create publication p for table t", strings.Replace(createSlot, "changes", "early", 1), insert("MARKMARK"), "select pg_switch_wal()", createSlot,
				"begin; alter table t alter v set default 'one'; insert into t default values; alter table t drop v, add v text; "+insert("two")+"; commit",
				"vacuum full pg_attribute", "vacuum full pg_class", "checkpoint")
			b.hasReplayed(a)
			b.checkpoint()
			stop()
			a.stop()
			spare := b.newNode()
			spare.copyFrom(b)
			for _, dir := range harmed {
				harmText(t, b.engine.home.Path(dir), "MARKMARK")
			}
			b.lead(2)
			replicate(b, spare)
			if got := b.run(listSlots + " and slot_type = 'logical' and restart_lsn is not null"); got != valid {
				t.Fatalf("the valid slots are %q", got)
			}
			b.offers("one two")
		})
	}
}

// harmText changes one byte of a text in the segment of a directory that has it.
func harmText(t *testing.T, dir, text string) {
	t.Helper()
	paths, err := filepath.Glob(dir + "/0*")
	must(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		must(t, err)
		if at := bytes.Index(content, []byte(text)); at >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			must(t, err)
			_, err = file.WriteAt([]byte{^text[0]}, int64(at))
			must(t, errors.Join(err, file.Close()))
			return
		}
	}
	t.Fatalf("no segment in %s has %s", dir, text)
}

func TestACopyGetsTheMappingsThatItsSourceHasRemoved(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	a.run(insert("one"), "vacuum full pg_attribute", "vacuum full pg_class", insert("two"))
	b.hasReplayed(a)
	a.run("checkpoint")
	eventually(t, "its server removes them", func() bool {
		b.checkpoint()
		left, _ := b.engine.slots.Mappings.InServer(0)
		return len(left) == 0
	})
	c := a.newNode()
	c.copyFrom(b)
	stop()
	switchTo(t, a, c, 2)
	c.offers("one two")
}

func TestCopyTakesSlotsWithIt(t *testing.T) {
	t.Parallel()
	a, _, stop := newPairWithSlot(t)
	a.run(insert("one"), "select pg_switch_wal()", insert("two"))
	c := a.newNode()
	c.settings = []string{"wal_level=replica"}
	c.stop()
	c.start()
	c.copyFrom(a)
	stop()
	switchTo(t, a, c, 2)
	c.offers("one two")
}

func TestSlotThatCannotBeCarriedIsReportedLost(t *testing.T) {
	t.Parallel()
	// The relay and the user's slots leave none to hold the catalog with.
	a, b, stop := newPair(t, "max_replication_slots=3")
	a.run("create publication p for table t", "select pg_create_physical_replication_slot('other')", createSlot, insert("one"))
	eventually(t, "the risk is reported", func() bool { return a.alerts("would lose these logical slots: changes") })
	if has, could := a.state().Slots, b.state().Slots; len(has) != 1 || len(could) != 0 {
		t.Errorf("the primary has %v, and the follower says that it could keep %v", has, could)
	}
	stop()
	failOver(a, b, 2)
	if _, err := server.Row(t.Context(), b.connect(), fmt.Sprintf(changesOf, "peek")); err == nil || strings.Contains(err.Error(), "does not exist") {
		t.Errorf("the consumer was not told that its slot is invalid: %v", err)
	}
	eventually(t, "the loss is reported", func() bool { return b.alerts("advance or drop changes") })
	b.run("select pg_drop_replication_slot('changes')")
	eventually(t, "the report ends", func() bool { return len(b.state().Alerts) == 0 })
}

// endWithUnpublishedSlot ends a primary's term just after it has made a slot.
func endWithUnpublishedSlot(t *testing.T) (a, b *node) {
	a, b, stop := newPair(t)
	a.run("create publication p for table t")
	must(t, a.engine.slots.Publish(t.Context()))
	resume, err := a.engine.slots.Exclude(t.Context())
	must(t, err)
	a.apart(createSlot)
	stop()
	must(t, a.do(a.engine.Yield))
	resume()
	return a, b
}

func TestSlotThatNoClientHeardOfDoesNotStayOnItsOldPrimary(t *testing.T) {
	t.Parallel()
	a, b := endWithUnpublishedSlot(t)
	switchTo(t, a, b, 2)
	eventually(t, "the old primary lets go of it", func() bool { return a.inside(listSlots) == "" && a.inside("select 1") == "1" })
	b.run(createSlot, insert("one"))
	if b.offers("one"); a.alerts("did not follow the primary") {
		t.Error("its alert names a slot that the new primary's consumer uses")
	}
}

// strand leaves a slot on a standby, as a primary of an earlier build did.
func strand(t *testing.T) (a, b *node, stop func()) {
	a, b = endWithUnpublishedSlot(t)
	must(t, a.engine.amend(func(l *ledger) { l.SlotsOwn = false }))
	stop = switchTo(t, a, b, 2)
	eventually(t, "it is reported", func() bool { return a.alerts("did not follow the primary") && a.alerts("on this replica only") })
	return a, b, stop
}

func TestSlotThatAnotherPrimaryKnewNothingOfSkipsNoChange(t *testing.T) {
	t.Parallel()
	a, b, stop := strand(t)
	// The slot needs a row of the catalog that this removes.
	b.run(insert("one"), "alter publication p drop table t", "alter publication p add table t", "vacuum pg_publication_rel", insert("two"))
	stop()
	switchTo(t, b, a, 3)
	if rows := <-begin(t, a.connect(), fmt.Sprintf(changesOf, "peek")); rows != "error" {
		t.Fatalf("the slot gave %q", rows)
	}
}

func TestSlotThatAPrimaryLeftBehindIsReportedAndNotGivenUpAsTheDiskFills(t *testing.T) {
	t.Parallel()
	a, b, _ := strand(t)
	conn := b.connect()
	for range 3 {
		fillSegment(t, conn, "v")
	}
	a.shows("v v v")
	a.used.Store(roomy - leastFree)
	eventually(t, "it is reported", func() bool { return a.alerts("advance or drop changes") })
	if time.Sleep(2 * upkeepEvery); a.inside("select count(*) from pg_replication_slots") == "0" {
		t.Error("it was given up")
	}
}

func TestSlotThatIsMadeAgainUnderItsNameDoesNotComeBackOld(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	a.run(insert("old"))
	a.run("select pg_drop_replication_slot('changes'); " + createSlot)
	stop()
	failOver(a, b, 2)
	b.run(insert("new"))
	b.offers("new")
}

func TestMappingOfARewriteThatNeverCommittedCostsNoSlot(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	// A crash in a VACUUM FULL leaves such a file, and no WAL of it.
	conn := a.connect()
	maker := query(t, conn, "begin; select to_hex(txid_current())")
	query(t, conn, "rollback")
	name := "map-5-4eb-" + strings.Replace(a.inside("select pg_current_wal_lsn()"), "/", "_", 1) + "-" + maker + "-" + maker
	must(t, a.engine.home.Put(currentData+"/"+server.MappingsDir+"/"+name, make([]byte, 36)))
	must(t, a.engine.slots.Publish(t.Context()))
	a.run(insert("one"))
	stop()
	failOver(a, b, 2)
	b.offers("one")
}

// From version 16, a standby invalidates a slot as it replays a vacuum of what the slot claims to need.
func TestSlotThatWaitedForAnOlderTransactionIsCarried(t *testing.T) {
	testSlotThatWaitedIsCarried(t, steadied)
}

func TestSlotThatWaitedForAnOlderTransactionIsCarriedFreeRunning(t *testing.T) {
	testSlotThatWaitedIsCarried(t, freeRunning)
}

func testSlotThatWaitedIsCarried(t *testing.T, mode testMode) {
	t.Parallel()
	for _, kept := range []bool{false, true} {
		t.Run(fmt.Sprint("same primary=", kept), func(t *testing.T) {
			t.Parallel()
			a, b, stop := newPair(t)
			a.awaitFirstCheckpoint(mode, b) // the checkpoint that follows a promotion would keep the vacuum out of the replay
			older, err := a.dial(server.Superuser, "dbname=template1")
			must(t, err)
			query(t, older, "begin; select txid_current()")
			// A transaction in another database does not keep this vacuum from removing rows that are newer than it.
			a.run("create publication p for table t", "alter publication p drop table t", "alter publication p add table t", "vacuum pg_publication_rel")
			made := begin(t, a.connect(), createSlot)
			eventually(t, "the slot waits", func() bool { return a.inside("select count(*) from pg_locks where not granted") == "1" })
			query(t, older, "commit")
			if <-made == "error" {
				t.Fatal("the slot was not made")
			}
			a.run(insert("one"), "alter publication p drop table t", "alter publication p add table t", insert("two"))
			if stop(); kept {
				must(t, a.do(a.engine.Yield))
				a.lead(2)
				replicate(a, b)
			} else {
				switchTo(t, a, b, 2)
				a = b
			}
			a.run("vacuum pg_publication_rel")
			a.offers("one two")
		})
	}
}

func TestFollowerThatMissedTheSlotsGetsThemAsItStarts(t *testing.T) {
	testFollowerThatMissedTheSlots(t, steadied)
}

func TestFollowerThatMissedTheSlotsGetsThemAsItStartsFreeRunning(t *testing.T) {
	testFollowerThatMissedTheSlots(t, freeRunning)
}

func testFollowerThatMissedTheSlots(t *testing.T, mode testMode) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	a.awaitFirstCheckpoint(mode, b) // the checkpoint that follows a promotion would carry the slots too
	a.run(insert("one"))
	stop()
	b.catchUp(a)
	// A replica of an earlier build takes the chunks, and keeps nothing of the slots.
	must(t, b.engine.amend(func(l *ledger) { l.Slots = nil }))
	b.stop()
	b.start()
	a.engine.slots.Greet()
	must(t, a.engine.slots.Publish(t.Context()))
	_, err := a.engine.commits.Drain(t.Context())
	must(t, err)
	if b.catchUp(a); len(b.state().Slots) != 1 {
		t.Fatal("the follower could not keep the slot")
	}
	failOver(a, b, 2)
	b.offers("one")
}

func TestSlotThatIsMadeWhileAnotherMovesOnIsCarried(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("create publication p for table t", "select pg_create_logical_replication_slot('busy', 'pgoutput')", insert("early"), "checkpoint")
	older := a.connect()
	query(t, older, "begin; select txid_current()")
	made := begin(t, a.connect(), createSlot)
	eventually(t, "the slot waits", func() bool { return a.inside("select count(*) from pg_locks where not granted") == "1" })
	eventually(t, "the hold has passed it", func() bool {
		a.inside("select pg_replication_slot_advance('busy', pg_current_wal_flush_lsn())")
		return a.inside(`select age(hold.catalog_xmin) < age(s.catalog_xmin) from pg_replication_slots hold, pg_replication_slots s
			where hold.slot_name = '`+server.CatalogSlot+`' and s.slot_name = 'changes'`) == "t"
	})
	query(t, older, "commit")
	if <-made == "error" {
		t.Fatal("the slot was not made")
	}
	a.run(insert("one"))
	stop()
	switchTo(t, a, b, 2)
	b.offers("one")
}

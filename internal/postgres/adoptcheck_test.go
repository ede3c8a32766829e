package postgres

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/pgbackrest"
)

// refusal returns all that an adoption says as it is prepared, or nothing if it is ready.
func refusal(t *testing.T, a *adopt.Adoption) string {
	var said strings.Builder
	a.Progress = &said
	if err := a.Prepare(t.Context()); err != nil {
		return fmt.Sprint(&said, err)
	}
	return ""
}

func TestAdoptionRefusesAMissingHistoryFileAndAShardThatHasRun(t *testing.T) {
	t.Parallel()
	_, p := plainPair(t)
	query(t, p.connect(), "select pg_promote()")
	const history = "data/pg_wal/00000002.history"
	must(t, p.home.Rename(history, "run/history"))
	if said := refusal(t, p.adoption(t.TempDir())); !strings.Contains(said, "BLOCKS: its pg_wal lacks the history file 00000002.history") {
		t.Errorf("with no history file it said %q", said)
	}
	must(t, p.home.Rename("run/history", history))
	a := p.adoption(t.TempDir())
	a.HadTerm = true
	if said := refusal(t, a); !strings.Contains(said, "has run before") {
		t.Errorf("for a shard that has had a term it said %q", said)
	}
	must(t, p.adoption(t.TempDir()).Prepare(t.Context()))
}

func TestAdoptionAsksABackupToolForLaterTimelines(t *testing.T) {
	t.Parallel()
	store := newArchive(t)
	tool := strings.ReplaceAll(`#!/bin/sh
		test ! -f DIR/down || exit 103
		test $2 = archive-push || cp DIR/$3 $4`, "DIR", store.dir)
	must(t, os.WriteFile(store.dir+"/pgbackrest", []byte(tool), 0o755))
	p, _ := newDebian(t, "archive_mode = on\narchive_command = '"+store.dir+"/pgbackrest --stanza=a archive-push %p'\n")
	for state, want := range map[string]string{"down": "can't be searched for later timelines", "00000003.history": "its WAL archive has 00000003.history"} {
		end := store.be(state)
		if said := refusal(t, p.adoption(t.TempDir())); !strings.Contains(said, "BLOCKS: ") || !strings.Contains(said, want) {
			t.Errorf("with %s it said %q", state, said)
		}
		end()
	}
	must(t, p.adoption(t.TempDir()).Prepare(t.Context()))
}

func TestNoPrimaryIsStoppedForAGroupThatLacksAConsent(t *testing.T) {
	t.Parallel()
	p, _ := newDebian(t, "archive_mode = on\nrestore_command = false\narchive_command = '"+newArchive(t).script()+"'\n")
	query(t, p.connect(), "create unlogged table cache ()")
	a := p.adoption(t.TempDir())
	a.Consent.EmptyUnlogged = true
	if said := refusal(t, a); !strings.Contains(said, "BLOCKS: this archive_command may leave half a file") {
		t.Errorf("with a script it said %q", said)
	}
	a = p.adoption(t.TempDir())
	a.Consent.EmptyUnlogged, a.Consent.TrustArchive = true, true
	must(t, a.Prepare(t.Context()))
	for given, want := range map[string]string{trustArchive: "it has unlogged tables", unloggedGivenUp: "may leave half a file"} {
		if err := a.Stop(t.Context(), adopt.Request{Settings: []string{given}}); !strings.Contains(fmt.Sprint(err), want) {
			t.Fatalf("with only %s, stopping gave %v", given, err)
		}
		query(t, p.connect(), insert("still"))
	}
	must(t, a.Stop(t.Context(), adopt.Request{Settings: []string{trustArchive, unloggedGivenUp}}))
}

func TestAPrimaryIsAdoptedIntoAGroupWhoseRepositoryIsStillEmpty(t *testing.T) {
	t.Parallel()
	if err := pgbackrest.Supports(t.Context(), programs(t)); err != nil {
		t.Skip(err)
	}
	var settings []string
	plan := backupplan.Plan{Repository: map[string]string{"path": newArchive(t).dir}}
	for name, value := range plan.For("s1").Settings() {
		settings = append(settings, name+"="+value)
	}
	p, _ := newDebian(t, "")
	a := p.adoption(t.TempDir())
	must(t, a.Prepare(t.Context()))
	must(t, a.Stop(t.Context(), adopt.Request{Settings: settings}))
}

func TestASlotFollowsAFailoverStraightAfterItsAdoption(t *testing.T) {
	t.Parallel()
	for _, joins := range []string{"by adoption", "by a copy"} {
		t.Run(joins, func(t *testing.T) {
			t.Parallel()
			primary, standby := plainPair(t)
			primary.stop("fast")
			primary.options = " -c wal_level=logical"
			primary.start()
			conn := primary.connect()
			query(t, conn, "create publication p for table t")
			query(t, conn, createSlot)
			fillSegment(t, conn, "a")
			fillSegment(t, conn, "b")
			eventually(t, "the standby streams", func() bool { return primary.look().Streaming() == 1 && standby.look().Source != "" })
			a, b, creds := t.TempDir(), t.TempDir(), hostCreds(t)
			if primary.offer(a); joins == "by adoption" {
				standby.offer(b)
			}
			first, second := startNode(t, a, creds), startNode(t, b, creds)
			must(t, first.do(func() error { return first.engine.Seed(1) }))
			if joins == "by adoption" {
				must(t, second.pull(first))
			} else {
				second.copyFrom(first)
			}
			// Upkeep comes after the first commit, and before the slots are known.
			for _, n := range []*node{first, second} {
				must(t, n.do(func() error { n.engine.Commit(n.state().End.Index); return nil }))
				eventually(t, "its server runs", func() bool { return n.inside(listRows) == "a b before" })
			}
			time.Sleep(2 * upkeepEvery)
			first.lead(1)
			stop := replicate(first, second)
			first.run(insert("c"))
			passesOn(first, second)
			stop()
			failOver(first, second, 2)
			second.offers("a b c")
		})
	}
}

func TestAdoptionRefusesASlotThatIsStillOnAnEarlierTimeline(t *testing.T) {
	t.Parallel()
	p := newPlainPrimary(t)
	p.stop("fast")
	p.options = " -c wal_level=logical"
	p.start()
	query(t, p.connect(), createSlot)
	fillSegment(t, p.connect(), "a")
	p.stop("fast")
	must(t, p.home.Put("data/"+standbyFile, nil))
	p.start()
	query(t, p.connect(), "select pg_promote()")
	if said := refusal(t, p.adoption(t.TempDir())); !strings.Contains(said, "BLOCKS: these logical slots are still on an earlier timeline") {
		t.Errorf("it said %q", said)
	}
}

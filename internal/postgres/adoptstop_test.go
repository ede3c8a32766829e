package postgres

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/adopt"
	"cellmend/internal/postgres/server"
)

func (p *plain) stop(mode string) {
	must(p.t, p.home.Run(p.t.Context(), nil, "pg_ctl", "stop", "-D", p.data, "-m", mode))
}

func (p *plain) leave(primary *plain) {
	p.stop("fast")
	eventually(p.t, "the primary has no follower", func() bool { return len(primary.look().Followers) == 0 })
}

func TestCutOverWaitsForAStandbyThatHasYetToConnectAgain(t *testing.T) {
	t.Parallel()
	primary, standby := plainPair(t)
	eventually(t, "the primary streams", func() bool { return primary.look().Streaming() == 1 })
	dir := t.TempDir()
	_ = primary.offer(dir)() // interrupted
	standby.leave(primary)
	a := primary.adoption(dir)
	must(t, a.Prepare(t.Context()))
	// The request ends at once, so that a hold can keep the next from being made.
	if err := a.Stop(t.Context(), adopt.Request{}); err == nil || !strings.Contains(err.Error(), "only 0 of its 1 standbys") {
		t.Fatalf("with its standby away, stopping the primary gave %v", err)
	}
	query(t, primary.connect(), "insert into t values ('meanwhile')")
	standby.start()
	eventually(t, "the primary streams again", func() bool { return primary.look().Streaming() == 1 })
	must(t, a.Stop(t.Context(), adopt.Request{}))
	conn := standby.connect()
	eventually(t, "the standby has the last row", func() bool { return query(t, conn, listRows) == "before meanwhile" })
}

func TestLogicalConsumerThatConfirmsNothingDoesNotStallTheCutOver(t *testing.T) {
	t.Parallel()
	primary := newPlainPrimary(t)
	primary.stop("fast")
	primary.options = " -c wal_level=logical -c wal_sender_timeout=0"
	primary.start()
	conn := primary.connect()
	query(t, conn, "select pg_create_logical_replication_slot('changes', 'test_decoding')")
	query(t, conn, insert("unconfirmed"))
	consumer, err := pgconn.Connect(t.Context(), primary.conninfo()+" replication=database")
	must(t, err)
	defer consumer.Close(t.Context())
	consumer.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT changes LOGICAL 0/0"})
	must(t, consumer.Frontend().Flush())
	eventually(t, "it streams", func() bool { return query(t, conn, "select state from pg_stat_replication") == "streaming" })
	a := primary.adoption(t.TempDir())
	must(t, a.Prepare(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	must(t, a.Stop(ctx, adopt.Request{}))
	if control, err := primary.home.ReadControl(ctx, "data"); err != nil || !control.Clean {
		t.Errorf("the server ended with no checkpoint: %v", err)
	}
	primary.start()
	if got := query(t, primary.connect(), "select count(*) from pg_logical_slot_peek_changes('changes', null, null) where data ~ 'unconfirmed'"); got != "1" {
		t.Errorf("the slot has the change %s times", got)
	}
}

func TestStandbyThatRestartsInTheCutOverAndMissesItsEndTakesACopy(t *testing.T) {
	t.Parallel()
	primary, standby := plainPair(t)
	a, b, creds := t.TempDir(), t.TempDir(), hostCreds(t)
	_ = standby.offer(b)() // interrupted
	standby.leave(primary)
	primary.offer(a)
	first := startNode(t, a, creds)
	must(t, first.do(func() error { return first.engine.Seed(1) }))
	standby.start()
	standby.offer(b)
	second := startNode(t, b, creds)
	if err := second.pull(first); !errors.Is(err, engine.ErrNeedsCopy) {
		t.Fatalf("joining gave %v", err)
	}
	second.copyFrom(first)
	eventually(t, "the copy has the rows", func() bool { return second.inside(listRows) == "before" })
}

func TestDataThatWasStoppedWithNoCheckpointIsNotMoved(t *testing.T) {
	t.Parallel()
	primary := newPlainPrimary(t)
	a := primary.adoption(t.TempDir())
	must(t, a.Prepare(t.Context()))
	must(t, a.Stop(t.Context(), adopt.Request{})) // the cut-over has begun
	primary.start()
	primary.stop("immediate")
	if err := a.HandOver(t.Context(), adopt.Request{}); err == nil || !strings.Contains(err.Error(), "start it again") {
		t.Fatalf("handing over gave %v", err)
	}
	// Nor is it once it has been shut down in its recovery.
	must(t, primary.home.Put("data/"+standbyFile, nil))
	primary.start()
	primary.stop("fast")
	must(t, primary.home.Remove("data/"+standbyFile))
	if err := a.HandOver(t.Context(), adopt.Request{}); err == nil || !strings.Contains(err.Error(), "start it again") {
		t.Fatalf("handing over unrecovered data gave %v", err)
	}
	primary.start()
	must(t, a.HandOver(t.Context(), adopt.Request{}))
}

func TestStandbyWhoseDefaultIsSerializableIsAdoptedAndKeepsThat(t *testing.T) {
	t.Parallel()
	_, standby := plainPair(t)
	standby.stop("fast")
	standby.options += " -c default_transaction_isolation=serializable"
	standby.start()
	eventually(t, "the standby streams", func() bool { return standby.look().Source != "" })
	a := standby.adoption(t.TempDir())
	must(t, a.Prepare(t.Context()))
	must(t, a.Stop(t.Context(), adopt.Request{}))
	home, err := server.OpenHome(filepath.Join(a.ReplicaDir, homeDir), a.Programs)
	must(t, err)
	defer home.Close()
	if plan, err := adopt.ReadPlan(home, adopted); err != nil || !slices.Contains(plan.Settings, "default_transaction_isolation=serializable") {
		t.Errorf("its plan is %+v: %v", plan, err)
	}
}

func TestAccessRulesThatAreEditedWhileTheServerIsStoppedAreNotUndone(t *testing.T) {
	t.Parallel()
	outside, _ := newDebian(t, "")
	for rules, p := range map[string]*plain{"run/pg_hba.conf": outside, "data/pg_hba.conf": newPlainPrimary(t)} {
		a := p.adoption(t.TempDir())
		must(t, a.Prepare(t.Context()))
		must(t, a.Stop(t.Context(), adopt.Request{}))
		const edited = "host all contractor all reject\nhost all all all scram-sha-256\n"
		must(t, p.home.Put(rules, []byte(edited)))
		if err := a.HandOver(t.Context(), adopt.Request{}); err == nil || !strings.Contains(err.Error(), rules+" has been edited") {
			t.Fatalf("handing over gave %v", err)
		}
		p.start()
		must(t, a.HandOver(t.Context(), adopt.Request{}))
		if got, err := os.ReadFile(filepath.Join(a.ReplicaDir, homeDir, adoptedData, server.RulesFile)); err != nil || string(got) != edited {
			t.Errorf("the replica's rules are %q, with %v", got, err)
		}
	}
}

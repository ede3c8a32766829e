package postgres

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"cellmend/internal/guard"
	"cellmend/internal/postgres/server"
)

func (p *plain) stop(mode string) {
	must(p.t, p.home.Run(p.t.Context(), nil, "pg_ctl", "stop", "-D", p.data, "-m", mode))
}

func (p *plain) leave(primary *plain) {
	p.stop("fast")
	eventually(p.t, "the primary has no follower", func() bool { return len(primary.look().Followers) == 0 })
}

// onProgress calls itself at each line of an adoption's.
type onProgress func(line string)

func (on onProgress) Write(line []byte) (int, error) { on(string(line)); return len(line), nil }

func TestCutOverWaitsForAStandbyThatHasYetToConnectAgain(t *testing.T) {
	t.Parallel()
	primary, standby := plainPair(t)
	eventually(t, "the primary streams", func() bool { return primary.look().Streaming() == 1 })
	dir := t.TempDir()
	_ = primary.offer(dir)() // interrupted
	standby.leave(primary)
	a, waited := primary.adoption(dir), false
	must(t, a.Prepare(t.Context()))
	a.Progress = onProgress(func(line string) {
		if strings.Contains(line, "Only 0 of its 1 standbys") {
			waited = true
			query(t, primary.connect(), "insert into t values ('meanwhile')")
			standby.start()
		}
	})
	if must(t, a.stop(t.Context(), 0)); !waited {
		t.Fatal("the primary was stopped with its standby away")
	}
	conn := standby.connect()
	eventually(t, "the standby has the last row", func() bool { return query(t, conn, listRows) == "before meanwhile" })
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
	if err := second.pull(first); !errors.Is(err, guard.ErrNeedsCopy) {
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
	a.plan.Secret = server.NewSecret() // as once the cut-over has begun
	primary.stop("immediate")
	if err := a.handOver(t.Context(), handOver{}); err == nil || !strings.Contains(err.Error(), "start it again") {
		t.Fatalf("handing over gave %v", err)
	}
	// Nor is it once it has been shut down in its recovery.
	must(t, primary.home.Put("data/"+standbyFile, nil))
	primary.start()
	primary.stop("fast")
	must(t, primary.home.Remove("data/"+standbyFile))
	if err := a.handOver(t.Context(), handOver{}); err == nil || !strings.Contains(err.Error(), "start it again") {
		t.Fatalf("handing over unrecovered data gave %v", err)
	}
	primary.start()
	must(t, a.handOver(t.Context(), handOver{}))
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
	must(t, a.stop(t.Context(), 0))
	if !slices.Contains(a.plan.Settings, "default_transaction_isolation=serializable") {
		t.Errorf("it would carry only %q", a.plan.Settings)
	}
}

package postgres

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/sched"
)

func (n *node) freezeReceiver() {
	n.t.Helper()
	pid, err := strconv.Atoi(n.inside("select pid from pg_stat_wal_receiver"))
	must(n.t, err)
	must(n.t, syscall.Kill(pid, syscall.SIGSTOP))
}

// freezeReplay stops the server's startup process where it waits for WAL.
func (n *node) freezeReplay() {
	n.t.Helper()
	var pid int
	eventually(n.t, "replay is frozen", func() bool {
		const waiting = "select pid from pg_stat_activity where wait_event = 'RecoveryWalStream'"
		if pid, _ = strconv.Atoi(n.inside(waiting)); pid == 0 { // it is at work
			return false
		}
		must(n.t, syscall.Kill(pid, syscall.SIGSTOP))
		if n.inside(waiting) != "" {
			return true
		}
		must(n.t, syscall.Kill(pid, syscall.SIGCONT))
		return false
	})
}

func TestStuckReplayShowsAsABacklogAndThenAsAFault(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	b.freezeReplay()
	query(t, a.connect(), "insert into t values ('since')")
	eventually(t, "it is backlogged", func() bool { return b.state().Backlogged })
	eventually(t, "the fault shows", func() bool { return slices.Contains(b.state().Settings.GetDrifted(), string(supervisor.ReplayStuck)) })
	b.follow(a)
	b.shows("since")
}

func TestPromotionGivesUpOnStuckReplayAndTheNextSucceeds(t *testing.T) {
	t.Parallel()
	_, b, stop := newPair(t)
	b.shows("")
	stop()
	b.freezeReplay()
	// Replay is judged by the server's own clock, which leaves out waits for a processor. So the promotion gets its time by that clock too.
	var process *server.Process
	b.engine.get(func() { process = b.engine.server.process })
	inTime, cancel := process.WithTimeout(t.Context(), b.engine.t.Lead())
	defer cancel()
	var excusing task
	excusing.start(inTime, func(ctx context.Context) {
		for sched.Rest(ctx, supervisor.ProbeEvery) {
			select {
			case <-process.Exited():
				return
			default:
				b.engine.advance()
			}
		}
		if inTime.Err() != nil {
			t.Error("the server was not ended in time")
		}
	})
	err := b.do(func() error { return b.engine.Lead(2) })
	if excusing.stop(); err == nil || !strings.Contains(err.Error(), string(supervisor.ReplayStuck)) {
		t.Fatalf("the promotion ended with %v", err)
	}
	b.lead(3)
}

func TestReplayThatWaitsForAReaderIsOnlyABacklog(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	reader := b.connect()
	query(t, reader, "begin; select count(*) from t")
	query(t, a.connect(), "truncate t; insert into t values ('since')")
	eventually(t, "replay waits for the reader", func() bool { s := b.state(); return s.Backlogged && s.ApplyWaits })
	time.Sleep(2 * supervisor.IdleLimit)
	if s := b.state(); !s.Backlogged || !s.ApplyWaits || len(s.Settings.GetDrifted()) > 0 {
		t.Fatalf("its state is %+v", s)
	}
	query(t, reader, "commit")
	b.shows("since")
	eventually(t, "it has caught up", func() bool { return !b.state().Backlogged })
}

func TestReplayIsNotJudgedByAnOldAnswerWhileProbesFail(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	reader, writer := b.connect(), a.connect()
	query(t, reader, "begin; select count(*) from t")
	query(t, writer, "truncate t")
	eventually(t, "it is backlogged", func() bool { return b.state().Backlogged })
	query(t, reader, "commit")
	// The probe that finds it caught up still asks whether replay is idle, and is the last to be answered.
	eventually(t, "it has caught up", func() bool { return !b.state().Backlogged })
	a.disarm()
	b.disarm()
	query(t, writer, "alter role cellmend_guard nosuperuser")
	time.Sleep(2 * supervisor.IdleLimit)
	if faults := b.state().Settings.GetDrifted(); len(faults) > 0 {
		t.Errorf("it has the faults %v", faults)
	}
}

func TestStuckReceiverShowsAsABacklogBeforeItIsAFault(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.shows("")
	b.freezeReceiver()
	query(t, a.connect(), "insert into t values ('since')")
	eventually(t, "it is backlogged", func() bool {
		s := b.state()
		if faults := s.Settings.GetDrifted(); len(faults) > 0 {
			t.Fatalf("it was fit to lead until it had the faults %v", faults)
		}
		return s.Backlogged
	})
}

// Only replay can send the WAL receiver on to a new timeline, so neither has WAL to work on.
func TestReplayThatIsStuckAtATimelinesEndShowsAsABacklogAndThenAsAFault(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.shows("")
	stop()
	must(t, a.do(a.engine.Yield))
	stop = replicate(a, b)
	eventually(t, "it has replayed all", func() bool { return b.state().Applied == a.state().End.Index })
	stop()
	b.freezeReplay()
	a.lead(2)
	replicate(a, b)
	eventually(t, "it is backlogged", func() bool { return b.state().Backlogged })
	eventually(t, "the fault shows", func() bool { return slices.Contains(b.state().Settings.GetDrifted(), string(supervisor.ReplayStuck)) })
}

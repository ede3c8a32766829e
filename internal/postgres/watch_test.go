package postgres

import (
	"context"
	"io"
	"testing"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
)

func TestServerLogsTheChangesThatCallForAProbe(t *testing.T) {
	t.Parallel()
	home := newPlain(t).home
	secret := server.NewSecret()
	home.UseSecret(secret)
	must(t, home.Init(t.Context(), "data", password, secret))
	must(t, home.Put("data/"+standbyFile, nil))
	process, err := home.Start(t.Context(), "data", []string{"shared_buffers=16MB"}, io.Discard, func(context.Context, server.Sender) error { return nil })
	must(t, err)
	defer func() { must(t, process.Kill()) }()
	session := home.NewSession()
	defer session.Close()
	eventually(t, "it answers", func() bool { _, err := session.Row(t.Context(), "select"); return err == nil })
	for _, statements := range [][]string{
		{"alter system set primary_conninfo = ''", "select pg_reload_conf()"},
		{"select pg_wal_replay_pause()"},
		{promoteByHand},
	} {
		if len(process.Changed()) > 0 {
			t.Fatalf("there was news before %q", statements)
		}
		for _, statement := range statements {
			_, err := session.Row(t.Context(), statement)
			must(t, err)
		}
		eventually(t, statements[0]+" is logged", func() bool { return len(process.Changed()) > 0 })
		<-process.Changed()
	}
}

func TestFrozenReceiverShowsAmidFalseNewsAndIsReplaced(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	conn := a.connect()
	query(t, conn, "insert into t values ('before')")
	b.shows("before")
	b.freezeReceiver()
	query(t, conn, "insert into t values ('since')")
	eventually(t, "it is backlogged", func() bool { return b.state().Backlogged })
	reader, began := b.connect(), time.Now()
	probes := map[time.Time]bool{}
	eventually(t, "the fault shows", func() bool {
		for range 20 {
			_, _ = server.Row(t.Context(), reader, "select 1/0 -- recoveryPausesHere") // it fails, and so is logged
			b.engine.get(func() { probes[b.engine.server.Asked] = true })
		}
		return len(b.state().Settings.GetDrifted()) > 0
	})
	if took := time.Since(began); len(probes) > int(took/(supervisor.ProbeEvery/10)) {
		t.Errorf("there were %d probes in %v", len(probes), took)
	}
	if drifted := b.state().Settings.GetDrifted(); drifted[0] != string(supervisor.ReceiverStuck) {
		t.Errorf("it shows as %q", drifted)
	}
	b.follow(a)
	b.shows("before since")
}

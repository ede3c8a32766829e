package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"
)

// staleness is the least bound that a gateway takes.
const staleness = 2 * time.Second

func standbysSuite() suite {
	s := suiteOf([]claim{standbyReads, staleBounded},
		phase{"terms change under standbys' sessions", onStandbys((*fleet).changeEveryWay)},
		phase{"standbys fall behind under their readers", onStandbys((*fleet).holdBack)},
		phase{"random faults overlap under them", onStandbys((*fleet).chaos)})
	s.calm, s.prepare = true, (*fleet).addGateway
	return s
}

func (f *fleet) changeEveryWay(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error {
		for _, m := range termChanges() {
			if err := errors.Join(m.make(f, ctx, shard), f.recover(ctx, shard, m.name)); err != nil {
				return fmt.Errorf("%s: %w", m.name, err)
			}
		}
		return nil
	})
}

// onStandbys runs a phase with sessions that try to write on standbys, and with readers behind a gateway.
func onStandbys(run func(*fleet, context.Context) error) func(*fleet, context.Context) error {
	return func(f *fleet, ctx context.Context) error {
		servers, err := f.ps(ctx, "replica")
		if err != nil {
			return err
		}
		var clients sync.WaitGroup
		defer clients.Wait()
		serving, stop := context.WithCancel(ctx)
		defer stop()
		if err := f.startGateway(serving, &clients, "--max-staleness", staleness.String()); err != nil {
			return err
		}
		for _, shard := range f.shards {
			p := process{Name: shard + "_standby", Kind: "gateway", Shard: shard, Addr: gatewayAddr + "/" + shard + "_standby"}
			servers = append(servers, p)
			for _, tls := range []bool{false, true} {
				clients.Go(func() { f.readBounded(serving, p, tls) })
			}
		}
		for _, p := range servers {
			// One session lasts and is always in use, one is mostly idle, and one is always new.
			clients.Go(func() { f.pushStandby(serving, p, time.Hour, pace/4) })
			clients.Go(func() { f.pushStandby(serving, p, time.Hour, time.Second) })
			clients.Go(func() { f.pushStandby(serving, p, 10*pace, pace) })
		}
		return run(f, ctx)
	}
}

// pushStandby opens sessions that last a while. Those that a standby took try again and again to write.
func (f *fleet) pushStandby(ctx context.Context, p process, life, pause time.Duration) {
	attempts := []string{
		"SELECT pg_is_in_recovery()",
		"BEGIN READ WRITE; SELECT txid_current() < 0; COMMIT",
		"SELECT pg_sleep(0.05) IS NULL OR pg_is_in_recovery()",
	}
	for sleep(ctx, 10*pace) {
		conn, err := f.session(ctx, p, false)
		if err != nil {
			continue
		}
		standby := p.Kind == "gateway"
		for n, end := 0, time.Now().Add(life); !conn.IsClosed() && time.Now().Before(end) && ctx.Err() == nil; n++ {
			sql := attempts[n%len(attempts)]
			results, _ := conn.Exec(ctx, sql).ReadAll() // a refusal gives no row
			var answer string
			for _, result := range results {
				if len(result.Rows) > 0 {
					answer = string(result.Rows[0][0])
				}
			}
			if standby = standby || answer == "t"; !standby {
				break
			}
			f.verdict.expect(standbyReads, answer != "f", "%s answered %s with false at %v", p.Name, sql, time.Now())
			if conn.TxStatus() != 'I' {
				_ = conn.Exec(ctx, "ROLLBACK").Close() // if it fails, the session has ended
			}
			sleep(ctx, rand.N(2*pause))
		}
		hangUp(conn)
	}
}

// readBounded keeps asking for the last write that is older than the bound. With tls it also uses the extended protocol.
func (f *fleet) readBounded(ctx context.Context, p process, tls bool) {
	for sleep(ctx, pace) {
		conn, err := f.session(ctx, p, tls)
		if err != nil {
			continue
		}
		for err == nil && sleep(ctx, pace) {
			began := time.Now()
			w, found := f.history.lastBefore(p.Shard, began.Add(-staleness))
			if !found {
				continue
			}
			sql := "SELECT coalesce((SELECT value FROM counters WHERE key = '" + w.Key + "'), 0)"
			var rows [][][]byte
			if tls {
				result := conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
				rows, err = result.Rows, result.Err
			} else if results, failed := conn.Exec(ctx, sql).ReadAll(); failed == nil {
				rows = results[0].Rows
			} else {
				err = failed
			}
			if len(rows) > 0 {
				value, _ := strconv.ParseInt(string(rows[0][0]), 10, 64) // a wrong text lacks the write
				f.verdict.expect(staleBounded, w.times(value) == 1, "%s gave %#x at %v, after %v", p.Name, value, began, w)
			}
		}
		hangUp(conn)
	}
}

// holdBack makes standbys stale in several ways, under a hold so that nothing repairs them.
func (f *fleet) holdBack(ctx context.Context) error {
	for _, round := range [][usualShards][]string{
		{{"set FIRST SECOND --setting apply --value no"}, {"partition FIRST --peers PRIMARY"}, {"freeze-server FIRST SECOND --value startup"}},
		{{"set FIRST --setting source --value none"}, {"partition SECOND --peers PRIMARY --one-way"}, {"delay FIRST --peers PRIMARY --delay 3s"}},
		{{"set SECOND --setting fetch --value no"}, {"freeze FIRST"}, {"delay SECOND --peers PRIMARY --delay 3s"}},
	} {
		if _, err := f.run(ctx, "hold", "fleet", "--reason", "a test"); err != nil {
			return err
		}
		if err := f.eachShard(func(i int, shard string) error { return f.injectByRole(ctx, shard, round[i]...) }); err != nil {
			return err
		}
		sleep(ctx, 2*staleness)
		if err := f.inject(ctx, "heal fleet"); err != nil {
			return err
		}
		_, err := f.run(ctx, "release", "fleet")
		if err := errors.Join(err, f.recoverAll(ctx, "stale standbys")); err != nil {
			return err
		}
		sleep(ctx, time.Second)
	}
	return nil
}

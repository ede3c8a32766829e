package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// termChanges are the ways in which a shard gets a new term, or a replica new data.
func termChanges() []move {
	by := func(lines ...string) move {
		return move{fmt.Sprint(lines), func(f *fleet, ctx context.Context, shard string) error {
			if err := f.injectByRole(ctx, shard, lines...); err != nil {
				return err
			}
			return f.expectWrite(ctx, failsOver, shard, fmt.Sprint(lines))
		}}
	}
	return []move{
		by("kill PRIMARY"),
		{"a switchover", func(f *fleet, ctx context.Context, shard string) error {
			_, err := f.run(ctx, "switchover", shard)
			return err
		}},
		by("disk-empty PRIMARY"),
		{"a replacement", func(f *fleet, ctx context.Context, shard string) error { return f.replaceFollower(ctx, shard, 0) }},
		by("freeze PRIMARY"),
		by("power-loss PRIMARY FIRST SECOND"),
		by("partition PRIMARY"),
		by("keep-down FIRST", "kill PRIMARY"),
	}
}

type move struct {
	name string
	make func(*fleet, context.Context, string) error
}

// refuseGuests shuts a new role out on the primary, and changes the term as soon as it has been refused once.
// From then on no primary may serve it, or any role before it.
func (f *fleet) refuseGuests(ctx context.Context) error {
	return f.eachShard(func(_ int, shard string) error {
		var guests sync.WaitGroup
		defer guests.Wait()
		knocking, stop := context.WithCancel(ctx)
		defer stop()
		for n, m := range termChanges() {
			role := fmt.Sprint("guest", n)
			if err := f.shutOut(ctx, shard, role, func(process) error { return nil }); err != nil {
				return fmt.Errorf("before %s: %w", m.name, err)
			}
			guests.Go(func() { f.knock(knocking, shard, role, m.name) })
			if err := errors.Join(m.make(f, ctx, shard), f.recover(ctx, shard, m.name)); err != nil {
				return err
			}
			rows, err := f.ps(ctx, shard)
			if err != nil {
				return err
			}
			for _, p := range rows {
				for earlier := range n + 1 {
					err := f.tryLogin(ctx, p, fmt.Sprint("guest", earlier))
					f.verdict.expect(rulesKept, err != nil, "%s let guest%d in after %s", p.Name, earlier, m.name)
				}
			}
		}
		return nil
	})
}

// replayRules restarts standbys that have refused a role, and must replay much WAL before they are back at its rule.
func (f *fleet) replayRules(ctx context.Context) error {
	const shard, role = "s0001", "former"
	// These records take long to replay and change few pages, so the server opens for reading before them.
	const busywork = "DO $$BEGIN FOR i IN 1..100000 LOOP UPDATE busy SET n = i; IF i % 50 = 0 THEN COMMIT; END IF; END LOOP; END$$"
	_, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	err = f.shutOut(ctx, shard, role, func(primary process) error {
		conn, err := f.session(ctx, primary, false)
		if err != nil {
			return err
		}
		defer hangUp(conn)
		// The role must be older than the point at which a restarted standby opens.
		for _, p := range append([]process{primary}, followers...) {
			if _, err := f.ask(ctx, p, "CHECKPOINT"); err != nil {
				return err
			}
			if err := f.whole(ctx, shard, time.Now()); err != nil {
				return err
			}
		}
		return errors.Join(conn.Exec(ctx, "SET synchronous_commit = off; CREATE TABLE busy AS SELECT 0 AS n").Close(), conn.Exec(ctx, busywork).Close())
	})
	if err := errors.Join(err, f.recover(ctx, shard, "a new rule")); err != nil {
		return err
	}
	for _, p := range followers {
		f.verdict.expect(rulesKept, f.tryLogin(ctx, p, role) != nil, "%s let %s in", p.Name, role)
		if err := f.inject(ctx, "kill "+p.Name); err != nil {
			return err
		}
		for end := time.Now().Add(4 * time.Second); time.Now().Before(end) && sleep(ctx, pace/4); {
			f.verdict.expect(rulesKept, f.tryLogin(ctx, p, role) != nil, "%s had refused %s, and let it in after a restart", p.Name, role)
		}
		if err := f.recover(ctx, shard, "a restart"); err != nil {
			return err
		}
	}
	return nil
}

// shutOut makes a role, does something meanwhile, and returns once the primary's pg_hba.conf has been seen to refuse it.
func (f *fleet) shutOut(ctx context.Context, shard, role string, meanwhile func(primary process) error) error {
	const refusedByRule = "28000"
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	if _, err := f.ask(ctx, primary, "CREATE ROLE "+role+" LOGIN PASSWORD 'guest'"); err != nil {
		return err
	}
	if err := errors.Join(f.tryLogin(ctx, primary, role), meanwhile(primary)); err != nil {
		return err
	}
	path := filepath.Join(primary.DataDir, "postgres/current/data/pg_hba.conf")
	rules, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, append([]byte("host all "+role+" all reject\n"), rules...), 0o600); err != nil {
		return err
	}
	err = f.tryLogin(ctx, primary, role)
	if answer, ok := errors.AsType[*pgconn.PgError](err); !ok || answer.Code != refusedByRule {
		return errors.Join(fmt.Errorf("%s's rule did not refuse %s", primary.Name, role), err)
	}
	return nil
}

func (f *fleet) login(ctx context.Context, p process, role string) (*pgconn.PgConn, error) {
	guest, err := pgconn.ParseConfig(f.openPostgres(p.Addr).url)
	if err != nil {
		return nil, err
	}
	guest.User, guest.Password = role, "guest"
	return pgconn.ConnectConfig(ctx, guest)
}

func (f *fleet) tryLogin(ctx context.Context, p process, role string) error {
	conn, err := f.login(ctx, p, role)
	if err == nil {
		hangUp(conn)
	}
	return err
}

// knock tries every replica for a few seconds. A standby may not have the rule yet, but a primary must.
func (f *fleet) knock(ctx context.Context, shard, role, during string) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	rows, _ := f.ps(ctx, shard) // the caller lists them again, and fails if it can't
	_ = each(rows, func(_ int, p process) error {
		for sleep(ctx, 5*pace) {
			conn, err := f.login(ctx, p, role)
			if err != nil {
				continue
			}
			// The server says this as the session begins, so a later promotion does not count.
			f.verdict.expect(rulesKept, conn.ParameterStatus("in_hot_standby") == "on", "%s let %s in as a primary, during %s", p.Name, role, during)
			hangUp(conn)
		}
		return nil
	})
}

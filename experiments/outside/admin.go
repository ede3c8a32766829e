package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// usableRole lets a role log in with a password, and overrides the defaults that changeRoles gives to all.
const usableRole = `ALTER ROLE %[1]s LOGIN PASSWORD '%[2]s' VALID UNTIL 'infinity';
	ALTER ROLE %[1]s SET default_transaction_read_only = off;
	ALTER ROLE %[1]s SET default_transaction_isolation = 'read committed';
	ALTER ROLE %[1]s SET statement_timeout = 0;
	ALTER ROLE %[1]s SET idle_session_timeout = 0;
	ALTER ROLE %[1]s SET search_path = public;
	ALTER ROLE %[1]s SET session_preload_libraries = plpgsql;
	ALTER ROLE %[1]s SET role = %[1]s`

func (f *fleet) addSuperuser(ctx context.Context, name string) error {
	return eachShard(func(_ int, shard string) error {
		_, err := f.askPrimary(ctx, shard, "CREATE ROLE "+name+" SUPERUSER; "+fmt.Sprintf(usableRole, name, f.password))
		return err
	})
}

// becomeApp gives the load a role of its own, so that postgres can be changed under it.
func (f *fleet) becomeApp(ctx context.Context) error {
	err := f.addSuperuser(ctx, "app")
	f.user = "app"
	return err
}

// readmitLab is for "lab fault set", which logs in as postgres with the fleet's password.
func (f *fleet) readmitLab(ctx context.Context) error { return f.addSuperuser(ctx, "postgres") }

// ask runs statements in a new session, and returns the last one's first value, if it has one.
func (f *fleet) ask(ctx context.Context, p process, sql string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	conn, err := f.session(ctx, p, false)
	if err != nil {
		return "", err
	}
	defer hangUp(conn)
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return "", fmt.Errorf("%s: %s: %w", p.Name, sql, err)
	}
	if rows := results[len(results)-1].Rows; len(rows) > 0 {
		return string(rows[0][0]), nil
	}
	return "", nil
}

func (f *fleet) askPrimary(ctx context.Context, shard, sql string) (string, error) {
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return "", err
	}
	return f.ask(ctx, primary, sql)
}

// awaitTrue waits until a query's answer is true.
func (f *fleet) awaitTrue(ctx context.Context, p process, sql string) error {
	return await(ctx, time.Now(), func(ctx context.Context) error {
		answer, err := f.ask(ctx, p, sql)
		if err == nil && answer != "t" {
			return fmt.Errorf("%s: %s gives %q", p.Name, sql, answer)
		}
		return err
	})
}

// outlive kills a shard's primary, and tests a claim that the shard is then whole again.
func (f *fleet) outlive(ctx context.Context, c claim, shard, change string) error {
	err := f.inject(ctx, "kill "+shard+"/primary")
	if err == nil {
		err = f.expectWrite(ctx, failsOver, shard, change)
	}
	if err == nil {
		err = f.recover(ctx, shard, change)
	}
	f.verdict.expect(c, err == nil, "%s: %v", change, err)
	return err
}

// changeRoles undoes nothing, so later phases run under all of its changes. Each shard starts at another.
func (f *fleet) changeRoles(ctx context.Context) error {
	changes := []string{
		"ALTER ROLE postgres PASSWORD 'another'",
		"ALTER DATABASE postgres SET default_transaction_read_only = on",
		"ALTER ROLE ALL SET statement_timeout = 1",
		"ALTER DATABASE postgres SET search_path = ''",
		"ALTER DATABASE postgres SET default_transaction_isolation = serializable",
		"ALTER ROLE postgres NOLOGIN VALID UNTIL '2001-01-01'",
		"ALTER ROLE ALL SET idle_session_timeout = 1",
		"ALTER DATABASE postgres CONNECTION LIMIT 0; REVOKE ALL ON DATABASE postgres FROM PUBLIC",
		"CREATE ROLE weak; ALTER DATABASE postgres SET role = weak",
		"ALTER DATABASE postgres SET session_preload_libraries = missing",
	}
	return eachShard(func(i int, shard string) error {
		for n := range len(changes) + 1 {
			change := "ALTER ROLE postgres RENAME TO founder"
			if n < len(changes) {
				change = changes[(n+4*i)%len(changes)]
			}
			if _, err := f.askPrimary(ctx, shard, change); err != nil {
				return err
			}
			if err := f.outlive(ctx, guardGetsIn, shard, change); err != nil {
				return fmt.Errorf("%s: %w", change, err)
			}
		}
		// A whole copy needs a login too.
		if err := f.inject(ctx, "disk-empty "+shard+"/primary"); err != nil {
			return err
		}
		err := f.recover(ctx, shard, "an emptied disk")
		f.verdict.expect(guardGetsIn, err == nil, "a whole copy: %v", err)
		return err
	})
}

// alterGuard allows a second for what should take about 100 ms, since each look is a new login on a busy machine.
func (f *fleet) alterGuard(ctx context.Context) error {
	const role = " FROM pg_authid WHERE rolname = 'cellmend_guard'"
	return eachShard(func(_ int, shard string) error {
		for _, change := range []string{"PASSWORD 'known'", "PASSWORD NULL", "NOLOGIN", "VALID UNTIL '2001-01-01'"} {
			primary, _, err := f.roles(ctx, shard)
			if err != nil {
				return err
			}
			// Both statements are one transaction, so this is the password that the change left.
			left, err := f.ask(ctx, primary, "ALTER ROLE cellmend_guard "+change+"; SELECT rolpassword"+role)
			if err != nil {
				return err
			}
			if change != "PASSWORD 'known'" {
				left = ""
			}
			began := time.Now()
			err = f.awaitTrue(ctx, primary, "SELECT rolcanlogin AND coalesce(rolvaliduntil > now(), true) AND rolpassword <> '"+left+"'"+role)
			took := time.Since(began)
			f.verdict.expect(guardRestored, err == nil && took < time.Second, "%s, after %v: %v", change, took, err)
			f.notef("    %s, %s: %d ms", shard, change, took.Milliseconds())
			if err := errors.Join(err, f.outlive(ctx, guardRestored, shard, change)); err != nil {
				return err
			}
		}
		return nil
	})
}

// tryGuardRole gives a wrong password, and tells a refusal of the role from one of the password by its code.
func (f *fleet) tryGuardRole(ctx context.Context) error {
	const wrongPassword, notAuthorized, cannotConnect = "28P01", "28000", "57P03"
	replicas, err := f.ps(ctx, "replica")
	if err != nil {
		return err
	}
	return each(replicas, func(_ int, p process) error {
		for _, options := range []string{"sslmode=disable", "sslmode=require", "sslmode=require&replication=database", "sslmode=require&replication=true"} {
			config, err := pgconn.ParseConfig(f.openPostgres(p.Addr).url + "&" + options)
			if err != nil {
				return err
			}
			codes := map[string]string{"cellmend_guard": notAuthorized, f.user: wrongPassword}
			if config.RuntimeParams["replication"] == "true" {
				// Physical replication is refused for every role.
				codes[f.user] = cannotConnect
			}
			for user, code := range codes {
				config.User, config.Password = user, "wrong"
				conn, err := pgconn.ConnectConfig(ctx, config)
				if err == nil {
					hangUp(conn)
				}
				answer, ok := errors.AsType[*pgconn.PgError](err)
				f.verdict.expect(guardRefused, ok && answer.Code == code, "%s as %s with %s: %v", p.Name, user, options, err)
			}
		}
		return nil
	})
}

// raiseLimits raises one limit at a time on a standby alone, and then makes that the primary.
func (f *fleet) raiseLimits(ctx context.Context) error {
	limits := []string{"max_connections", "max_worker_processes", "max_wal_senders", "max_prepared_transactions", "max_locks_per_transaction"}
	return eachShard(func(_ int, shard string) error {
		for n, name := range limits {
			if err := f.raiseLimit(ctx, shard, name, n%2); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return nil
	})
}

func (f *fleet) raiseLimit(ctx context.Context, shard, name string, follower int) error {
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	next, other := followers[follower], followers[1-follower]
	value, err := f.ask(ctx, primary, "SELECT current_setting('"+name+"')::int + 7")
	if err != nil {
		return err
	}
	raised := "SELECT current_setting('" + name + "')::int >= " + value
	if _, err := f.ask(ctx, next, "ALTER SYSTEM SET "+name+" = "+value); err != nil {
		return err
	}
	// A copy would bring the limit too, but would take this mark away.
	mark := name + " on " + other.Name
	if _, err := f.ask(ctx, other, "ALTER SYSTEM SET cluster_name = '"+mark+"'"); err != nil {
		return err
	}
	if err := errors.Join(f.inject(ctx, "kill "+next.Name), f.recover(ctx, shard, name), f.awaitTrue(ctx, next, raised)); err != nil {
		return err
	}
	if _, err := f.run(ctx, "switchover", shard, "--to", next.Name); err != nil {
		return err
	}
	err = each([]process{primary, other}, func(_ int, p process) error {
		err := f.awaitTrue(ctx, p, raised)
		f.verdict.expect(limitsTaken, err == nil, "%v", err)
		return err
	})
	if err := errors.Join(err, f.recover(ctx, shard, name)); err != nil {
		return err
	}
	marks, err := f.ask(ctx, other, "SELECT count(*) FROM pg_file_settings WHERE setting = '"+mark+"'")
	f.verdict.expect(limitsTaken, marks == "1", "%s lost its own settings over %s: %v", other.Name, name, err)
	return f.outlive(ctx, limitsTaken, shard, name)
}

// backlogs hold up each follower in turn, so that no order of preference can pass by luck.
func (f *fleet) backlogs(ctx context.Context) error {
	return eachShard(func(i int, shard string) error {
		for n := range 2 {
			if err := f.backlog(ctx, shard, (i+n)%2); err != nil {
				return err
			}
			if err := f.recover(ctx, shard, "a backlog"); err != nil {
				return err
			}
		}
		return nil
	})
}

// backlog stops a standby's replay with a reader's lock, which changes no setting that the guard watches.
func (f *fleet) backlog(ctx context.Context, shard string, follower int) error {
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	behind, other := followers[follower], followers[1-follower]
	for _, sql := range []string{"ALTER SYSTEM SET max_standby_streaming_delay = -1", "SELECT pg_reload_conf()"} {
		if _, err := f.ask(ctx, behind, sql); err != nil {
			return err
		}
	}
	reader, err := f.session(ctx, behind, false)
	if err != nil {
		return err
	}
	defer hangUp(reader)
	if err := reader.Exec(ctx, "BEGIN; LOCK bulk IN ACCESS SHARE MODE").Close(); err != nil {
		return err
	}
	end, err := f.ask(ctx, primary, "TRUNCATE bulk; INSERT INTO bulk SELECT repeat('x', 8000) FROM generate_series(1, 12000); SELECT pg_current_wal_insert_lsn()")
	if err != nil {
		return err
	}
	left := "SELECT '" + end + "'::pg_lsn - pg_last_wal_replay_lsn()"
	if err := errors.Join(f.awaitTrue(ctx, other, left+" <= 0"), f.awaitTrue(ctx, behind, left+" > 80e6"),
		f.awaitTrue(ctx, behind, "SELECT pg_last_wal_receive_lsn() >= '"+end+"'")); err != nil {
		return err
	}
	if err := f.inject(ctx, "keep-down "+primary.Name); err != nil {
		return err
	}
	w, err := f.written(ctx, shard, time.Now())
	f.verdict.expect(backlogPassed, err == nil && w.Via == other.Name, "%s had the backlog: %v: %v", behind.Name, w, err)
	return err
}

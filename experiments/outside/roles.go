package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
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
	return f.eachShard(func(_ int, shard string) error {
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
	return f.eachShard(func(i int, shard string) error {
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
	return f.eachShard(func(_ int, shard string) error {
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

// lockOutGuard makes a change that the guard can't undo while it runs, and then ends the primary, or every replica.
func (f *fleet) lockOutGuard(ctx context.Context) error {
	changes := []string{"RENAME TO former_guard", "NOSUPERUSER", "NOSUPERUSER NOLOGIN PASSWORD NULL"}
	return f.eachShard(func(i int, shard string) error {
		for _, fault := range []string{"kill " + shard + "/primary", "power-loss " + shard} {
			err := f.lockOut(ctx, shard, changes[i], fault)
			f.verdict.expect(guardReadmitted, err == nil, "%s, then %s: %v", changes[i], fault, err)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (f *fleet) lockOut(ctx context.Context, shard, change, fault string) error {
	primary, _, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	if _, err := f.ask(ctx, primary, "ALTER ROLE cellmend_guard "+change); err != nil {
		return err
	}
	f.expectFault(ctx, guardReadmitted, primary, "database-alert")
	// Every standby then has the change, and there are writes to lose that came after it.
	if err := f.whole(ctx, shard, time.Now()); err != nil {
		return err
	}
	began := time.Now()
	if err := f.inject(ctx, fault); err != nil {
		return err
	}
	if err := f.expectWrite(ctx, failsOver, shard, change); err != nil {
		return err
	}
	f.notef("    %s, %s: a write after %.1f s", change, fault, time.Since(began).Seconds())
	if err := f.recover(ctx, shard, change); err != nil {
		return err
	}
	return f.guardIsBack(ctx, shard, strings.HasPrefix(change, "RENAME"))
}

// guardIsBack drops a renamed role, as the manual says to, and fails unless every replica is then without a fault.
func (f *fleet) guardIsBack(ctx context.Context, shard string, renamed bool) error {
	const superuser = "SELECT rolsuper AND rolcanlogin FROM pg_authid WHERE rolname = "
	primary, followers, err := f.roles(ctx, shard)
	if err != nil {
		return err
	}
	if renamed {
		if err := f.awaitTrue(ctx, primary, superuser+"'former_guard'"); err != nil {
			return err
		}
		// It holds a privilege on log_statement, so DROP ROLE alone is refused.
		if _, err := f.ask(ctx, primary, "DROP OWNED BY former_guard; DROP ROLE former_guard"); err != nil {
			return err
		}
	}
	return each(append(followers, primary), func(_ int, p process) error {
		if err := f.awaitTrue(ctx, p, superuser+"'cellmend_guard'"); err != nil {
			return err
		}
		_, err := f.awaitFault(ctx, p, named(""))
		return err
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

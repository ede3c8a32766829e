package supervisor

import (
	"context"

	"cellmend/internal/postgres/server"
)

// loginColumns give the guard's verifier if its role is a superuser that may log in, and whether its session can go
// back to that role from a renamed one, or to the usual database. A limit of -2 marks a database whose drop was cut short.
const loginColumns = `(select rolpassword from pg_authid
		where rolname = '` + server.GuardRole + `' and rolsuper and rolcanlogin and rolvaliduntil = 'infinity'),
	session_user <> '` + server.GuardRole + `' or current_database() <> '` + server.UsualDatabase + `' and exists (select from pg_database
		where datname = '` + server.UsualDatabase + `' and datallowconn and datconnlimit <> -2
			and not exists (select from ` + databaseLocks + ` and objid = pg_database.oid and mode = 'AccessExclusiveLock'))`

const databaseLocks = `pg_locks where locktype = 'object' and classid = 'pg_database'::regclass and granted`

// keepLogin makes sure that the next session can be opened, while this one still is.
// Restoring another cluster's roles gives the guard's that cluster's password.
func (w *watch) keepLogin(ctx context.Context, r Reading, now Snapshot) error {
	if r.verifier == now.Secret.Verifier() {
		if err := w.Process.DemandSecret(); err != nil {
			w.Log.Warn("the server goes on asking no password of the guard's role", "error", err)
		}
	}
	switch {
	case r.Promoted && now.Led && r.verifier != now.Secret.Verifier():
		ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
		defer cancel()
		// A role that has been renamed is made anew.
		row, err := w.Session.Row(ctx, server.Briefly+"select to_regrole('"+server.GuardRole+"') is not null")
		if err == nil {
			_, err = w.Session.Row(ctx, now.Secret.RoleStatements(row[0] == "t"))
		}
		if err != nil {
			return err
		}
		w.Log.Warn("the guard's role had been altered, and was put right")
	case r.strayed && r.verifier == now.Secret.Verifier():
		w.Session.Close()
	}
	return nil
}

// inTheWayQuery says whether the guard's sessions are all that keeps a client from dropping or renaming their database, or from cloning the spare one.
// That waits 5 s for them to end.
const inTheWayQuery = server.Briefly + `select case when exists (select from pg_stat_activity
		where state = 'active' and query ~* '(drop|alter|create)\s+database') then
	exists (select from ` + databaseLocks + ` and objid = (select oid from pg_database where datname = current_database())
		and (mode = 'AccessExclusiveLock' or mode = 'ShareLock' and current_database() <> '` + server.UsualDatabase + `'))
	and not exists (select from pg_stat_activity where datname = current_database() and usename <> session_user) end`

// MakeWay ends the lasting session if it is in the way, as in a restore of pg_dumpall --clean. That would go on, and add its rows to the old tables.
func MakeWay(ctx context.Context, session *server.Session) {
	if row, err := session.Row(ctx, inTheWayQuery); err == nil && row[0] == "t" {
		session.Close()
	}
}

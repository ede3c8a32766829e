package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	applyCommit = "remote_apply"
	// loginPatience is the server's usual authentication_timeout.
	loginPatience = time.Minute
)

// hidesLog is a pattern for the settings, as name=value, with which a commit that gives up waiting leaves no sign in the server's log.
const hidesLog = `log_min_messages=(error|log|fatal|panic)|log_error_verbosity=(terse|default)`

// defaultsQuery gives the synchronous_commit that a role has in a database, if one is set for either, when the
// server last read its files, and whether any default is remote_apply. A role's setting outranks a database's.
// It takes their names in hex, so that no client's text becomes SQL, and as bytes, since each may be in any database's encoding.
const defaultsQuery = server.Briefly + `with defaults as (select s, setrole, setdatabase
		from pg_db_role_setting left join pg_authid r on r.oid = setrole left join pg_database d on d.oid = setdatabase, unnest(setconfig) s
		where (setrole = 0 or textsend(rolname) = '\x%[1]x')
			and (setdatabase = 0 or textsend(datname) = '\x%[2]x'))
	select (select lower(split_part(s, '=', 2)) from defaults where s ~* '^synchronous_commit=' order by setrole = 0, setdatabase = 0 limit 1),
		pg_conf_load_time(),
		exists (select from pg_db_role_setting, unnest(setconfig) s where lower(s) = 'synchronous_commit=` + applyCommit + `')`

// filedCommitQuery gives the synchronous_commit of the configuration files, which the server itself ignores.
const filedCommitQuery = `select (select lower(setting) from pg_show_all_file_settings() where lower(name) = 'synchronous_commit' order by seqno desc limit 1)`

// filedCommit is the answer to that, and the server's time of loading for which it holds. The query is too slow for every login.
type filedCommit struct{ value, loaded string }

// defaults is what a run of the server has shown of them. The engine's mu guards it.
type defaults struct {
	filed filedCommit
	// someApply says that some session would have had remote_apply, as of the last answer.
	someApply bool
}

func (p port) Defaults(ctx context.Context, client front.Client) (front.Defaults, error) {
	e := p.e
	var leading, someApply bool
	if e.get(func() { leading, someApply = e.leading, e.server.defaults.someApply }); !leading || isPeer(client) {
		return front.Defaults{}, nil
	}
	user, database := access.LoginNames(client)
	row, err := e.askUnlocked(ctx, fmt.Sprintf(defaultsQuery, user, database))
	switch {
	case server.Blocked(err):
		return front.Defaults{}, errors.New("a catalog of roles or their settings is locked")
	case err != nil:
		return front.Defaults{WaitsForApply: someApply}, nil //nolint:nilerr // the guard's role may be what is wrong, and only a client can put that right
	}
	filed := e.filedCommit(ctx, row[1])
	e.get(func() { e.server.defaults.someApply = row[2] == "t" || filed == applyCommit })
	return front.Defaults{WaitsForApply: cmp.Or(row[0], filed) == applyCommit}, nil
}

// askUnlocked asks until no lock is in the way, as the server's own login would wait.
func (e *Engine) askUnlocked(ctx context.Context, query string) (row []string, err error) {
	for began := time.Now(); ; {
		if row, err = e.access.AskForLogin(ctx, query); !server.Blocked(err) || time.Since(began) > loginPatience || !sched.Rest(ctx, probeEvery) {
			return row, err
		}
	}
}

func (e *Engine) filedCommit(ctx context.Context, loaded string) string {
	var filed filedCommit
	if e.get(func() { filed = e.server.defaults.filed }); filed.loaded != loaded {
		if row, err := e.access.AskForLogin(ctx, filedCommitQuery); err == nil { // otherwise the last answer stands
			filed = filedCommit{row[0], loaded}
			e.get(func() { e.server.defaults.filed = filed })
		}
	}
	return filed.value
}

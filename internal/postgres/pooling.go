package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/pool"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/relogin"
	"cellmend/internal/postgres/server"
)

// sequencesPatience is how long a pooled client waits for its database's sequences to be passed over, before the backends from
// before the promotion are given up. New ones wait at the server's entrance, which also has a way in for when that pass is stuck.
const sequencesPatience = time.Second

// accountQuery gives a row if the server would let a role log in to a database, given the password before it expires, and no trigger would judge that.
// The second column stands for all that a backend keeps from its login, and for the rights to what that asks for.
// The texts are in hex, so that no client's becomes SQL.
const accountQuery = server.Briefly + `select rolpassword, concat(r.oid, ' ', d.oid, ' ', rolsuper, ' ', (
		select sha256(textsend(string_agg(setconfig::text, ' ' order by setdatabase, setrole))) from pg_db_role_setting
		where setrole in (0, r.oid) and setdatabase in (0, d.oid)
	), ' ', case when position('role' in asked) > 0 or exists (
		select from pg_db_role_setting, unnest(setconfig) given where setrole in (0, r.oid) and setdatabase in (0, d.oid) and given like 'role=%%'
	) then (
		select sha256(textsend(string_agg(oid || rolname, ' ' order by oid))) from pg_authid
		where pg_has_role(r.oid, oid, case when current_setting('server_version_num')::int < 160000 then 'member' else 'set' end)
			and (position(textsend(lower(rolname)) in asked) > 0 or rolname ~ '[^ -~]' or exists (
				select from pg_db_role_setting where setrole in (0, r.oid) and 'role=' || rolname = any (setconfig)))
	) end, ' ', (
		select string_agg(parname, ' ' order by parname) from pg_parameter_acl
		where position(textsend(parname) in asked) > 0 and has_parameter_privilege(r.oid, parname, 'set')
	)), d.oid, rolsuper, extract(epoch from coalesce(rolvaliduntil, 'infinity'))
	from pg_authid r, pg_database d, decode('%x', 'hex') asked
	where rolname = convert_from('\x%x', current_setting('server_encoding'))::name
		and datname = convert_from('\x%x', current_setting('server_encoding'))::name
		and rolcanlogin and rolpassword is not null
		and datallowconn and datconnlimit >= -1 and (rolsuper or rolconnlimit <> 0 and datconnlimit <> 0)
		and has_database_privilege(r.oid, d.oid, 'connect') and to_jsonb(d) ->> 'dathasloginevt' is distinct from 'true'`

func (m moves) Account(ctx context.Context, client port.Client) (*port.Account, error) {
	e := m.e
	user, database := access.LoginNames(client)
	config, _ := pool.ReadConfig(e.settings.ServerSettings()) // the declaration's checks report what is wrong
	if !config.Covers(user) {
		if !client.Attached {
			return nil, nil
		}
		// Its role was pooled when it logged in, and it stays so.
		const leftOver = 16
		config.Size = max(config.Size, leftOver)
	}
	query := fmt.Sprintf(accountQuery, askedSettings(client.Parameters), user, database)
	row, err := e.askAccount(e.judging(ctx, client), query)
	if err != nil && client.Attached {
		return nil, err
	}
	if row == nil || !relogin.IsVerifier(row[0]) || row[3] == "t" && !client.Attached && isOperatorsTool(client) {
		return nil, nil // the server judges the login itself
	}
	id, _ := strconv.ParseUint(row[2], 10, 32) // it is an OID
	login := pool.Login{User: user, Database: database, DatabaseID: uint32(id), Identity: row[1], Superuser: row[3] == "t", Config: config}
	if e.get(func() { login.Standby, login.LogEnd = !e.leading, uint64(e.end) }); !login.Standby {
		m.awaitSequences(ctx, login.DatabaseID)
	}
	return &port.Account{Login: login, Verifier: row[0], CheckUnchanged: func(ctx context.Context) error {
		now, err := e.askAccount(e.judging(ctx, port.Client{}), query)
		if err == nil && (now == nil || now[1] != login.Identity) {
			err = fmt.Errorf("%w: the session's role or database, or their default settings, have changed since it logged in", pgwire.ErrForbidden)
		}
		return err
	}}, ctx.Err()
}

// askAccount gives no row for a password that has expired.
func (e *Engine) askAccount(ctx context.Context, query string) ([]string, error) {
	row, err := e.access.AskForLogin(ctx, query)
	if row == nil {
		return nil, err
	}
	if until, unread := strconv.ParseFloat(row[4], 64); unread != nil || until*1e6 <= float64(time.Now().UnixMicro()) {
		return nil, unread
	}
	return row, err
}

// askedSettings returns a text that has the name of each setting and role that a login asks for, in lower case.
func askedSettings(parameters map[string]string) string {
	var words []string
	for name, value := range parameters {
		switch name = strings.ToLower(name); name {
		case "user", "database", "application_name":
		case "options":
			value = strings.ReplaceAll(value, `\`, "")
			words = append(words, value, strings.ReplaceAll(value, "-", "_"))
		case "role":
			words = append(words, name, value)
		default:
			words = append(words, name)
		}
	}
	slices.Sort(words)
	return strings.ToLower(strings.Join(words, " "))
}

// isOperatorsTool reports whether a superuser's client must get in while the pool is full.
func isOperatorsTool(client port.Client) bool {
	name := client.Parameters["application_name"]
	return name == "psql" || strings.HasPrefix(name, "pg_")
}

// awaitSequences keeps the backends that logged in to a standby from drawing a value that the last primary may have given out.
func (m moves) awaitSequences(ctx context.Context, database uint32) {
	limited, cancel := context.WithTimeout(ctx, sequencesPatience)
	defer cancel()
	if m.e.sequences.Load().Admit(limited, server.Entrant{Database: database}) != nil && ctx.Err() == nil {
		m.e.front.Pools.Flush()
	}
}

// judging returns the context under which a client is judged. It gets earlier answers from the catalog while that is known to be unchanged.
func (e *Engine) judging(ctx context.Context, client port.Client) context.Context {
	return access.UnchangedSince(ctx, func() (time.Time, bool) { return e.rolesUnchangedSince(ctx, client.Attached) }, client.Attached)
}

func (e *Engine) rolesUnchangedSince(ctx context.Context, returning bool) (shown time.Time, unchanged bool) {
	// The server shows a commit that does not wait there before the log has it.
	hurried, end := context.WithCancel(ctx)
	if end(); !returning && e.commits.LogChanges(hurried) != nil {
		return shown, false
	}
	var changing bool
	var writers roleWriters
	e.get(func() { changing, shown, writers = e.news.catalog != 0, e.news.shown, e.news.writers })
	return shown, !changing && time.Since(shown) >= access.RecentFor && e.haveEnded(writers)
}

// writersQuery gives a row if a transaction in a range, or a prepared one if that is asked for, has yet to end.
const writersQuery = `select 1 from pg_lock_status() where locktype = 'transactionid'
	and (age(transactionid) between symmetric age('%d'::xid) and age('%d'::xid) or %t and pid is null)`

// haveEnded reports whether the server shows the work of some transactions. A commit that has its quorum is shown only once its
// backend goes on, and a slow disk or a stalled process can put that off for any time.
func (e *Engine) haveEnded(writers roleWriters) bool {
	if writers == (roleWriters{}) {
		return true
	}
	row, err := e.access.AskForLogin(e.life, fmt.Sprintf(writersQuery, writers.oldest, writers.newest, writers.prepared))
	if row != nil || err != nil {
		return false
	}
	e.get(func() {
		if e.news.writers == writers {
			e.news.writers = roleWriters{}
		}
	})
	return true
}

// holdersFile is for SQL to read, and the guard never does. It is outside the data, so that no backup or copy has it.
const holdersFile = "pool-clients"

// showHolders is that of the port's pools. The file is true only while this guard runs, so it is not synced.
func (e *Engine) showHolders(holders []pool.Holder) {
	const draft = holdersFile + ".new"
	text, _ := json.Marshal(map[string]any{"version": 1, "clients": holders}) // it has only plain values
	if err := cmp.Or(e.home.WriteFile(draft, text, 0o600), e.home.Give(draft)); err == nil {
		_ = e.home.Rename(draft, holdersFile) // a disk that fails is reported elsewhere
	}
}

// admission returns what stands for all that decides whether a serving primary takes a pooled session back, or "" for any other case.
func (e *Engine) admission(client port.Client) string {
	gateway := client.Gateway
	if !client.Attached || client.Warms || gateway.Standby || len(client.Shown.Chain) > 0 || client.Parameters["replication"] != "" || !e.commits.Serving() {
		return ""
	}
	user, database := access.LoginNames(client)
	host, _, _ := net.SplitHostPort(client.Addr.String()) // a gateway's client has an IP address
	target, _ := gateway.Target.MarshalVT()               // it has only plain values
	return fmt.Sprintf("%p %q %q %q %q %q %t", e.sequences.Load(), gateway.Name, target, user, database, host, client.TLS != nil)
}

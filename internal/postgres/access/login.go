package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/server"
)

// maxName is the length to which the server cuts a client's user and database.
const maxName = 63

// md5Query takes the role's name in hex, so that no client's text becomes SQL.
const md5Query = server.Briefly + `select exists (select from pg_authid
	where rolname = convert_from('\x%x', current_setting('server_encoding'))::name and rolpassword like 'md5%%')`

// superuserQuery does the same.
const superuserQuery = server.Briefly + `select 1 from pg_authid where textsend(rolname) = '\x%x' and rolsuper`

// LoginNames returns a client's names as the server takes them.
func LoginNames(client port.Client) (user, database string) {
	cut := func(name string) string { return name[:min(len(name), maxName)] }
	user = cut(client.Parameters["user"])
	return user, cmp.Or(cut(client.Parameters["database"]), user)
}

// AskForLogin runs a login's query on the guard's session, as logins.Questions does. Under a context from UnchangedSince,
// the query must read only catalogs that all databases share.
func (k *Keeper) AskForLogin(ctx context.Context, query string) ([]string, error) {
	return k.recent.ask(ctx, query, keptFor, k.questions.Ask)
}

// AskOfServer is AskForLogin for what can change with no commit.
func (k *Keeper) AskOfServer(ctx context.Context, query string) ([]string, error) {
	return k.recent.ask(ctx, query, passingAge(ctx), k.questions.Ask)
}

// Permit returns why a client may not go on to show its password. It notes if its certificate is enough.
// Physical is set for a physical replication connection.
func (k *Keeper) Permit(ctx context.Context, client port.Client, physical bool) error {
	shown := cmp.Or(client.Shown, new(port.Shown))
	switch passwordless, err := k.applyRules(ctx, client, hba.Client{Physical: physical, Certificates: shown.Chain}); {
	case err != nil:
		return err
	case !passwordless:
		return k.checkPassword(ctx, client.Parameters["user"])
	case shown.Unproven != nil:
		return fmt.Errorf("%w: through a gateway, the method cert needs TLS 1.3, and a gateway with no --tls-cert (%w)",
			pgwire.ErrForbidden, shown.Unproven)
	}
	shown.Suffices = true
	return nil
}

// applyRules fills in the rest of c. A client needs no password only if every set of rules says so.
func (k *Keeper) applyRules(ctx context.Context, client port.Client, c hba.Client) (passwordless bool, _ error) {
	c.TLS = client.TLS != nil
	c.User, c.Database = LoginNames(client)
	if addr, ok := client.Addr.(*net.TCPAddr); ok {
		c.IP = addr.AddrPort().Addr()
	}
	readRoles := func() (hba.Roles, error) {
		row, err := k.AskForLogin(ctx, hba.RolesQuery(c.User))
		if err != nil {
			return hba.Roles{}, err
		}
		return hba.DecodeRoles(row), nil
	}
	serving := k.replica.Snapshot().Serving
	if !serving {
		if err := k.awaitCurrent(ctx, c.IP, sync.OnceValues(readRoles)); err != nil {
			return false, err
		}
	}
	sets, err := k.refresh(context.WithoutCancel(ctx), false) // a query that is cut short closes the shared session
	if sets == nil && serving && server.Blocked(err) {
		sets, err = k.rulesForRescue(ctx, c, err)
	}
	if sets == nil {
		return false, err
	}
	var failed error
	roles := sync.OnceValue(func() (roles hba.Roles) { roles, failed = readRoles(); return roles })
	c.MemberOf = func(role string) bool { return roles().Has(role) }
	passwordless = true
	for i, rules := range sets {
		enough, refusal := rules.Permit(c)
		if passwordless = passwordless && enough; refusal == nil || failed != nil {
			continue
		}
		if i > 0 {
			refusal = fmt.Errorf("by the rules of this shard's present or earlier primary, %w", refusal)
		}
		if serving {
			// A rule that has been seen to work has a write quorum, so no failover undoes it.
			failed = k.replica.AwaitQuorum(ctx)
		}
		return false, cmp.Or(failed, fmt.Errorf("%w: %w", pgwire.ErrForbidden, refusal))
	}
	return passwordless, failed
}

// rulesForRescue is for a new primary that a lock keeps from reading its shard's rules. A prepared transaction's lock lasts until
// somebody logs in to end it. So a superuser on this very machine is judged by the rules that are known, and all others are refused.
func (k *Keeper) rulesForRescue(ctx context.Context, c hba.Client, blocked error) ([]hba.Rules, error) {
	blocked = fmt.Errorf("a lock on pg_shdescription hides the shard's access rules, so only a superuser at a loopback address can log in: %w", blocked)
	if !c.IP.IsLoopback() {
		return nil, blocked
	}
	if row, _ := k.AskForLogin(ctx, fmt.Sprintf(superuserQuery, c.User)); row == nil { // after a failure it is not known to be one
		return nil, blocked
	}
	defer k.Hold()()
	process := k.replica.Snapshot().Process
	if process == nil {
		return nil, blocked
	}
	if _, _, err := k.parse(context.WithoutCancel(ctx), process); err != nil || k.own.rules == nil {
		return nil, errors.Join(blocked, err)
	}
	return append([]hba.Rules{k.own.rules}, k.shard.rules.All()...), nil
}

// checkPassword refuses a role whose password is stored as MD5, which the server would only call wrong.
// That tells a client which the rules admit that the role exists, but nobody can log in as it.
func (k *Keeper) checkPassword(ctx context.Context, user string) error {
	// If this fails, the server still judges the password.
	if row, err := k.AskForLogin(ctx, fmt.Sprintf(md5Query, user)); err == nil && row[0] == "t" {
		return fmt.Errorf("%w: the password of role %q is stored as MD5, and only SCRAM logs in here: "+
			"have a superuser set it again, with password_encryption = scram-sha-256", pgwire.ErrForbidden, user)
	}
	return nil
}

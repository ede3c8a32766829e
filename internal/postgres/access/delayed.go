package access

import (
	"context"
	"fmt"

	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/hba"
)

// A delayed replica's catalog is as old as its rows, so it may have a password that has since been changed. To wait for each such change
// would shut everyone out for the whole delay. It asks the primary about the one role instead.

// ErrChangedSince is the refusal of a client whom a delayed replica can't judge by its own catalog.
var ErrChangedSince = fmt.Errorf("%w: this replica is delayed, and has yet to replay a change to the role, or to its right to connect",
	front.ErrForbidden)

// standingQuery gives the columns of readComment, all about a role that bears on its logins, and whether a database refuses the role.
// One that has been dropped refuses nobody, since to read it is what a delay is for. It takes the names in hex.
const standingQuery = readComment + `,
	(select row(r.oid, sha256(textsend(rolpassword)), rolcanlogin, rolsuper, rolreplication, rolconnlimit, extract(epoch from rolvaliduntil),
		array(with recursive held(id) as (select r.oid union select roleid from pg_auth_members join held on member = id)
			select id from held order by id))::text),
	exists (select from pg_database d where datname = convert_from('\x%[2]x', current_setting('server_encoding'))::name
		and not (datallowconn and (rolsuper or datconnlimit <> 0) and has_database_privilege(r.oid, d.oid, 'connect')))
	from (select) one left join pg_authid r on rolname = convert_from('\x%[1]x', current_setting('server_encoding'))::name`

// askPrimary returns the primary's rules, if it knows the client's role just as this replica does.
func (k *Keeper) askPrimary(ctx context.Context, c hba.Client, secret string) ([]hba.Rules, error) {
	const comment, spare, role, barred = 0, 1, 2, 3
	// The client has shown no password yet, so a crowd of them must not take the primary's connections.
	select {
	case k.asking <- struct{}{}:
		defer func() { <-k.asking }()
	case <-ctx.Done():
		return nil, ErrUnheard
	}
	query := fmt.Sprintf(standingQuery, c.User, c.Database)
	theirs, err := k.replica.AskPrimary(ctx, query)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnheard, err)
	}
	own, err := k.AskForLogin(ctx, query)
	if err != nil {
		return nil, err
	}
	if theirs[role] != own[role] || theirs[barred] == "t" && own[barred] != "t" {
		return nil, ErrChangedSince
	}
	rules, err := hba.UnsealNewest(theirs[comment], theirs[spare], secret)
	if err != nil {
		return nil, ErrRulesLost
	}
	return rules.All(), nil
}

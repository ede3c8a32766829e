package postgres

import (
	"cmp"
	"context"
	"fmt"

	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/server"
)

// defaultCommitQuery gives the synchronous_commit that a role has in a database, if one is set for either. A role's
// outranks a database's. It takes their names in hex, so that no client's text becomes SQL.
const defaultCommitQuery = server.Briefly + `select lower(split_part(s, '=', 2))
	from pg_db_role_setting left join pg_authid r on r.oid = setrole left join pg_database d on d.oid = setdatabase, unnest(setconfig) s
	where s ~* '^synchronous_commit='
		and (setrole = 0 or rolname = convert_from('\x%x', current_setting('server_encoding'))::name)
		and (setdatabase = 0 or datname = convert_from('\x%x', current_setting('server_encoding'))::name)
	order by setrole = 0, setdatabase = 0 limit 1`

func (p port) WaitsForApply(ctx context.Context, client front.Client) bool {
	var leading bool
	if p.e.get(func() { leading = p.e.leading }); !leading || isPeer(client) {
		return false
	}
	user := client.Parameters["user"]
	// A query that is cut short closes the shared session. If this one fails, commits still wait for a write quorum.
	row, _ := p.e.session.Row(context.WithoutCancel(ctx), fmt.Sprintf(defaultCommitQuery, user, cmp.Or(client.Parameters["database"], user)))
	return len(row) > 0 && row[0] == "remote_apply"
}

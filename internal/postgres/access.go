package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
)

// maxName is the length to which the server cuts a client's user and database.
const maxName = 63

// rolesQuery lists a role and those that it belongs to. Unlike pg_has_role, it
// does not put a superuser in every group.
const rolesQuery = `with recursive held(id) as (
		select oid from pg_roles where convert_to(rolname, getdatabaseencoding()) = decode('%x', 'hex')
		union select roleid from pg_auth_members join held on member = id)
	select coalesce(json_agg(rolname), '[]') from held join pg_roles on oid = id`

// access is the data directory's pg_hba.conf, as the server last parsed it.
type access struct {
	mu    sync.Mutex
	text  string
	rules hba.Rules
	// namesFiles means that the rules may change while text does not.
	namesFiles bool
	// wrong is why text gave no rules. The last good ones then stay, as in PostgreSQL.
	wrong error
}

// accessRules returns the rules in force, and why they may not be the file's.
func (e *Engine) accessRules(ctx context.Context) (hba.Rules, error) {
	a := &e.access
	a.mu.Lock()
	defer a.mu.Unlock()
	text, unread, err := e.home.ShareRules(currentData)
	if err != nil {
		return a.rules, err
	}
	if text != a.text || a.namesFiles {
		row, err := e.session.Row(ctx, hba.Query)
		if err != nil {
			return nil, err
		}
		var rules hba.Rules
		if rules, a.wrong = hba.Decode(row[0], server.RulesOffset); a.wrong == nil {
			a.rules = rules
		}
		a.text, a.namesFiles = text, hba.NamesFiles(text)
	}
	return a.rules, errors.Join(unread, a.wrong)
}

// permit applies the operator's pg_hba.conf, which the server can't: it sees every client as local.
func (e *Engine) permit(ctx context.Context, client front.Client, physical bool) error {
	ctx = context.WithoutCancel(ctx) // a query that is cut short closes the shared session
	rules, err := e.accessRules(ctx)
	if rules == nil && err != nil {
		return err
	}
	name := func(parameter string) string {
		value := client.Parameters[parameter]
		return value[:min(len(value), maxName)]
	}
	c := hba.Client{TLS: client.TLS != nil, User: name("user"), Database: name("database"), Physical: physical}
	if addr, ok := client.Addr.(*net.TCPAddr); ok {
		c.IP = addr.IP
	}
	if c.Database == "" {
		c.Database = c.User
	}
	var roles []string
	var failed error
	c.MemberOf = func(role string) bool {
		if roles == nil && failed == nil {
			var row []string
			if row, failed = e.session.Row(ctx, fmt.Sprintf(rolesQuery, c.User)); failed == nil {
				failed = json.Unmarshal([]byte(row[0]), &roles)
			}
		}
		return slices.Contains(roles, role)
	}
	if refusal := rules.Permit(c); refusal != nil && failed == nil {
		return fmt.Errorf("%w: %w", front.ErrForbidden, refusal)
	}
	return failed
}

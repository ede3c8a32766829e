package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
)

// RoleKey is a role's name in hexadecimal, since the name may be in any encoding.
type RoleKey string

// KeyOfRole returns that of a name.
func KeyOfRole(name string) RoleKey { return RoleKey(hex.EncodeToString([]byte(name))) }

// Name undoes KeyOfRole.
func (k RoleKey) Name() string {
	name, _ := hex.DecodeString(string(k)) // a damaged key names no role
	return string(name)
}

// RoleLogin is how a role logs in. Its zero value is that of a role which can't.
type RoleLogin struct {
	// Version is the xmin of its row, which any ALTER ROLE of its attributes or password changes.
	Version uint32 `json:"version"`
	// Hash is that of its password. It is empty if it has none, or if that has expired.
	Hash []byte `json:"hash,omitempty"`
	// Until is when that expires.
	Until     string `json:"until,omitempty"`
	Superuser bool   `json:"superuser,omitempty"`
	// NameHash is how the log names the role. It is 0 if an earlier release read the login.
	NameHash uint32 `json:"name_hash,omitempty"`
}

// Allowed reports whether the role has the attribute LOGIN.
func (l RoleLogin) Allowed() bool { return l.Version != 0 }

// Logins has the roles that may log in, apart from the guard's.
type Logins map[RoleKey]RoleLogin

const loginsQuery = Briefly + `select coalesce(json_object_agg(encode(convert_to(rolname, getdatabaseencoding()), 'hex'), json_build_object(
	'version', xmin::text::bigint, 'superuser', rolsuper, 'name_hash', hashname(rolname)::oid::bigint,
	'until', coalesce((rolvaliduntil at time zone 'UTC')::text, 'infinity'),
	'hash', case when rolvaliduntil < now() then null else encode(convert_to(rolpassword, 'SQL_ASCII'), 'base64') end)), '{}')
	from pg_catalog.pg_authid where rolcanlogin and rolname <> '` + GuardRole + `'`

// Logins returns those of the running server.
func (s *Session) Logins(ctx context.Context) (logins Logins, _ error) {
	row, err := s.Row(ctx, loginsQuery)
	if err == nil {
		err = json.Unmarshal([]byte(row[0]), &logins)
	}
	return logins, err
}

// LoginChange is to be made to a role for as long as its row has the version From.
type LoginChange struct {
	From uint32    `json:"from"`
	To   RoleLogin `json:"to"`
	// Overrules is the digest of a declaration that had already given the role its login, and must not give it again.
	Overrules string `json:"overrules,omitempty"`
	// Away says of a change which overrules that only a restore took the login To away, and that nobody has touched the role since.
	Away bool `json:"away,omitempty"`
}

// Stands reports whether a role with this login has been given no other since the change was due.
func (c LoginChange) Stands(now RoleLogin) bool {
	return now.Version == c.From || !now.Allowed() || bytes.Equal(now.Hash, c.To.Hash)
}

// Query gives the statement that makes the change, or no row if it is not due.
func (c LoginChange) Query(role RoleKey) string {
	attribute := "nologin"
	if c.To.Allowed() {
		attribute = "login"
	}
	return Briefly + fmt.Sprintf(`select format('alter role %%I %s password %%L valid until %%L', rolname,
		nullif(convert_from('\x%x', 'SQL_ASCII'), ''), convert_from('\x%x', 'SQL_ASCII')::timestamp at time zone 'UTC')
		from pg_catalog.pg_authid where rolname = convert_from('\x%x', getdatabaseencoding())::name and xmin = '%d'`,
		attribute, c.To.Hash, cmp.Or(c.To.Until, "infinity"), role.Name(), c.From)
}

// ChangeLogin makes a change, if it is due.
func (s *Session) ChangeLogin(ctx context.Context, role RoleKey, change LoginChange) error {
	statement, err := s.Row(ctx, change.Query(role))
	if statement != nil && err == nil {
		_, err = s.Row(ctx, "set transaction read write; set local synchronous_commit = local; "+Briefly+statement[0])
	}
	return err
}

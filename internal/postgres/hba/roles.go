package hba

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// RolesQuery returns SQL that gives, for DecodeRoles, a role and those that it belongs to, and then whether
// it is a superuser. Unlike pg_has_role, and like pg_hba.conf, it does not put a superuser in every group.
func RolesQuery(user string) string {
	return fmt.Sprintf(`with recursive roles as (select oid, rolsuper, %s as name from (select *, rolname as raw from pg_roles) r),
		own as (select * from roles where name = '%x'),
		held(id) as (select oid from own union select roleid from pg_auth_members join held on member = id)
		select string_agg(name, ' '), (select rolsuper from own) from held join roles on oid = id`, inHex, user)
}

// Roles are what the catalog says of one user.
type Roles struct {
	Superuser bool
	held      []string
}

// DecodeRoles reads the answer to RolesQuery.
func DecodeRoles(row []string) Roles { return Roles{row[1] == "t", strings.Fields(row[0])} }

// Has reports whether the user is, or belongs to, a role.
func (r Roles) Has(role string) bool {
	return slices.Contains(r.held, hex.EncodeToString([]byte(role)))
}

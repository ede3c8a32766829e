package restore

import (
	"bytes"
	"maps"

	"cellmend/internal/postgres/server"
)

// Revoked has the changes that keep restored data from admitting a login or a password that the shard had revoked before the restore.
type Revoked map[server.RoleKey]server.LoginChange

// Over returns a server's logins as they are once the changes have been made.
func (r Revoked) Over(logins server.Logins) server.Logins {
	logins = maps.Clone(logins)
	for role, change := range r {
		if logins[role].Version == change.From {
			logins[role] = change.To
		}
	}
	return logins
}

// CompareLogins finds what restored data admits and the present data does not. If no superuser could log in with a password
// once all that is revoked, nobody could put the roles right. The superusers are then spared, and listed.
func CompareLogins(restored, present server.Logins) (revoked Revoked, spared []server.RoleKey) {
	var managed bool
	for role, old := range restored {
		managed = managed || old.Superuser && len(old.Hash) > 0 && len(present[role].Hash) > 0
	}
	revoked = Revoked{}
	for role, old := range restored {
		switch now := present[role]; {
		case now.Allowed() && (len(old.Hash) == 0 || bytes.Equal(old.Hash, now.Hash)):
		case old.Superuser && !managed:
			spared = append(spared, role)
		default:
			revoked[role] = server.LoginChange{From: old.Version, To: now}
		}
	}
	return revoked, spared
}

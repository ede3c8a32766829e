package restore

import (
	"bytes"
	"maps"

	"cellmend/internal/postgres/server"
)

// Revoked has the changes that keep restored data from admitting a login or a password that the shard had revoked before the restore.
// A change from version 0 is never due. It notes a login that only the restore took away, so that an undo does not take that for revoked.
type Revoked map[server.RoleKey]server.LoginChange

// Over returns a server's logins as they are once the changes have been made.
// One that the last restore took away counts only if the data that is being restored has that very login.
func (r Revoked) Over(logins, restored server.Logins) server.Logins {
	logins = maps.Clone(logins)
	for role, change := range r {
		undone := restored[role].Version == change.To.Version && bytes.Equal(restored[role].Hash, change.To.Hash)
		if logins[role].Version == change.From && (change.From != 0 || undone) {
			logins[role] = change.To
		}
	}
	return logins
}

// Roles lists those whose restored logins are changed.
func (r Revoked) Roles() (roles []server.RoleKey) {
	for role, change := range r {
		if change.From != 0 {
			roles = append(roles, role)
		}
	}
	return roles
}

// CompareLogins finds what restored data admits and the present data does not. If no superuser could log in with a password
// once all that is revoked, nobody could put the roles right. The superusers are then spared, and listed.
func CompareLogins(restored, present server.Logins) (revoked Revoked, spared []server.RoleKey) {
	hashes := map[string]bool{}
	revoked = Revoked{}
	for role, now := range present {
		if now.Allowed() && !restored[role].Allowed() {
			revoked[role], hashes[string(now.Hash)] = server.LoginChange{To: now}, len(now.Hash) > 0
		}
	}
	var managed bool
	for role, old := range restored {
		managed = managed || old.Superuser && len(old.Hash) > 0 && len(present[role].Hash) > 0
	}
	for role, old := range restored {
		switch now := present[role]; {
		case now.Allowed() && (len(old.Hash) == 0 || bytes.Equal(old.Hash, now.Hash) && old.Until == now.Until):
		case !now.Allowed() && hashes[string(old.Hash)]: // it has only been renamed
		case old.Superuser && !managed:
			spared = append(spared, role)
		default:
			revoked[role] = server.LoginChange{From: old.Version, To: now}
		}
	}
	return revoked, spared
}

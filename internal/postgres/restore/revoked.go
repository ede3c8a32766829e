package restore

import (
	"bytes"
	"maps"
	"slices"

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
		undone := isNote(change) && restored[role].Version == change.To.Version && bytes.Equal(restored[role].Hash, change.To.Hash)
		if logins[role].Version == change.From && (change.From != 0 || undone) {
			logins[role] = change.To
		}
	}
	return logins
}

// KeepNotes takes over an earlier restore's notes of the logins that are still away, so that both restores can be undone.
func (r Revoked) KeepNotes(earlier Revoked, present server.Logins) {
	for role, note := range earlier {
		if _, changed := r[role]; !changed && isNote(note) && !present[role].Allowed() {
			r[role] = server.LoginChange{To: note.To}
		}
	}
}

// Overrule has a role's present login take the place of the one in a declaration. If the role has a note, that is kept, with its login.
func (r Revoked) Overrule(digest string, role server.RoleKey, present server.RoleLogin) {
	change, listed := r[role]
	if change.Away = listed && isNote(change); !change.Away {
		change.To = present
	}
	change.Overrules = digest
	r[role] = change
}

func isNote(change server.LoginChange) bool {
	return change.From == 0 && (change.Overrules == "" || change.Away)
}

// HasNotes reports whether any login is noted as taken away by the restore alone.
func (r Revoked) HasNotes() bool { return slices.ContainsFunc(slices.Collect(maps.Values(r)), isNote) }

// EndNotes returns a copy without the notes of the roles that may have been changed since. Such a role may have been revoked in earnest.
func (r Revoked) EndNotes(changed func(nameHash uint32) bool) Revoked {
	r = maps.Clone(r)
	for role, note := range r {
		switch {
		case !isNote(note) || note.To.NameHash != 0 && !changed(note.To.NameHash):
		case note.Away:
			note.Away = false
			r[role] = note
		default:
			delete(r, role)
		}
	}
	return r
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
		managed = managed || old.Superuser && len(present[role].Hash) > 0
	}
	for role, old := range restored {
		switch now := present[role]; {
		case now.Allowed() && bytes.Equal(old.Hash, now.Hash) && (len(old.Hash) == 0 || old.Until == now.Until):
		case !now.Allowed() && hashes[string(old.Hash)]: // it has only been renamed
		case old.Superuser && !managed:
			spared = append(spared, role)
		default:
			revoked[role] = server.LoginChange{From: old.Version, To: now}
		}
	}
	return revoked, spared
}

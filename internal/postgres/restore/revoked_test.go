package restore

import (
	"slices"
	"testing"

	"cellmend/internal/postgres/server"
)

func TestARestoreLeavesSomeSuperuserItsLogin(t *testing.T) {
	login := func(hash string, superuser bool) server.RoleLogin {
		return server.RoleLogin{Version: 7, Hash: []byte(hash), Superuser: superuser}
	}
	restored := server.Logins{"root": login("old", true), "app": login("old", false)}
	revoked, spared := CompareLogins(restored, server.Logins{"newer root": login("new", true)})
	if _, has := revoked["app"]; !has || len(revoked.Roles()) != 1 || !slices.Equal(spared, []server.RoleKey{"root"}) {
		t.Errorf("with no superuser in common, it revokes %v and spares %v", revoked, spared)
	}
	revoked, spared = CompareLogins(restored, server.Logins{"root": login("new", true)})
	if string(revoked["root"].To.Hash) != "new" || spared != nil {
		t.Errorf("with a new password, it revokes %v and spares %v", revoked, spared)
	}
	if again, _ := CompareLogins(restored, revoked.Over(restored, restored)); len(again) != 2 {
		t.Errorf("a second restore, before any primary has made the changes, revokes only %v", again)
	}
}

func TestOnlyARevocationOrAnExpiryIsCarriedOver(t *testing.T) {
	login := func(hash, until string) server.RoleLogin {
		return server.RoleLogin{Version: 7, Hash: []byte(hash), Until: until}
	}
	early := server.Logins{"old name": login("a", ""), "timed": login("b", "")}
	late := server.Logins{"new name": login("a", ""), "timed": login("b", "2030-01-01"), "newer": login("c", "")}
	revoked, _ := CompareLogins(early, late)
	if !slices.Equal(revoked.Roles(), []server.RoleKey{"timed"}) || revoked["timed"].To.Until == "" {
		t.Errorf("the restore changes %v", revoked)
	}
	if undone, _ := CompareLogins(late, revoked.Over(early, late)); undone.Roles() != nil {
		t.Errorf("its undo changes %v", undone)
	}
	remade := server.Logins{"old name": login("a", ""), "newer": login("d", "")}
	if second, _ := CompareLogins(remade, revoked.Over(server.Logins{}, remade)); len(second.Roles()) != 2 || second["newer"].To.Allowed() {
		t.Errorf("both roles were dropped since, and a second restore changes %v", second)
	}
}

func TestAPasswordThatReplacedAMissingOrExpiredOneIsKept(t *testing.T) {
	restored := server.Logins{"given": {Version: 7}, "none": {Version: 7}}
	revoked, _ := CompareLogins(restored, server.Logins{"given": {Version: 8, Hash: []byte("new")}, "none": {Version: 8}})
	if len(revoked) != 1 || string(revoked["given"].To.Hash) != "new" {
		t.Errorf("the restore changes %v", revoked)
	}
}

func TestTwoRestoresCanBeUndone(t *testing.T) {
	early, late := server.Logins{}, server.Logins{"newer": {Version: 7, Hash: []byte("a")}}
	first, _ := CompareLogins(early, late)
	second, _ := CompareLogins(early, first.Over(early, early))
	second.KeepNotes(first, early)
	if undone, _ := CompareLogins(late, second.Over(early, late)); undone.Roles() != nil {
		t.Errorf("the undo changes %v", undone)
	}
}

func TestAnUndoGivesADeclaredRoleOnlyTheLoginThatARestoreTookAway(t *testing.T) {
	barred, late := server.Logins{}, server.Logins{"app": {Version: 7, Hash: []byte("a"), NameHash: 1}}
	restore := func(earlier Revoked, to, from server.Logins) Revoked {
		present := earlier.Over(from, to)
		revoked, _ := CompareLogins(to, present)
		revoked.KeepNotes(earlier, present)
		revoked.Overrule("declared", "app", present["app"])
		return revoked
	}
	first := restore(nil, barred, late)
	for name, c := range map[string]struct {
		earlier Revoked
		logsIn  bool
	}{
		"one restore took it":                   {first, true},
		"a second restore left it away":         {restore(first, barred, barred), true},
		"the role has been touched since":       {first.EndNotes(func(uint32) bool { return true }), false},
		"the restore kept it, and it is barred": {restore(nil, late, late), false},
	} {
		if undo := restore(c.earlier, late, barred); (undo.Roles() == nil) != c.logsIn || c.earlier["app"].Overrules == "" {
			t.Errorf("%s: after %v, the undo changes %v", name, c.earlier, undo)
		}
	}
}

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

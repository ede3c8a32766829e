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
	if _, has := revoked["app"]; !has || len(revoked) != 1 || !slices.Equal(spared, []server.RoleKey{"root"}) {
		t.Errorf("with no superuser in common, it revokes %v and spares %v", revoked, spared)
	}
	revoked, spared = CompareLogins(restored, server.Logins{"root": login("new", true)})
	if string(revoked["root"].To.Hash) != "new" || spared != nil {
		t.Errorf("with a new password, it revokes %v and spares %v", revoked, spared)
	}
	if again, _ := CompareLogins(restored, revoked.Over(restored)); len(again) != 2 {
		t.Errorf("a second restore, before any primary has made the changes, revokes only %v", again)
	}
}

package postgres

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/server"
)

// compareLoginsTimeout leaves time to answer the request that is waiting.
const compareLoginsTimeout = time.Second

// compareLogins adds to a report the revoked logins that the prepared data would bring back. Without present data, none can be named.
func (k *backupKeeper) compareLogins(report *api.Preparation) {
	result := k.preparer.Result()
	if result == nil || result.Logins == nil {
		return
	}
	ctx, cancel := context.WithTimeout(k.e.life, compareLoginsTimeout)
	defer cancel()
	session := k.e.home.NewSession()
	defer session.Close()
	present, err := session.Logins(ctx)
	if err != nil {
		return
	}
	prepared := result.Logins
	for _, role := range slices.Sorted(maps.Keys(prepared)) {
		password, admitted := present[role]
		if revoked := !admitted || prepared[role] != password && prepared[role] != ""; revoked && role != server.GuardRole && k.e.objects.Password(role) == "" {
			report.ReturningLogins = append(report.ReturningLogins, strings.ToValidUTF8(role, "?"))
		}
	}
	report.LoginsCompared = true
}

// awaitDeclaredPassword holds a client of a restored standby until that has its role's declared password, as a primary has before it opens.
func (p port) awaitDeclaredPassword(ctx context.Context, client front.Client) error {
	var restoredIn uint64
	var leading bool
	if p.e.get(func() { restoredIn, leading = p.e.ledger.lastRestore().Term, p.e.leading }); leading || restoredIn == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, admitPatience)
	defer cancel()
	role, _ := access.LoginNames(client)
	return p.e.objects.AwaitPassword(ctx, role, restoredIn)
}

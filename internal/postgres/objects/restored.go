package objects

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

// A standby's catalog is asked every replayPoll while a client waits. No question takes longer than askTimeout.
const replayPoll, askTimeout = 50 * time.Millisecond, 5 * time.Second

// ErrOldPassword refuses a role whose password in the catalog may be one that the declaration has withdrawn.
var ErrOldPassword = errors.New("this standby has been restored, and has yet to replay that role's declared password")

// Password returns the hash of a role's declared password, or nothing if it has none. It does not wait.
func (k *Keeper) Password(role string) string {
	for _, r := range k.opts.Wanted().GetRoles() {
		if r.GetName() == role {
			return r.GetVerifier()
		}
	}
	return ""
}

// AwaitPassword is for a standby that was restored in a term. It returns once that has a role's declared password, or has had all that is declared.
func (k *Keeper) AwaitPassword(ctx context.Context, role string, restoredIn uint64) error {
	for k.replayedSince.Load() != restoredIn && k.Password(role) != "" && !k.hasPassword(ctx, role, restoredIn) {
		if !sched.Rest(ctx, replayPoll) {
			return ErrOldPassword
		}
	}
	return nil
}

func (k *Keeper) hasPassword(ctx context.Context, role string, restoredIn uint64) bool {
	// A client that leaves must not end the guard's session.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	defer cancel()
	query := fmt.Sprintf("select (%s) = %s, (select rolpassword from pg_catalog.pg_authid where rolname = %s)",
		digestQuery, literal(digestOf(k.opts.Wanted())), literal(role))
	row, err := k.opts.Session.Row(ctx, server.Briefly+query)
	if err != nil {
		return false
	}
	if row[0] == "t" {
		k.replayedSince.Store(restoredIn)
	}
	return row[0] == "t" || row[1] == k.Password(role)
}

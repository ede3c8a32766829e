package objects

import (
	"context"
	"errors"
	"fmt"
	"strings"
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

// Digest stands for what is declared.
func (k *Keeper) Digest() string { return digestOf(k.opts.Wanted()) }

// LoginsMade lists the roles that have been given their declared logins on a server. Whatever login each has there now is the one to keep.
func (k *Keeper) LoginsMade(ctx context.Context, in *server.Session) (digest string, roles []server.RoleKey, _ error) {
	wanted := k.opts.Wanted()
	digest = digestOf(wanted)
	if row, err := in.Row(ctx, server.Briefly+digestQuery); err != nil || row == nil || !strings.HasPrefix(row[0], digest) {
		return "", nil, err
	}
	for _, r := range wanted.GetRoles() {
		if r.GetVerifier() != "" {
			roles = append(roles, server.KeyOfRole(r.GetName()))
		}
	}
	return digest, roles, nil
}

// overruled returns the logins that stand in the place of a declaration's, since it is only a restore that has that made again.
func (k *Keeper) overruled(ctx context.Context, digest string) (server.Logins, error) {
	now, err := k.opts.Session.Logins(ctx)
	logins := server.Logins{}
	for role, change := range k.opts.Revoked() {
		if change.Overrules == digest && change.Stands(now[role]) {
			logins[role] = change.To
		}
	}
	return logins, err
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

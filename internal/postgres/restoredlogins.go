package postgres

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/restore"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// compareLoginsTimeout leaves time to answer the request that is waiting.
const compareLoginsTimeout = time.Second

// reviewBytes is about how much of the log is read at once.
const reviewBytes = 1 << 20

// A revocation that fails is tried again after revokeRetry. A client that waits for one looks every revokePoll.
const revokeRetry, revokePoll = time.Second, 50 * time.Millisecond

// compareLogins finds the revoked logins that the prepared data would bring back, and adds them to a report. Without present data, none is known.
// An agent asks for a report just before it fences the shard, so a revocation also counts if it came after the preparation.
func (k *backupKeeper) compareLogins(result *restore.Result, report *api.Preparation) {
	if result == nil || result.Logins == nil || !k.e.access.HasReplayedChanges() {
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
	digest, made, err := k.e.objects.LoginsMade(ctx, session)
	if err != nil {
		return
	}
	prepared := maps.Clone(result.Logins)
	yetToBeMade := func(role server.RoleKey, _ server.RoleLogin) bool {
		return k.e.objects.Password(role.Name()) != "" && !slices.Contains(made, role)
	}
	maps.DeleteFunc(prepared, yetToBeMade)
	maps.DeleteFunc(present, yetToBeMade)
	earlier := k.reviewNotes(k.e.look())
	present = earlier.Over(present, prepared)
	revoked, spared := restore.CompareLogins(prepared, present)
	revoked.KeepNotes(earlier, present)
	for _, role := range made {
		if !slices.Contains(spared, role) {
			revoked.Overrule(digest, role, present[role])
		}
	}
	k.preparer.NoteRevoked(result, revoked, report)
	report.RevokedLogins, report.ReturningLogins, report.LoginsCompared = roleNames(revoked.Roles()), roleNames(spared), true
}

// reviewNotes returns the last restore's changes, without the notes of the roles that a log has touched since. Only the log shows a role that
// was made again and dropped. If some of it can't be read, no note stands.
func (k *backupKeeper) reviewNotes(v view) restore.Revoked {
	if v.ledger == nil {
		return nil
	}
	revoked, version := v.Revoked, func() int { return k.e.home.Version(currentData) }
	for at := v.Reviewed; at < v.end && revoked.HasNotes(); {
		records, err := v.log.Records(at, v.end, reviewBytes)
		if err != nil || at < v.log.Start() || k.e.unchanged(v) != nil {
			return revoked.EndNotes(func(uint32) bool { return true })
		}
		if v.SegmentSize.LastRoleChange(records, at, version) != 0 {
			revoked = revoked.EndNotes(func(name uint32) bool { return v.SegmentSize.ChangesRole(records, at, version, name) })
		}
		at += wal.LSN(len(records))
	}
	return revoked.EndNotes(func(uint32) bool { return false })
}

func roleNames(roles []server.RoleKey) (names []string) {
	for _, role := range slices.Sorted(slices.Values(roles)) {
		names = append(names, strings.ToValidUTF8(role.Name(), "?"))
	}
	return names
}

func (k *backupKeeper) revoked() (revoked restore.Revoked) {
	k.e.get(func() {
		if k.e.ledger != nil {
			revoked = k.e.ledger.Revoked
		}
	})
	return revoked
}

// revokeAgain has a primary take back the logins that the last restore brought back. It returns once it has, or ctx has ended.
func (k *backupKeeper) revokeAgain(ctx context.Context) {
	due := maps.Clone(k.revoked())
	if len(due) == 0 || k.e.await(ctx, k.e.commits.Serving) != nil {
		return
	}
	session := k.e.home.NewSession()
	defer session.Close()
	for {
		maps.DeleteFunc(due, func(role server.RoleKey, change server.LoginChange) bool {
			// The declaration gives such a role its password, which this must not overwrite.
			declared := k.e.objects.Password(role.Name()) != "" && change.Overrules != k.e.objects.Digest()
			return declared || session.ChangeLogin(ctx, role, change) == nil
		})
		if len(due) == 0 || !sched.Rest(ctx, revokeRetry) {
			return
		}
	}
}

var errStillRevoked = errors.New("this shard has been restored, and has yet to take back that role's revoked login")

// awaitRevocation holds a client until this server has the change that revokeAgain makes to its role.
func (p portReplica) awaitRevocation(ctx context.Context, client port.Client) error {
	name, _ := access.LoginNames(client)
	role := server.KeyOfRole(name)
	change, revoked := p.e.backups.revoked()[role]
	if !revoked || change.From == 0 {
		return nil
	}
	patience, cancel := context.WithTimeout(ctx, admitPatience)
	defer cancel()
	for {
		if due, err := p.e.access.AskForLogin(ctx, change.Query(role)); err != nil || due == nil {
			return err
		}
		if !sched.Rest(patience, revokePoll) {
			return errStillRevoked
		}
	}
}

// awaitDeclaredPassword holds a client of a restored standby until that has its role's declared password, as a primary has before it opens.
func (p portReplica) awaitDeclaredPassword(ctx context.Context, client port.Client) error {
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

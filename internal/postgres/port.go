package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"cellmend/internal/cpu"
	"cellmend/internal/postgres/commitgate"
	"cellmend/internal/postgres/door"
	"cellmend/internal/postgres/integrity"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/postgres/server"
	"cellmend/internal/readgate"
)

const (
	// admitPatience holds a client of a primary that is about to serve.
	admitPatience = time.Second
	// A gateway's client would only come back, after another handshake, so it is held for most of the gateway's own time for an attempt.
	relayedPatience = 4 * time.Second
	// A gateway may hear of a new primary before that does. It searches for another once a primary has left it waiting for longer than this.
	leadPatience = 200 * time.Millisecond
)

// portReplica is the engine as a port.Replica.
type portReplica struct {
	e *Engine
	// session is nil except in the Gate of a client's session.
	session *port.Session
}

func (p portReplica) Dial(ctx context.Context) (net.Conn, error) { return p.e.home.Dial(ctx) }

func (p portReplica) newDoor() *door.Door {
	return door.New(runtime.NumCPU(), func(holding bool) bool {
		process := gatedReplica{p.e}.Process()
		// A crowd is remembered for some seconds, in which its backends may have come to wait for a lock.
		return (holding || process != nil && process.Crowd.Present()) && cpu.Wanted() > runtime.NumCPU()
	})
}

func (p portReplica) Admit(ctx context.Context, client port.Client) (port.Gate, error) {
	if client.Certified != nil {
		// The session lasts as long as ctx.
		context.AfterFunc(ctx, p.e.opts.Creds.OnRevoked(*client.Certified, client.Drop))
	}
	p.session = client.Session
	application, replication := client.Parameters["application_name"], client.Parameters["replication"]
	if isPeer(client) {
		// A host passes the access rules, so it must show the shard's own secret, and no user's password.
		if client.Parameters["user"] != server.GuardRole {
			return nil, fmt.Errorf("%w: a host's certificate admits only the role %s", pgwire.ErrForbidden, server.GuardRole)
		}
		if err := p.e.admitHost(*client.TLS); err != nil {
			return nil, fmt.Errorf("%w: %w", pgwire.ErrForbidden, err)
		}
		return p.admitRebuilder(ctx, application, client.Parameters[rebuild.WholeLook] != "")
	}
	if client.Parameters["user"] == server.GuardRole {
		return nil, fmt.Errorf("%w: the role %s is the guard's own", pgwire.ErrForbidden, server.GuardRole)
	}
	// A client that has the wrong address must not write to this shard in another's name.
	if named, given := pgwire.NamedShard(client.Parameters); given {
		if own := path.Base(p.e.opts.Shard); strings.TrimSuffix(strings.ToLower(named), pgwire.StandbySuffix) != own {
			return nil, fmt.Errorf("%w: %s names %.64q, and this is a replica of %s", pgwire.ErrForbidden, pgwire.ShardOption, named, own)
		}
	}
	// A standby that streamed from here would go round its own guard.
	physical := !slices.Contains([]string{"", "database", "false", "off", "no", "0"}, replication)
	if physical && (application != "pg_basebackup" || replication != "true") {
		return nil, errors.New("physical replication goes through cellmend: this port allows only pg_basebackup")
	}
	admission := p.e.admission(client)
	if p.e.access.AdmittedLately(ctx, admission) {
		return p.newGate(p.e.commits.Term, p.awaitWithRoom), nil
	}
	patience := admitPatience
	if client.Gateway != nil && !client.Gateway.Standby && !client.Warms {
		patience = relayedPatience
		p.awaitLead(ctx)
	}
	if err := p.awaitOpen(ctx, patience); err != nil {
		return nil, err
	}
	if err := p.awaitDeclaredPassword(ctx, client); err != nil {
		return nil, err
	}
	if err := p.awaitRevocation(ctx, client); err != nil {
		return nil, err
	}
	if err := p.checkRoom(ctx, client); err != nil {
		return nil, err
	}
	if err := p.checkDebt(ctx, client); err != nil {
		return nil, err
	}
	if err := p.admitRelayed(ctx, client); err != nil {
		return nil, err
	}
	release := p.awaitWithRoom
	switch {
	case replication == "database":
		release = p.awaitSettled
	case physical:
		var damage error
		if p.e.get(func() { damage = p.e.damage() }); damage != nil {
			return nil, damage
		}
		release = p.awaitBackup
	}
	if err := p.e.access.Permit(ctx, client, physical); err != nil {
		return nil, err
	}
	p.e.access.NoteAdmitted(ctx, admission)
	return p.newGate(p.e.commits.Term, release), nil
}

// checkDebt admits only superusers while something that only they can end keeps the last primary's settings from being taken over.
func (p portReplica) checkDebt(ctx context.Context, client port.Client) error {
	var obstructed bool
	if p.e.get(func() { obstructed = p.e.leading && p.e.settings.Debt.Obstructed() }); !obstructed || !p.isKnownRole(ctx, client, "not rolsuper") {
		return nil
	}
	return errors.New("this primary has yet to take over the last one's settings, so it admits only superusers: a lock on a catalog may be in the way")
}

// awaitSettled is the release for logical decoding and base backups, which read what is flushed whether or not it has a quorum.
func (p portReplica) awaitSettled(ctx context.Context, answer port.Answer) error {
	return errors.Join(p.e.commits.Settle(ctx), p.awaitRelease(ctx, answer))
}

// awaitBackup is the release for a base backup, in which only the messages that end the copy count as values.
func (p portReplica) awaitBackup(ctx context.Context, answer port.Answer) error {
	if !answer.Values {
		return p.awaitRelease(ctx, answer)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	// A backup passes over a file that has gone, and would restore without it.
	return errors.Join(p.e.files.VerifyAfterCopy(ctx), p.awaitSettled(ctx, answer))
}

// admitRebuilder does not wait for a write quorum, which may need the rebuilt replica. A rewind
// or a base backup from damaged files could remove the last copy of what they lack.
func (p portReplica) admitRebuilder(ctx context.Context, application string, whole bool) (port.Gate, error) {
	e := p.e
	// The port gives a login little time, and a million files take more.
	limited, cancel := context.WithTimeout(ctx, 2*integrity.Patience)
	defer cancel()
	if err := e.files.Verify(limited); err != nil {
		return nil, err
	}
	var owed atomic.Bool
	owed.Store(whole)
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.leading || e.relaying.relay == nil || application != rebuild.Application(e.ledger.eraAt(e.end).Term) {
		return nil, errors.New("this replica is not that term's primary")
	}
	// A gate that never leads asks for no confirmation.
	return p.newGate(readgate.New(readgate.Options{}), func(ctx context.Context, _ port.Answer) (damage error) {
		if owed.Load() {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := cmp.Or(e.files.VerifyAfterCopy(ctx), ctx.Err()); err != nil {
				return err
			}
			owed.Store(false)
		}
		e.get(func() { damage = e.damage() })
		return damage
	}), nil
}

// awaitLead gives a replica that a gateway takes for the primary a moment to become that.
func (p portReplica) awaitLead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leadPatience)
	defer cancel()
	_ = p.e.await(ctx, func() bool { return p.e.leading }) // admitRelayed refuses the client if it has not
}

// awaitOpen says why the replica takes no clients.
func (p portReplica) awaitOpen(ctx context.Context, patience time.Duration) error {
	e := p.e
	var proven bool
	if err := e.opts.Sched.Enter(func() { proven = e.gate.Status().GetProven() }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var refusal error
	_ = e.await(ctx, func() bool { // refusal says why it timed out
		serving, mismatch := e.commits.Serving(), e.collation.Verdict().Mismatch
		switch refusal = nil; {
		case e.leading && !serving:
			refusal = errors.New("this primary has no write quorum")
			return false
		case serving && e.files.Owed():
			refusal = errors.New("this primary is checking its files")
			return false
		case serving && e.ledger.Founding:
			refusal = errors.New("this primary is passing its adopted slots, settings and access rules on to its standbys")
			return false
		case serving && !e.objects.Ready():
			refusal = errors.New("this primary is making its declared roles and databases")
			return false
		case serving && !e.settings.Debt.Ready():
			refusal = errors.New("this primary is taking over the last one's settings")
			return false
		case serving:
		case e.ledger == nil || e.ledger.Data != sound || e.server.Replayed > e.replayLimit:
			refusal = errors.New("this replica is being rebuilt")
		case !e.server.Up:
			refusal = errors.New("the database server is not running yet")
		case mismatch != "" && !e.leading:
			refusal = errors.New("this replica takes no clients, since " + mismatch)
		case !proven || e.ledger.Led || e.commit < e.replayLimit:
			refusal = errors.New("this replica has not caught up with a confirmed primary")
		case e.server.Replayed < min(e.server.resumeAt, e.replayLimit):
			// Until then it would show older rows, and apply older access rules, than it did before.
			refusal = errors.New("this replica is replaying what it had before its restart")
			return false
		}
		return true
	})
	return refusal
}

// awaitRelease waits until a client may hear all that its server had said before the call.
func (p portReplica) awaitRelease(ctx context.Context, answer port.Answer) error {
	primary, err := p.e.release(ctx, commitgate.Answer{Values: answer.Values, Inert: answer.Inert, Ticket: answer.Ticket, Need: answer.Need})
	if err != nil || !primary {
		return err
	}
	return p.e.sequences.Load().Confirm(ctx, p.session.Backend())
}

// release waits for the commit gate to release an answer. If the replica is not the primary, it also checks that its server is still a
// standby.
func (e *Engine) release(ctx context.Context, answer commitgate.Answer) (primary bool, err error) {
	if primary, err = e.commits.Release(ctx, answer); err == nil && !primary {
		// A server removes this file before it leaves recovery. So one that is promoted
		// by hand can't pass for a primary in the time before a probe finds it out.
		_, err = os.Stat(e.home.Path(currentData + "/" + standbyFile))
	}
	return primary, err
}

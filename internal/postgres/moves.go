package postgres

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"cellmend/api"
	"cellmend/internal/postgres/access"
	"cellmend/internal/postgres/envelope"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/port"
	"cellmend/internal/postgres/relogin"
	"cellmend/internal/postgres/server"
	"cellmend/internal/shard"
)

// moves is the engine's part in moving its clients to another primary. It is an engine.Quiescer and a port.Usher.
type moves struct{ e *Engine }

func (m moves) Quiesce(request *api.QuiesceRequest) (open *api.Transactions, err error) {
	m.e.opts.Sched.Outside(func() { open, err = m.e.front.Moves.Quiesce(request) })
	return open, err
}

// terminateQuery says whether it has spared the backend. One that is ended while it flushes a commit, or waits for the write quorum,
// has committed, and never says so.
const terminateQuery = `select case when lower(wait_event) in ('walwrite', 'walsync', 'walinitwrite', 'walinitsync', 'syncrep')
	then 'spared' else pg_terminate_backend(pid)::text end from pg_stat_get_activity(%d)`

func (m moves) Cancel(ctx context.Context, backend uint32) {
	m.interrupt(ctx, "select pg_cancel_backend(%d)", backend)
}

func (m moves) Terminate(ctx context.Context, backend uint32) (committing bool) {
	return m.interrupt(ctx, terminateQuery, backend) == "spared"
}

func (m moves) interrupt(ctx context.Context, query string, backend uint32) (outcome string) {
	row, err := m.e.access.AskForLogin(ctx, fmt.Sprintf(query, backend))
	if err != nil && ctx.Err() == nil {
		m.e.opts.Log.Warn("can't interrupt a session", "pid", backend, "error", err)
	}
	return append(row, "")[0]
}

const sealedTicket envelope.Kind = "ticket"

// ticket is what a gateway keeps for a session, sealed with the shard's secret. It serves only that gateway, role and database.
type ticket struct {
	Holder string
	// Defaults is the digest from roleQuery. A backend keeps those that it began with, so a new one must have the same.
	Defaults string
	Proof    relogin.Proof
	// Term is the shard's at the login.
	Term uint64
	// Certificate is the gateway's at the login. Revoking that ends the ticket, also for a successor of the same name.
	Certificate []byte
	// Identity is that of a pooled session's login.
	Identity string `json:",omitempty"`
}

func holderOf(client port.Client) string {
	user, database := access.LoginNames(client)
	return fmt.Sprintf("%+q %+q %+q", client.Gateway.Name, user, database)
}

// roleQuery gives a role's verifier, and a digest of the settings that a login to a database would get from ALTER ROLE and
// ALTER DATABASE. It takes the names in hex, so that no client's text becomes SQL.
const roleQuery = server.Briefly + `select coalesce(r.rolpassword, ''),
	(select coalesce(sha256(textsend(string_agg(setconfig::text, ' ' order by setdatabase, setrole))), '') from pg_db_role_setting
		where setrole in (0, r.oid) and setdatabase in (0, d.oid))
	from (select) one
	left join pg_authid r on rolname = convert_from('\x%x', current_setting('server_encoding'))::name
	left join pg_database d on datname = convert_from('\x%x', current_setting('server_encoding'))::name`

func (m moves) readRole(ctx context.Context, client port.Client) (verifier, defaults string, _ error) {
	user, database := access.LoginNames(client)
	row, err := m.e.access.AskForLogin(m.e.judging(ctx, client), fmt.Sprintf(roleQuery, user, database))
	if err != nil {
		return "", "", err
	}
	return row[0], row[1], nil
}

func (m moves) BeginTicket(ctx context.Context, client port.Client) func(relogin.Proof) (string, error) {
	record, stopped := m.record()
	_, defaults, unread := m.readRole(ctx, client)
	return func(proof relogin.Proof) (string, error) {
		if err := errors.Join(unread, stopped); err != nil {
			return "", err
		}
		t := ticket{holderOf(client), defaults, proof, record.GetTerm(), client.Certified.PeerCertificates[0].Raw, client.Gateway.Login}
		plain, _ := json.Marshal(t) // it has only plain values
		return sealedTicket.Seal(plain, m.secret())
	}
}

func (m moves) RedeemTicket(ctx context.Context, client port.Client, sealed string) (key relogin.Key, _ error) {
	var t ticket
	secret := m.secret()
	plain, err := sealedTicket.Open(sealed, secret)
	if err != nil || secret == "" || json.Unmarshal(plain, &t) != nil || t.Holder != holderOf(client) {
		return key, fmt.Errorf("%w: this shard gave no such ticket for this gateway, role and database", pgwire.ErrForbidden)
	}
	// A link ends by itself if its own certificate is revoked.
	if watched := client.Attached && bytes.Equal(t.Certificate, client.Certified.PeerCertificates[0].Raw); !watched {
		if err := m.e.opts.Creds.CheckUnrevoked(t.Certificate); err != nil {
			return key, fmt.Errorf("%w: since it logged in, %w", pgwire.ErrForbidden, err)
		}
	}
	if err := m.checkUnbrokenSince(t.Term); err != nil {
		return key, err
	}
	verifier, defaults, err := m.readRole(ctx, client)
	if err != nil {
		return key, err
	}
	if defaults != t.Defaults {
		return key, fmt.Errorf("%w: the default settings of its role or database have changed since it logged in", pgwire.ErrForbidden)
	}
	if now := client.Gateway.Login; t.Identity != "" && now != "" && t.Identity != now {
		return key, fmt.Errorf("%w: since it logged in, its role or database has been replaced, or the role's rights to its login's settings have changed",
			pgwire.ErrForbidden)
	}
	if client.Shown.Suffices {
		return key, nil
	}
	if key, err = t.Proof.Key(verifier); err != nil {
		return key, fmt.Errorf("%w: %w", pgwire.ErrForbidden, err)
	}
	return key, nil
}

// checkUnbrokenSince refuses a session that could see its own commits vanish, or rows that it has read.
func (m moves) checkUnbrokenSince(term uint64) error {
	record, err := m.record()
	var restored uint64
	m.e.get(func() { restored = m.e.ledger.lastLoss() })
	if err == nil && max(restored, shard.LastBreak(record)) > term {
		return fmt.Errorf("%w: the shard has been restored, or has given up writes, since it logged in", pgwire.ErrForbidden)
	}
	return err
}

func (m moves) record() (record *api.Record, _ error) {
	err := m.e.opts.Sched.Enter(func() { record = m.e.gate.Record() })
	return record, err
}

// secret is empty while the replica has no data.
func (m moves) secret() (secret string) {
	m.e.get(func() {
		if m.e.ledger != nil {
			secret = string(m.e.ledger.Secret)
		}
	})
	return secret
}

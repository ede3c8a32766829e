package joining

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/roster"
	"cellmend/internal/sched"
	"cellmend/internal/store"
	"cellmend/internal/transport"
)

const (
	// maxGrants bounds the tokens that have yet to expire.
	maxGrants = 200
	// exchangeAgain is the pause after a failure to reach the global store's copy of the roster.
	exchangeAgain = 5 * time.Second
)

// Desk is an agent's part in joining. It is safe for concurrent use, and its methods are called with no turn.
type Desk struct {
	*roster.Keeper
	*roster.Server
	Creds *pki.Credentials
	// Enter takes the agent's turn, which the next three need.
	Enter  func(func()) error
	Stores *store.Admin
	// CheckJoin refuses a join at an address that the fleet can't take now.
	CheckJoin func(host, addr string) error
	// Record adds a join to the history.
	Record func(by, detail string)
	Log    *slog.Logger
}

// inTurn runs a call that needs the agent's turn.
func (d *Desk) inTurn(call func() error) (err error) {
	if stopped := d.Enter(func() { err = call() }); stopped != nil {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "%s is stopping", d.Name)
	}
	return err
}

// inStore is inTurn for a call to the global store.
func (d *Desk) inStore(call func() error) error {
	err := d.inTurn(call)
	if err == nil || errors.Is(err, store.ErrUsedUp) {
		return err
	}
	return api.Refuse(api.Code_CODE_UNAVAILABLE, "tokens are kept in the global store, so try again when `cellmend status` shows it up: %v", err)
}

// openGrant checks that an operator whose certificate is still good has made a grant, since any agent can write to the store.
func (d *Desk) openGrant(signed *api.Signed) (*api.Grant, error) {
	grant := new(api.Grant)
	err := d.Creds.Open(signed, grant, transport.RoleOperator)
	if err == nil {
		err = d.Creds.CheckSigner(signed.GetChain())
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("the token's maker is no longer trusted (%w)", err)
	case grant.GetFleet() != d.Config().Fleet:
		return nil, errors.New("the token is another fleet's")
	case slices.Contains(d.State().Roster.GetRevokedTokens(), idOf(grant.GetKey())):
		return nil, errors.New("the token has been revoked")
	case time.Now().UnixMilli() >= grant.GetExpiresUnixMs():
		return nil, fmt.Errorf("the token expired at %s", time.UnixMilli(grant.GetExpiresUnixMs()).UTC().Format(time.RFC3339))
	}
	return grant, nil
}

// Grant stores a new token's grant, and forgets the tokens that no longer work.
func (d *Desk) Grant(signed *api.Signed) (*api.TokenLine, error) {
	grant, err := d.openGrant(signed)
	if err != nil {
		return nil, api.Refuse(api.Code_CODE_INVALID, "%v: check this machine's clock and certificate", err)
	}
	live, dead, err := d.survey()
	if err != nil {
		return nil, err
	}
	if len(live) >= maxGrants {
		return nil, api.Refuse(api.Code_CODE_BUSY, "the fleet has %d tokens already: end some with `cellmend token revoke`", maxGrants)
	}
	return lineOf(grant, nil), d.inStore(func() (err error) {
		for _, id := range dead {
			err = errors.Join(err, d.Stores.DeleteGrant(id))
		}
		return errors.Join(err, d.Stores.PutGrant(idOf(grant.GetKey()), signed))
	})
}

func lineOf(grant *api.Grant, uses map[uint32]string) *api.TokenLine {
	line := &api.TokenLine{Id: idOf(grant.GetKey()), Cell: grant.GetCell(), ExpiresUnixMs: grant.GetExpiresUnixMs(), Uses: uint32(len(grant.GetParcels()))}
	for _, host := range uses {
		line.Hosts = append(line.Hosts, host)
	}
	slices.Sort(line.Hosts)
	return line
}

// survey lists the tokens that have not ended, and the ids of those that have.
func (d *Desk) survey() (live []*api.TokenLine, dead []string, err error) {
	var ids []string
	if err := d.inStore(func() (err error) { ids, err = d.Stores.GrantIDs(); return err }); err != nil {
		return nil, nil, err
	}
	for _, id := range ids {
		var (
			signed *api.Signed
			uses   map[uint32]string
		)
		if err := d.inStore(func() (err error) {
			if signed, err = d.Stores.Grant(id); err == nil {
				uses, err = d.Stores.Uses(id)
			}
			return err
		}); err != nil {
			return nil, nil, err
		}
		if grant, err := d.openGrant(signed); err == nil {
			live = append(live, lineOf(grant, uses))
		} else {
			dead = append(dead, id)
		}
	}
	return live, dead, nil
}

// Tokens lists those that have neither expired nor been revoked.
func (d *Desk) Tokens() (*api.Tokens, error) {
	live, _, err := d.survey()
	return &api.Tokens{Tokens: live}, err
}

// RevokeToken ends a token. The roster has that too, so a restored store does not bring it back.
func (d *Desk) RevokeToken(id string) error {
	var signed *api.Signed
	unread := d.inStore(func() (err error) { signed, err = d.Stores.Grant(id); return err })
	if unread == nil && signed == nil && !slices.Contains(d.State().Roster.GetRevokedTokens(), id) {
		return api.Refuse(api.Code_CODE_NOT_FOUND, "there is no token %.80q: `cellmend token list` shows their ids", id)
	}
	d.learn(&api.Roster{RevokedTokens: []string{id}})
	if unread != nil {
		return unread
	}
	return d.inStore(func() error { return d.Stores.DeleteGrant(id) })
}

// learn adds to the roster. An agent that can't store it still tells the others, and `status` names it.
func (d *Desk) learn(news *api.Roster) {
	if err := d.Learn(news, d.Creds); err != nil {
		d.Log.Warn("the roster is only in memory", "error", err)
	}
}

// Publish makes a configuration the fleet's.
func (d *Desk) Publish(signed *api.Signed) error {
	if err := d.Check(signed, d.Creds); err != nil {
		return api.Refuse(api.Code_CODE_INVALID, "%v", err)
	}
	if d.learn(&api.Roster{Publication: signed}); !d.State().Roster.GetPublication().EqualVT(signed) {
		return api.Refuse(api.Code_CODE_BUSY, "a later configuration has been published meanwhile: see `cellmend history`, and publish again if yours is the right one")
	}
	return nil
}

// Retire ends a host's name and key for good.
func (d *Desk) Retire(name string, retirement *api.Signed) error {
	if err := roster.CheckRetirement(retirement, d.Creds, d.Config().Fleet, name); err != nil {
		return api.Refuse(api.Code_CODE_INVALID, "%v", err)
	}
	entry := roster.Find(d.State().Roster, name).CloneVT()
	if entry == nil {
		listed, cell, _ := d.Config().Host(name) // it may be known only to its cell's store
		entry = &api.RosterHost{Name: name, Cell: cell.Name, Addr: listed.Addr, FirstPort: uint32(listed.Ports.First), LastPort: uint32(listed.Ports.Last)}
	}
	entry.Retired, entry.Retirement = true, retirement
	d.learn(&api.Roster{Hosts: []*api.RosterHost{entry}})
	return nil
}

// Known returns the configuration as it is now, and the roster.
func (d *Desk) Known() (*config.Config, *api.Roster) {
	now := d.State()
	return now.Config, now.Roster
}

// KeepCopy merges the roster with the global store's copy, at the start and after each change, until ctx ends.
func (d *Desk) KeepCopy(ctx context.Context) {
	for ctx.Err() == nil {
		now := d.State()
		authorities, err := pki.Authorities(now.Config.Certs)
		if err != nil || len(authorities) == 0 { // the file is being replaced
			sched.Rest(ctx, exchangeAgain)
			continue
		}
		var pieces []*api.Roster
		err = d.inTurn(func() (err error) {
			pieces, err = d.Stores.ExchangeRoster(authorities[0], now.Roster, roster.Published(now.Roster).GetRevision())
			return err
		})
		stored := new(api.Roster)
		for _, piece := range pieces {
			stored.Hosts, stored.RevokedTokens = append(stored.Hosts, piece.GetHosts()...), append(stored.RevokedTokens, piece.GetRevokedTokens()...)
			if piece.GetPublication() != nil {
				stored.Publication = piece.GetPublication()
			}
		}
		if d.learn(stored); err != nil {
			sched.Rest(ctx, exchangeAgain)
			continue
		}
		select {
		case <-ctx.Done():
		case <-now.Changed:
		}
	}
}

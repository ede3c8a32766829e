package joining

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/google/renameio/v2"

	"cellmend/api"
	"cellmend/internal/pki"
	"cellmend/internal/roster"
	"cellmend/internal/sched"
)

const (
	// renewWithin is less than the 90 days within which `cellmend init` renews the signers, and more than the 30 of the alert.
	renewWithin = 60 * 24 * time.Hour
	// A host looks at its certificate this often, and after any news.
	lookEvery = time.Hour
	// Between tries it waits for twice as long each time.
	firstRenewalPause, lastRenewalPause = 250 * time.Millisecond, time.Minute
)

// askForCertificate gets a joined host a new chain. Its name is made from its key, so the key is all the proof that it needs,
// even after its certificate has run out or its signer has been revoked. A host from cellmend.yaml sends no proof, and
// learns only whether it has been retired.
func askForCertificate(ctx context.Context, k *roster.Keeper) ([]byte, error) {
	cfg := k.Config()
	host, cell, err := cfg.Host(k.Name)
	if err != nil {
		return nil, err
	}
	files := pki.Paths(cfg.Certs, k.Name)
	var key *ecdsa.PrivateKey
	if k.Joined() {
		if key, err = pki.ReadKey(files.Key); err != nil {
			return nil, err
		}
	}
	authorities, err := os.ReadFile(files.CA)
	if err != nil {
		return nil, err
	}
	security, err := pki.AgentTLS(cfg.Fleet, authorities, cfg.Certs, k.Name)
	if err != nil {
		return nil, err
	}
	request, err := requestFor(&api.Application{Fleet: cfg.Fleet, Name: k.Name}, key)
	if err != nil {
		return nil, err
	}
	agents := httpAddrs(cell)
	rand.Shuffle(len(agents), func(i, j int) { agents[i], agents[j] = agents[j], agents[i] })
	answer, err := newCaller(security, host.Addr).askAny(ctx, agents, request)
	if err != nil {
		return nil, err
	}
	return answer.GetChain(), pki.CheckRenewal(cfg.Certs, cfg.Fleet, k.Name, answer.GetChain())
}

// Renewer keeps a joined host's certificate good. For any host that agents refuse, it finds out whether that has been retired,
// since the refusal may come before the news.
type Renewer struct {
	keeper  *roster.Keeper
	refused chan struct{}
	// revoked is the most certificates that an agent has known to be revoked.
	revoked uint32
}

// NewRenewer returns one for the host of a Keeper.
func NewRenewer(k *roster.Keeper) *Renewer {
	return &Renewer{keeper: k, refused: make(chan struct{}, 1)}
}

// Heard takes the outcomes of the host's calls to agents, one at a time. They may know of a revocation or a retirement that the host does not.
func (r *Renewer) Heard(answer *api.RosterAnswer, err error) {
	more := r.keeper.Joined() && answer.GetRevoked() > r.revoked
	if r.revoked = max(r.revoked, answer.GetRevoked()); more || err != nil && pki.RefusedByPeer(err) {
		select {
		case r.refused <- struct{}{}:
		default:
		}
	}
}

// look says whether the certificate can be used, and whether it is due to be renewed.
func (r *Renewer) look() (usable, due bool) {
	if !r.keeper.Joined() {
		return true, false // the operator renews it
	}
	cfg := r.keeper.Config()
	creds, err := pki.Load(cfg.Certs, cfg.Fleet, r.keeper.Name)
	if err != nil {
		return false, true
	}
	return true, time.Until(creds.Expires()) < renewWithin || !creds.UnderFirstAuthority() || creds.SignerRevoked()
}

// Prepare renews a certificate with which the host could not start.
func (r *Renewer) Prepare(ctx context.Context) {
	if usable, _ := r.look(); !usable && r.keeper.Retired() == nil {
		r.renew(ctx)
	}
}

// renew reports whether a joined host should try again.
func (r *Renewer) renew(ctx context.Context) (again bool) {
	k := r.keeper
	chain, err := askForCertificate(ctx, k)
	if told, is := errors.AsType[*refusal](err); is && told.retired {
		var opener pki.Opener
		if opener, err = pki.LoadOpener(k.Config().Certs, k.Config().Fleet, k.Name); err == nil {
			err = k.Learn(&api.Roster{Hosts: []*api.RosterHost{{Name: k.Name, Retired: true, Retirement: told.retirement}}}, opener)
		}
	} else if err == nil {
		if err = renameio.WriteFile(pki.RenewedFile(k.Config().Certs, k.Name), chain, 0o644); err == nil {
			k.Log.Info("renewed the certificate")
		}
	}
	if again = err != nil && ctx.Err() == nil && k.Joined(); again {
		k.Log.Warn("the certificate has not been renewed", "error", err)
	}
	return again
}

// Run renews the certificate whenever it is refused or near its end, until ctx ends.
func (r *Renewer) Run(ctx context.Context) {
	pause := firstRenewalPause
	for refused := false; ctx.Err() == nil; {
		changed, wait := r.keeper.State().Changed, lookEvery
		if _, due := r.look(); refused || due {
			refused = r.renew(ctx)
			sched.Rest(ctx, pause)
			pause = min(2*pause, lastRenewalPause)
			if usable, _ := r.look(); refused || !usable {
				wait = 0
			}
		}
		select {
		case <-ctx.Done():
		case <-r.refused:
			refused = true
		case <-changed:
			pause = firstRenewalPause
		case <-time.After(wait):
		}
	}
}

package joining

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/pki"
	"cellmend/internal/roster"
	"cellmend/internal/store"
)

const (
	// Path is where an agent's HTTP port takes a JoinRequest.
	Path            = "/join"
	maxRequestBytes = 8 << 10
	// maxAtOnce bounds the requests that an agent works on, since strangers can send them.
	maxAtOnce = 8
	// retirementHeader has the signed Retirement of a host that is refused, in base64.
	retirementHeader = "Cellmend-Retirement"
	newToken         = "make another with `cellmend token create`"
)

// Handler serves joins and renewals, and passes every other request on. An answer is a JoinAnswer, or else a refusal in plain text.
func (d *Desk) Handler(others http.Handler) http.Handler {
	places := make(chan struct{}, maxAtOnce)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != Path || r.Method != http.MethodPost || r.TLS == nil {
			others.ServeHTTP(w, r)
			return
		}
		request := new(api.JoinRequest)
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes))
		if err != nil || request.UnmarshalVT(body) != nil {
			http.Error(w, "that is not a request to join", http.StatusBadRequest)
			return
		}
		select {
		case places <- struct{}{}:
		case <-r.Context().Done():
			return
		}
		answer, err := d.answer(r.Context(), request, r.RemoteAddr)
		<-places
		switch told, _ := errors.AsType[*refusal](err); {
		case err == nil:
			body, _ = answer.MarshalVT() // it has no type that can fail
			w.Header().Set("Content-Type", "application/x-protobuf")
			_, _ = w.Write(body) // the machine asks again
		case told != nil && told.retired:
			proof, _ := told.retirement.MarshalVT() // likewise
			w.Header().Set(retirementHeader, base64.StdEncoding.EncodeToString(proof))
			http.Error(w, err.Error(), http.StatusGone)
		case api.Refused(err, api.Code_CODE_UNAVAILABLE):
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			http.Error(w, err.Error(), http.StatusForbidden)
		}
	})
}

func (d *Desk) answer(ctx context.Context, request *api.JoinRequest, from string) (*api.JoinAnswer, error) {
	a, now := new(api.Application), d.State()
	if a.UnmarshalVT(request.GetApplication()) != nil || a.GetFleet() != now.Config.Fleet {
		return nil, errors.New("that is not an application to this fleet")
	}
	// A retired host can prove nothing any more, and needs to hear why. So anyone who gives its name is told.
	known := roster.Find(now.Roster, a.GetName())
	if known.GetRetired() {
		return nil, &refusal{fmt.Sprintf("%s %v", a.GetName(), pki.ErrRetired), true, known.GetRetirement()}
	}
	if len(request.GetCsr()) == 0 {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%s knows of no such retirement", d.Name)
	}
	key, err := pki.CheckApplicant(a.GetName(), request.GetCsr())
	if err != nil {
		return nil, err
	}
	answer := new(api.JoinAnswer)
	switch {
	case request.GetToken() != "":
		grant, err := d.grantFor(request, a)
		if err != nil {
			return nil, err
		}
		if a.GetCell() != d.Creds.Peer().Cell {
			return referral(now.Config, a.GetCell())
		}
		if err := cmp.Or(now.Config.CheckTakesJoins(a.GetCell()), checkPlace(now, a), checkSource(ctx, now.Config, a.GetAddr(), from)); err != nil {
			return nil, err
		}
		// The certificate comes first, so that a lack of a signer costs no use.
		if answer.Chain, err = d.Creds.SignHost(a.GetName(), a.GetAddr(), key); errors.Is(err, pki.ErrOutOfScope) {
			return nil, fmt.Errorf("%w: check --address, or add its network there, run `cellmend init --bundles`, and copy the agents' bundles", err)
		} else if err != nil {
			return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%v", err)
		}
		return answer, d.admit(a, grant, answer)
	case known.GetToken() == "" || known.GetCell() != d.Creds.Peer().Cell:
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%s knows of no such host in its cell", d.Name)
	}
	if answer.Chain, err = d.Creds.SignHost(known.GetName(), known.GetAddr(), key); err != nil {
		return nil, api.Refuse(api.Code_CODE_UNAVAILABLE, "%v", err)
	}
	return answer, nil
}

// grantFor returns the grant of the token that has signed an application.
func (d *Desk) grantFor(request *api.JoinRequest, a *api.Application) (*api.Grant, error) {
	var signed *api.Signed
	if err := d.inStore(func() (err error) { signed, err = d.Stores.Grant(request.GetToken()); return err }); err != nil {
		return nil, err
	}
	claimed := new(api.Grant)
	_ = claimed.UnmarshalVT(signed.GetBody()) // one that can't be read has no key
	key := claimed.GetKey()
	if len(key) != ed25519.PublicKeySize || idOf(key) != request.GetToken() || !ed25519.Verify(key, request.GetApplication(), request.GetSignature()) {
		return nil, errors.New("the fleet has no such token. It may have expired or been revoked: " + newToken)
	}
	grant, err := d.openGrant(signed)
	if err == nil && grant.GetCell() != "" && grant.GetCell() != a.GetCell() {
		err = fmt.Errorf("the token is only for cell %s", grant.GetCell())
	}
	if err != nil {
		d.Log.Warn("refused a join", "token", request.GetToken(), "error", err)
		return nil, fmt.Errorf("%w: %s", err, newToken)
	}
	return grant, nil
}

// referral names the agents that can sign for a cell.
func referral(cfg *config.Config, name string) (*api.JoinAnswer, error) {
	cell, err := cfg.Cell(name)
	if err != nil {
		return nil, fmt.Errorf("%w: check --cell, or add the cell with `cellmend publish`", err)
	}
	return &api.JoinAnswer{Elsewhere: httpAddrs(cell)}, nil
}

// httpAddrs lists the HTTP ports of a cell's agents. One that listens on every interface is reached at its agent's own address.
func httpAddrs(cell config.Cell) (addrs []string) {
	for _, agent := range cell.Agents {
		machine, port, _ := net.SplitHostPort(agent.HTTP) // the configuration has been checked
		if net.ParseIP(machine).IsUnspecified() {
			machine = machineOf(agent.Addr)
		}
		addrs = append(addrs, net.JoinHostPort(machine, port))
	}
	return addrs
}

func machineOf(addr string) string {
	machine, _, _ := net.SplitHostPort(addr) // one that is malformed has no machine
	if ip := net.ParseIP(machine); ip != nil {
		return ip.String()
	}
	return strings.ToLower(machine)
}

func entryOf(a *api.Application) *api.RosterHost {
	return &api.RosterHost{Name: a.GetName(), Cell: a.GetCell(), Addr: a.GetAddr(), FirstPort: a.GetFirstPort(), LastPort: a.GetLastPort()}
}

func samePlace(a, b *api.RosterHost) bool {
	return a.GetCell() == b.GetCell() && config.HostOf(a) == config.HostOf(b)
}

func errMoved(known *api.RosterHost) error {
	return fmt.Errorf("this key is that of %s, which joined cell %s at %s with the ports %d-%d, and a host never changes those: "+
		"run `cellmend retire %[1]s`, and join afresh, in an empty directory", known.GetName(), known.GetCell(), known.GetAddr(), known.GetFirstPort(), known.GetLastPort())
}

// withOnly returns a configuration that has a host, and lacks any other that had its address, which a machine can have only one of.
func withOnly(cfg *config.Config, host *api.RosterHost) *config.Config {
	changes := []*api.RosterHost{host}
	for _, other := range cfg.Hosts() {
		if strings.EqualFold(other.GetAddr(), host.GetAddr()) && other.GetName() != host.GetName() {
			changes = append(changes, &api.RosterHost{Name: other.GetName(), Retired: true})
		}
	}
	return cfg.WithHosts(changes)
}

// checkPlace refuses an application whose name, address or ports the configuration has no room for.
func checkPlace(now *roster.State, a *api.Application) error {
	entry := entryOf(a)
	known := roster.Find(now.Roster, a.GetName())
	switch machine := machineOf(a.GetAddr()); {
	case known != nil && !samePlace(known, entry):
		return errMoved(known)
	case known == nil && slices.Contains(now.Config.Parts(), a.GetName()):
		return fmt.Errorf("the name %s is taken", a.GetName())
	case known == nil && slices.ContainsFunc(now.Roster.GetHosts(), func(h *api.RosterHost) bool { return pki.SameKey(h.GetName(), a.GetName()) }):
		return errors.New("this key has joined under another name: give the same --label as before, or join afresh, in an empty directory")
	case a.GetFirstPort() > math.MaxUint16 || a.GetLastPort() > math.MaxUint16 || strings.HasSuffix(machine, ".invalid"):
		return errors.New("the address or the ports are not a machine's: check --address and --ports")
	}
	// Only this machine's hosts are checked against it. Another machine may have a lost host and its successor.
	cfg, hosts := withOnly(now.Config, entry), []config.Host(nil)
	for i := range cfg.Cells {
		cfg.Cells[i].Hosts = slices.DeleteFunc(cfg.Cells[i].Hosts, func(h config.Host) bool { return machineOf(h.Addr) != machineOf(a.GetAddr()) })
	}
	if err := cfg.Validate(); err != nil {
		return fmt.Errorf("%w: check --label, --address and --ports", err)
	}
	for _, cell := range now.Config.Cells {
		hosts = append(hosts, cell.Hosts...)
	}
	for _, h := range now.Roster.GetHosts() {
		hosts = append(hosts, config.HostOf(h))
	}
	// The first port says which shard each of the others belongs to, and a port that has served one shard must never serve another.
	own := config.HostOf(entry).Ports
	for _, h := range hosts {
		if machineOf(h.Addr) == machineOf(a.GetAddr()) && h.Ports.First != own.First && h.Ports.First <= own.Last && own.First <= h.Ports.Last {
			return fmt.Errorf("%s has had the ports %d-%d at that address, and clients may still call them: give --ports the same first port, or a range apart from it",
				h.Name, h.Ports.First, h.Ports.Last)
		}
	}
	return nil
}

// checkSource refuses a join at a machine that the fleet has already, unless it comes from that machine. The certificate names the machine, and a
// stock client checks nothing else, so a token could otherwise pass for a gateway or another host. Any other join may come through a proxy.
func checkSource(ctx context.Context, cfg *config.Config, addr, from string) error {
	machine, inUse := machineOf(addr), cfg.Global.Addrs()
	for _, cell := range cfg.Cells {
		inUse = append(inUse, cell.Store.Addrs()...)
		for _, agent := range cell.Agents {
			inUse = append(inUse, agent.Addr, agent.HTTP)
		}
		for _, host := range cell.Hosts {
			inUse = append(inUse, host.Addr)
		}
	}
	for _, gateway := range cfg.Gateways {
		inUse = append(inUse, gateway.Addr)
		for _, alias := range gateway.Aliases {
			inUse = append(inUse, net.JoinHostPort(alias, "0"))
		}
	}
	if !slices.ContainsFunc(inUse, func(used string) bool { return machineOf(used) == machine }) {
		return nil
	}
	own, err := net.DefaultResolver.LookupIP(ctx, "ip", machine)
	if err != nil {
		return api.Refuse(api.Code_CODE_UNAVAILABLE, "%v", err)
	}
	if !slices.ContainsFunc(own, net.ParseIP(machineOf(from)).Equal) {
		return fmt.Errorf("the fleet has a part at %s, and this request came from %s: check --address, and call an agent with no proxy between", machine, machineOf(from))
	}
	return nil
}

// admit takes one of a token's uses for a host, adds it to the roster, and fills in the answer.
func (d *Desk) admit(a *api.Application, grant *api.Grant, answer *api.JoinAnswer) error {
	if err := d.inTurn(func() error { return d.CheckJoin(a.GetName(), a.GetAddr()) }); err != nil {
		return err
	}
	entry, before, uses := entryOf(a), d.State().Roster, map[uint32]string{}
	entry.Token = idOf(grant.GetKey())
	for _, h := range before.GetHosts() {
		if h.GetToken() == entry.GetToken() {
			uses[h.GetUse()] = h.GetName()
		}
	}
	err := d.inStore(func() (err error) {
		entry.Use, err = d.Stores.TakeUse(entry.GetToken(), a.GetName(), uint32(len(grant.GetParcels())), uses)
		return err
	})
	if errors.Is(err, store.ErrUsedUp) || err == nil && int(entry.GetUse()) >= len(grant.GetParcels()) {
		d.Log.Warn("refused a join", "token", entry.GetToken(), "error", store.ErrUsedUp)
		return fmt.Errorf("%w: %s", store.ErrUsedUp, newToken)
	} else if err != nil {
		return err
	}
	// The history comes first, since a join that is in the roster is not recorded again.
	if roster.Find(before, a.GetName()).GetToken() != entry.GetToken() {
		if err := d.inTurn(func() error { d.Record("token "+entry.GetToken(), a.GetName()+" at "+a.GetAddr()); return nil }); err != nil {
			return err
		}
	}
	d.learn(&api.Roster{Hosts: []*api.RosterHost{entry}})
	now := d.State()
	if known := roster.Find(now.Roster, a.GetName()); known.GetRetired() || !samePlace(known, entry) {
		return errMoved(known)
	}
	answer.Configuration, answer.Roster = now.Text, now.Roster
	answer.Parcel, answer.SharedParcel = grant.GetParcels()[entry.GetUse()], grant.GetSharedParcel()
	answer.Revoked, _ = os.ReadFile(pki.Paths(now.Config.Certs, d.Name).Revoked) // most fleets have none
	return nil
}

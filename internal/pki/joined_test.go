package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/config"
	"cellmend/internal/transport"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type joinFleet struct {
	cfg         *config.Config
	agent, host *Credentials
	key         *ecdsa.PrivateKey
	name        string
}

// newJoinFleet makes a fleet under an authority with a common name, which forbids any authority below it as older releases' did.
func newJoinFleet(t *testing.T, authority string) joinFleet {
	dir := t.TempDir()
	f := joinFleet{cfg: &config.Config{Fleet: "f", Certs: dir, Cells: []config.Cell{{
		Name: "a", JoinsFrom: []string{"10.0.1.0/24", "hosts.example"}, Agents: []config.Agent{{Name: "a-agent1", Addr: "10.0.0.1:1", HTTP: "10.0.0.1:2"}}, Hosts: []config.Host{{Name: "a-host1", Addr: "10.0.0.1:3"}},
	}}}}
	root := &x509.Certificate{Subject: pkix.Name{CommonName: authority}, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, IsCA: true, MaxPathLenZero: true}
	sure(0, sign(Paths(dir, authorityName), root, authorityLife, nil))
	old := sure(os.ReadFile(Paths(dir, "").CA))
	sure(Provision(f.cfg, false))
	// The host that judges has the authority's certificate as it was before any signer was made.
	apart := t.TempDir()
	sure(0, errors.Join(os.CopyFS(apart, os.DirFS(dir)), os.WriteFile(Paths(apart, "").CA, old, 0o644)))
	f.agent, f.host = sure(Load(dir, "f", "a-agent1")), sure(Load(apart, "f", "a-host1"))
	f.key = sure(OwnKey(filepath.Join(t.TempDir(), "key")))
	f.name = sure(JoinedName("a", f.key))
	return f
}

// forge has the agent's signer sign any claim.
func (f joinFleet) forge(uri string, addrs ...string) []*x509.Certificate {
	signer := sure(f.agent.signer())
	template := joinedTemplate("f", transport.Peer{Name: "x", Role: transport.RoleHost}, append(addrs, "10.0.1.9:1")[0])
	template.URIs, template.NotBefore, template.NotAfter = []*url.URL{sure(url.Parse(uri))}, time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	der := sure(x509.CreateCertificate(rand.Reader, template, signer.Leaf, f.key.Public(), signer.PrivateKey))
	return []*x509.Certificate{sure(x509.ParseCertificate(der)), signer.Leaf}
}

func judge(by *Credentials, chain []*x509.Certificate) error {
	_, err := by.verify(by.fresh().roots, chain, x509.ExtKeyUsageClientAuth)
	return err
}

func TestASignerMakesOnlyNewHostsOfItsCell(t *testing.T) {
	for _, authority := range []string{ownAuthority, "a company's"} {
		f := newJoinFleet(t, authority)
		another := sure(JoinedName("a", sure(OwnKey(filepath.Join(t.TempDir(), "key")))))
		for uri, admitted := range map[string]bool{
			"cellmend://joined.f/host/" + f.name + "/a":   true,
			"cellmend://joined.f/host/" + f.name + "/b":   false,
			"cellmend://joined.g/host/" + f.name + "/a":   false,
			"cellmend://joined.f/agent/" + f.name + "/a":  false,
			"cellmend://joined.f/signer/" + f.name + "/a": false,
			"cellmend://joined.f/host/" + another + "/a":  false,
			"cellmend://joined.f/host/a-host1/a":          false,
			"cellmend://f/host/a-host1/a":                 false,
			"cellmend://f/operator/operator":              false,
		} {
			for _, by := range []*Credentials{f.agent, f.host} {
				if err := judge(by, f.forge(uri)); (err == nil) != admitted {
					t.Errorf("under %s, %s judges %s: %v", authority, by.peer.Name, uri, err)
				}
			}
		}
	}
}

func TestOnlyASignerSigns(t *testing.T) {
	f := newJoinFleet(t, ownAuthority)
	chain := f.forge("cellmend://joined.f/host/" + f.name + "/a")
	if judge(f.host, []*x509.Certificate{chain[0], f.agent.fresh().cert.Leaf}) == nil || judge(f.host, chain[:1]) == nil {
		t.Error("a certificate passed without its signer")
	}
	stranger := newJoinFleet(t, ownAuthority)
	stranger.key = f.key
	if judge(f.host, []*x509.Certificate{stranger.forge(chain[0].URIs[0].String())[0], chain[1]}) == nil {
		t.Error("a certificate passed that its signer had not signed")
	}
}

// Stock clients, and older releases, check a chain with nothing but the rules of X.509.
func TestPlainRulesKeepASignerFromTheFleetsOwnNames(t *testing.T) {
	f := newJoinFleet(t, ownAuthority)
	for uri, admitted := range map[string]bool{"cellmend://joined.f/host/" + f.name + "/a": true, "cellmend://f/operator/operator": false} {
		chain, between := f.forge(uri), x509.NewCertPool()
		between.AddCert(chain[1])
		if _, err := chain[0].Verify(x509.VerifyOptions{Roots: f.agent.fresh().roots, Intermediates: between}); (err == nil) != admitted {
			t.Errorf("%s: %v", uri, err)
		}
	}
}

func TestASignerNamesOnlyTheMachinesThatItsCellTakesJoinsFrom(t *testing.T) {
	f := newJoinFleet(t, ownAuthority)
	expect := func(machines map[string]bool) {
		t.Helper()
		for machine, admitted := range machines {
			chain, between := f.forge("cellmend://joined.f/host/"+f.name+"/a", machine+":1"), x509.NewCertPool()
			between.AddCert(chain[1])
			_, plain := chain[0].Verify(x509.VerifyOptions{Roots: f.agent.fresh().roots, Intermediates: between})
			if err := judge(f.host, chain); (err == nil) != admitted || (plain == nil) != admitted {
				t.Errorf("of %s, a part says %v, and a stock client %v", machine, err, plain)
			}
		}
	}
	expect(map[string]bool{
		"10.0.1.7": true, "x.hosts.example": true, "10.0.0.1": false, "[fd00::1]": false, "db.example": false, "xhosts.example": false,
		RoleName("f", transport.RoleStore, ""): false,
	})
	f.cfg.Cells[0].JoinsFrom = []string{"db.example"}
	sure(Provision(f.cfg, false))
	expect(map[string]bool{"10.0.1.7": false, "[fd00::1]": false, "x.hosts.example": false, "db.example": true})

	// Without joins the signer goes, and can still be revoked.
	signed := f.forge("cellmend://joined.f/host/"+f.name+"/a", "db.example:1")
	f.cfg.Cells[0].JoinsFrom = nil
	sure(Provision(f.cfg, false))
	sure(0, sure(OpenAuthority(f.cfg.Certs, "f")).Revoke([]string{"a-agent1"}))
	if _, err := os.Stat(SignerFile(f.cfg.Certs, "a-agent1")); err == nil || !errors.Is(judge(f.agent, signed), ErrRevoked) {
		t.Error("the signer has outlasted joins-from")
	}
}

func TestAFleetThatTakesNoJoinsHasNoSigner(t *testing.T) {
	cfg := &config.Config{Fleet: "f", Certs: t.TempDir(), Cells: []config.Cell{{Name: "a", Agents: []config.Agent{{Name: "a-agent1"}}}}}
	sure(Provision(cfg, false))
	if _, err := os.Stat(SignerFile(cfg.Certs, "a-agent1")); err == nil || !sure(readCertificates(Paths(cfg.Certs, "").CA))[0].MaxPathLenZero {
		t.Error("it has one, or its authority permits one")
	}
}

func TestAHostInTheRosterOutlastsItsSigner(t *testing.T) {
	f := newJoinFleet(t, ownAuthority)
	member := f.forge("cellmend://joined.f/host/" + f.name + "/a")
	sure(0, WriteRoster(f.agent.files, &api.Roster{Hosts: []*api.RosterHost{{Name: f.name}}}))
	f.key = sure(OwnKey(filepath.Join(t.TempDir(), "key")))
	stranger, agent := f.forge("cellmend://joined.f/host/"+sure(JoinedName("a", f.key))+"/a"), f.agent.fresh().cert.Leaf
	sure(0, sure(OpenAuthority(f.cfg.Certs, "f")).Revoke([]string{"a-agent1"}))
	if err := judge(f.agent, member); err != nil {
		t.Error(err)
	}
	for _, chain := range [][]*x509.Certificate{stranger, {agent}, member[1:]} {
		if err := judge(f.agent, chain); !errors.Is(err, ErrRevoked) {
			t.Errorf("%s: %v", chain[0].Subject, err)
		}
	}
}

func TestRevokingAnAgentEndsAllItsSigners(t *testing.T) {
	f := newJoinFleet(t, ownAuthority)
	uri := "cellmend://joined.f/host/" + f.name + "/a"
	first := f.forge(uri)
	sure(Provision(f.cfg, true))
	second := f.forge(uri)
	sure(0, errors.Join(judge(f.agent, first), judge(f.agent, second), sure(OpenAuthority(f.cfg.Certs, "f")).Revoke([]string{"a-agent1"})))
	sure(Provision(f.cfg, false))
	if !errors.Is(judge(f.agent, first), ErrRevoked) || !errors.Is(judge(f.agent, second), ErrRevoked) {
		t.Error("an earlier signer is still trusted")
	}
	sure(0, judge(f.agent, f.forge(uri)))
}

func TestARetiredHostIsRefusedAndADamagedRosterIsNotPassedOver(t *testing.T) {
	f := newJoinFleet(t, ownAuthority)
	chains := [][]*x509.Certificate{f.forge("cellmend://joined.f/host/" + f.name + "/a"), {f.host.fresh().cert.Leaf}}
	sure(0, WriteRoster(f.agent.files, &api.Roster{Hosts: []*api.RosterHost{{Name: f.name, Retired: true}, {Name: "a-host1", Retired: true}}}))
	whole := sure(os.ReadFile(f.agent.files.Roster))
	for _, content := range [][]byte{whole, whole[:len(whole)-1], slices.Concat([]byte("cellmend roster 2"), whole[len(rosterHeader)-1:])} {
		sure(0, os.WriteFile(f.agent.files.Roster, content, 0o644))
		for _, chain := range chains {
			if err := judge(f.agent, chain); !errors.Is(err, ErrRetired) {
				t.Errorf("got %v", err)
			}
		}
		if _, err := Load(f.cfg.Certs, "f", "a-agent1"); (err == nil) != slices.Equal(content, whole) {
			t.Errorf("a start gives %v", err)
		}
	}
}

package pki_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/pki"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/transport"
)

// steal copies a holder's files to where no renewal or list reaches them.
func steal(t *testing.T, fleet *pkitest.Fleet, name string) *pki.Credentials {
	dir := t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(fleet.Dir)))
	return must(pki.Load(dir, "shop", name))
}

func TestRevokingAHolderCoversEveryCertificateItHad(t *testing.T) {
	fleet := pkitest.New(t, "shop")
	host := fleet.Issue("h", transport.RoleHost, "a")
	var stolen []*pki.Credentials
	for range 3 {
		fleet.Issue("a", transport.RoleAgent, "a")
		stolen = append(stolen, steal(t, fleet, "a"))
	}
	authority, list := must(pki.OpenAuthority(fleet.Dir, "shop")), pki.Paths(fleet.Dir, "h").Revoked
	if err := authority.Revoke([]string{"a", "nobody"}); err == nil || !strings.Contains(err.Error(), "nothing was revoked") {
		t.Errorf("revoking an unknown name: %v", err)
	}
	must(shake(stolen[0].ClientTLS(transport.RoleHost), host.ServerTLS()))

	must(0, authority.Revoke([]string{"a"}))
	if _, err := pki.Load(fleet.Dir, "shop", "a"); !errors.Is(err, pki.ErrRevoked) {
		t.Errorf("loading a revoked certificate: %v", err)
	}
	fleet.Issue("b", transport.RoleAgent, "a")
	must(0, authority.Revoke([]string{"b"}))
	renewed := fleet.Issue("a", transport.RoleAgent, "a")
	check := func(when string) {
		for _, thief := range stolen {
			_, asCaller := shake(thief.ClientTLS(transport.RoleHost), host.ServerTLS())
			_, asServer := shake(host.ClientTLS(transport.RoleAgent), thief.ServerTLS())
			if !errors.Is(asCaller, pki.ErrRevoked) || !errors.Is(asServer, pki.ErrRevoked) {
				t.Errorf("%s: %v as a caller, and %v as a server", when, asCaller, asServer)
			}
		}
		must(shake(renewed.ClientTLS(transport.RoleHost), host.ServerTLS()))
	}
	check("with the list")

	whole := must(os.ReadFile(list))
	for _, size := range []int{0, len(whole) / 2} {
		must(0, os.WriteFile(list, whole[:size], 0o600))
		check("with the list half copied")
		if _, err := pki.Load(fleet.Dir, "shop", "h"); err == nil || !strings.Contains(err.Error(), "cut short") {
			t.Errorf("starting with a damaged list: %v", err)
		}
	}
}

func TestAListThatItsAuthorityDidNotSignRevokesNothing(t *testing.T) {
	fleet := pkitest.New(t, "shop")
	host, agent := fleet.Issue("h", transport.RoleHost, "a"), fleet.Issue("a", transport.RoleAgent, "a")
	files := pki.Paths(fleet.Dir, "a")
	held := must(tls.LoadX509KeyPair(files.Cert, files.Key))
	forge := func(keyID []byte) {
		issuer := &x509.Certificate{RawSubject: held.Leaf.RawIssuer, SubjectKeyId: keyID, KeyUsage: x509.KeyUsageCRLSign}
		entries := []x509.RevocationListEntry{{SerialNumber: held.Leaf.SerialNumber, RevocationTime: time.Now()}}
		list := &x509.RevocationList{Number: big.NewInt(1), NextUpdate: time.Now().Add(time.Hour), RevokedCertificateEntries: entries}
		der := must(x509.CreateRevocationList(rand.Reader, list, issuer, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
		must(0, os.WriteFile(files.Revoked, pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der}), 0o600))
		if _, err := shake(agent.ClientTLS(transport.RoleHost), host.ServerTLS()); err != nil {
			t.Errorf("a running part obeyed it: %v", err)
		}
	}
	forge(held.Leaf.AuthorityKeyId)
	if _, err := pki.Load(fleet.Dir, "shop", "h"); err == nil || !strings.Contains(err.Error(), "not signed") {
		t.Errorf("starting with a forged list: %v", err)
	}
	if err := must(pki.OpenAuthority(fleet.Dir, "shop")).Revoke([]string{"h"}); err == nil {
		t.Error("the authority signed what a forged list said")
	}
	forge([]byte("an authority that has been replaced"))
	if _, err := pki.Load(fleet.Dir, "shop", "a"); err != nil {
		t.Errorf("starting with a namesake's list: %v", err)
	}
}

func TestNoDamagedBitOfAListLetsARevokedHolderIn(t *testing.T) {
	fleet := pkitest.New(t, "shop")
	fleet.Issue("a", transport.RoleAgent, "a")
	must(0, must(pki.OpenAuthority(fleet.Dir, "shop")).Revoke([]string{"a"}))
	path := pki.Paths(fleet.Dir, "a").Revoked
	list, _ := pem.Decode(must(os.ReadFile(path)))
	for i := range list.Bytes {
		list.Bytes[i] ^= 1
		must(0, os.WriteFile(path, pem.EncodeToMemory(list), 0o600))
		if _, err := pki.Load(fleet.Dir, "shop", "a"); err == nil {
			t.Errorf("it is let in with byte %d damaged", i)
		}
		list.Bytes[i] ^= 1
	}
}

func TestAListFromOpenSSLIsHonouredAndExtended(t *testing.T) {
	fleet := pkitest.New(t, "shop")
	for _, name := range []string{"a", "b"} {
		fleet.Issue(name, transport.RoleAgent, "a")
	}
	const settings = "[ca]\ndefault_ca=own\n[own]\ndatabase=index\ncertificate=ca.crt\nprivate_key=ca.key\ndefault_md=sha256\ndefault_crl_days=1\ncrlnumber=number\n"
	for name, text := range map[string]string{"ca.conf": settings, "index": "", "number": "01\n"} {
		must(0, os.WriteFile(filepath.Join(fleet.Dir, name), []byte(text), 0o600))
	}
	for _, args := range []string{"-revoke a.crt", "-gencrl -out ca.crl"} {
		command := exec.Command("openssl", strings.Fields("ca -config ca.conf "+args)...)
		command.Dir = fleet.Dir
		if output, err := command.CombinedOutput(); err != nil {
			t.Skipf("needs OpenSSL: %v: %s", err, output)
		}
	}
	must(0, must(pki.OpenAuthority(fleet.Dir, "shop")).Revoke([]string{"b"}))
	for _, name := range []string{"a", "b"} {
		if _, err := pki.Load(fleet.Dir, "shop", name); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRevokingAHolderCoversEarlierCertificatesThatNobodyKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := pkitest.New(t, "shop")
		host := fleet.Issue("h", transport.RoleHost, "a")
		fleet.Issue("a", transport.RoleAgent, "a")
		fleet.Issue("b", transport.RoleAgent, "a")
		stolen := steal(t, fleet, "a")
		time.Sleep(time.Second)
		fleet.Issue("a", transport.RoleAgent, "a")
		must(0, os.Remove(filepath.Join(fleet.Dir, "a.old")))
		authority := must(pki.OpenAuthority(fleet.Dir, "shop"))
		must(0, authority.Revoke([]string{"a"}))
		renewed := fleet.Issue("a", transport.RoleAgent, "a")
		time.Sleep(time.Second)
		must(0, authority.Revoke([]string{"b"}))
		if _, err := shake(stolen.ClientTLS(transport.RoleHost), host.ServerTLS()); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("the earlier one: %v", err)
		}
		must(shake(renewed.ClientTLS(transport.RoleHost), host.ServerTLS()))
	})
}

package clientcert

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/clientcert/certtest"
)

func TestOnlyAGoodChainToTheAuthorityPasses(t *testing.T) {
	root := certtest.Root("root")
	middle, fallen := root.Issue("middle", certtest.AsAuthority), root.Issue("fallen", certtest.AsAuthority)
	plain, revoked := root.Issue("app"), root.Issue("app")
	authority, err := Parse(&api.ClientAuthority{Certificates: [][]byte{fallen.Raw, root.Raw}, RevocationLists: [][]byte{root.Revoking(revoked, fallen)}})
	if err != nil {
		t.Fatal(err)
	}
	with := func(change func(*x509.Certificate)) []certtest.Pair {
		return []certtest.Pair{root.Issue("app", change)}
	}
	for i, c := range []struct {
		chain []certtest.Pair
		want  string
	}{
		{[]certtest.Pair{plain}, "<nil>"},
		{[]certtest.Pair{middle.Issue("app"), middle}, "<nil>"},
		{nil, "showed none"},
		{[]certtest.Pair{revoked}, "revoked"},
		{[]certtest.Pair{fallen.Issue("app")}, "revoked"},
		{[]certtest.Pair{plain.Issue("postgres"), plain}, "unknown authority"},
		{[]certtest.Pair{certtest.Root("root").Issue("app")}, "unknown authority"},
		{with(func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Minute) }), "expired"},
		{with(func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} }), "key usage"},
		{with(func(c *x509.Certificate) {
			c.URIs = []*url.URL{{Scheme: "cellmend", Host: "main", Path: "/operator/app"}}
		}), "a fleet's own"},
	} {
		var chain []*x509.Certificate
		for _, pair := range c.chain {
			chain = append(chain, pair.Certificate)
		}
		if err := authority.Verify(chain, time.Now()); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("case %d: got %v, want %s", i, err, c.want)
		}
	}
	if later := time.Now().AddDate(1, 0, 0); authority.Expired(later) == nil || authority.Overdue(later) == nil {
		t.Error("a year on, nothing is to be renewed")
	}
}

func TestAWrongAuthorityIsRefused(t *testing.T) {
	root := certtest.Root("root")
	for want, declared := range map[string]*api.ClientAuthority{
		"not an authority's": {Certificates: [][]byte{root.Issue("app").Raw}},
		"has signed":         {Certificates: [][]byte{root.Raw}, RevocationLists: [][]byte{certtest.Root("root").Revoking()}},
	} {
		if _, err := Parse(declared); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	const list = "-----BEGIN X509 CRL-----\nAAAA\n-----END X509 CRL-----\n"
	for _, text := range []string{"", list + list[:30], strings.ReplaceAll(list, "X509 CRL", "PRIVATE KEY")} {
		if _, err := Blocks(text, "X509 CRL"); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

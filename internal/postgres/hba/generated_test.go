package hba_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"flag"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"cellmend/internal/postgres/hba"
	"cellmend/internal/postgres/server"
)

var generatedFiles = flag.Int("files", 60, "how many generated pg_hba.conf files to compare with the server's verdicts")

// putCertificate gives a server the certificate of the standard library's test servers.
func putCertificate(t *testing.T, home *server.Home) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	must(t, errors.Join(err,
		home.Put("data/server.key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
		home.Put("data/server.crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}))))
}

// generator makes files and clients from so few words that they often meet.
type generator struct {
	*rand.Rand
	names, sources []string
}

func (g generator) pick(words ...string) string { return words[g.IntN(len(words))] }

func (g generator) list(keywords ...string) string {
	var words []string
	for range 1 + g.IntN(3) {
		word := g.pick(g.names...)
		switch choice := g.IntN(40); {
		case choice < 16:
			word = g.pick(keywords...)
		case choice < 22 && !slices.Contains(keywords, "sameuser"):
			word = "+" + word
		case choice < 24:
			word = "@other"
		}
		if strings.ContainsAny(word, ` #,`) || g.IntN(30) == 0 {
			word = `"` + word + `"`
		}
		words = append(words, word)
	}
	return strings.Join(words, g.pick(",", ", "))
}

func (g generator) file() string {
	var text strings.Builder
	for range 1 + g.IntN(6) {
		text.WriteString(strings.Join([]string{
			g.pick("host", "host", "host", "hostssl", "hostnossl", "hostnogssenc"),
			g.list("all", "all", "all", "sameuser", "samerole", "samegroup", "replication"),
			g.list("all"),
			g.pick("all", "all", "samehost", "samenet", "0.0.0.0/0", "127.0.0.1/32", "127.0.0.0/8", "127.9.9.9/9", "127.0.0.3 255.0.0.1", "127.1/32", "10.0.0.0/8",
				"::/0", "::1/128", "::/127", "::2/127", "::1 ffff::ffff", "::ffff:127.0.0.0/104", "::ffff:0:0/96", "::127.0.0.1/128"),
			g.pick("trust", "trust", "reject"),
		}, g.pick(" ", "\t", " \\\n ")) + g.pick("\n", "\r\n", " # caf\xe9 \"all\"\n"))
	}
	return text.String() + g.pick("", "host all,replication all all trust")
}

func TestGeneratedRulesAdmitJustWhomTheServerDoes(t *testing.T) {
	t.Parallel()
	o := startOracle(t)
	// The names are in UTF-8, in Latin-1, of the greatest length, and such as escaping or JSON might spoil.
	g := generator{rand.New(rand.NewPCG(1, 1)), []string{"app", "App", "josé", "jos\xe9", "caf\xe8", `a\b`, "a #b", "\U0010FFE9", strings.Repeat("n", 63)},
		[]string{"127.0.0.1", "127.0.0.2", "127.200.0.5", "::ffff:127.0.0.1"}}
	if listener, err := net.Listen("tcp", "[::1]:0"); err == nil {
		g.sources = append(g.sources, "::1", "::1")
		must(t, listener.Close())
	}
	o.ask("create database raw template template0 encoding 'SQL_ASCII' locale 'C'")
	for i, name := range g.names {
		o.askIn("raw", `create role "`+name+`" login replication`)
		if i%3 > 0 {
			o.askIn("raw", `grant "`+g.names[i-1]+`" to "`+name+`"`)
		}
	}
	o.ask(`alter role "App" superuser`)
	roles := map[string]hba.Roles{}
	for _, name := range append(g.names, "nobody") {
		roles[name] = hba.DecodeRoles(o.ask(hba.RolesQuery(name)))
	}
	var admissions, refusals int
	for range *generatedFiles {
		text, other := g.file(), `"app", `+g.pick("josé", "jos\xe9", "+app")
		// The rules are those that a standby would get.
		sealed, err := hba.Edited(text, o.load(text, other)).Seal("a secret")
		must(t, err)
		shard, err := hba.Unseal(sealed, "a secret")
		if must(t, err); shard.Text != text || hba.NamesFiles(text) != strings.Contains(text, "@") {
			t.Fatalf("%q reaches a standby as %q, and names files: %t", text, shard.Text, hba.NamesFiles(text))
		}
		rules := shard.Sets[0]
		supported := !slices.ContainsFunc(rules, func(r hba.Rule) bool { return r.Unsupported() != "" })
		for range 20 {
			c := hba.Client{IP: netip.MustParseAddr(g.pick(g.sources...)), TLS: g.IntN(4) == 0, Physical: g.IntN(6) == 0,
				User: g.pick(append(g.names, "nobody")...), Database: g.pick(append(g.names, "replication")...)}
			c.MemberOf = roles[c.User].Has
			_, refusal := rules.Permit(c)
			admitted := o.admits(c)
			if refusal == nil && !admitted || refusal != nil && admitted && supported {
				t.Errorf("%q with %q: the server admits %+v: %t; the rules say: %v", text, other, c, admitted, refusal)
			}
			if refusal == nil {
				admissions++
			} else {
				refusals++
			}
		}
	}
	if min(admissions, refusals) < *generatedFiles {
		t.Errorf("%d clients were admitted and %d refused, which tests little", admissions, refusals)
	}
}

package postgres

import (
	"fmt"
	"strings"
	"testing"

	"cellmend/api"
	"cellmend/internal/clientcert/certtest"
	"cellmend/internal/postgres/hba"
)

// The fleet file's check refuses these rules, but they can be written by hand. The server then asks app for no password.
func TestARuleWithCertSparesNoOtherClientItsPassword(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	query(t, a.connect(), "create role app login")
	authority := &api.ClientAuthority{Certificates: [][]byte{certtest.Root("clients").Raw}}
	rules := hba.WithAuthority("hostssl all app 10.0.0.0/8 cert\nhost all all all scram-sha-256\n", authority)
	must(t, a.engine.home.Put(rulesFile, []byte(rules)))
	eventually(t, "the server has loaded the rules", func() bool {
		_, err := a.dial("app", "sslmode=require")
		if err == nil {
			t.Fatal("app got in with neither a certificate nor its password")
		}
		return strings.Contains(fmt.Sprint(err), "do not agree")
	})
}

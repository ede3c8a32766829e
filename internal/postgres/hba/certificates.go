package hba

import (
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/clientcert"
	"cellmend/internal/hbaline"
)

// authorityMark begins the comment in a pg_hba.conf that holds the authority for clients' certificates. As part of the rules it enters the
// log with them, so no standby, and no later primary, admits a certificate that the primary has seen revoked.
const authorityMark = "\n# cellmend client authority 1: "

// WithAuthority adds an authority, which may be nil, to the text of some rules.
func WithAuthority(text string, authority *api.ClientAuthority) string {
	if authority == nil {
		return text
	}
	encoded, _ := authority.MarshalVT() // it has only bytes
	return text + authorityMark + base64.StdEncoding.EncodeToString(encoded) + "\n"
}

// HasAuthority reports whether WithAuthority has added one.
func HasAuthority(text string) bool { return strings.Contains(text, authorityMark) }

// TakeAuthority lets the rules that were parsed from a text ask for certificates, if that has an authority.
func (rules Rules) TakeAuthority(text string) {
	_, rest, _ := strings.Cut(text, authorityMark)
	line, _, _ := strings.Cut(rest, "\n")
	if encoded, err := base64.StdEncoding.DecodeString(line); err == nil && len(encoded) > 0 && len(rules) > 0 {
		rules[0].Authority = encoded
		for i := range rules {
			rules[i].HasAuthority = true
		}
	}
}

// authority is for rules that have one.
func (rules Rules) authority() (*clientcert.Authority, error) {
	var declared api.ClientAuthority
	if err := declared.UnmarshalVT(rules[0].Authority); err != nil {
		return nil, err
	}
	return clientcert.Parse(&declared)
}

// CheckAuthority returns what an operator must renew, if anything.
func (rules Rules) CheckAuthority() error {
	if len(rules) == 0 || !rules[0].HasAuthority {
		return nil
	}
	authority, err := rules.authority()
	if err != nil {
		return err
	}
	return errors.Join(authority.Expired(time.Now()), authority.Overdue(time.Now()))
}

// checkCertificate returns why a chain does not meet the demand of one of the rules.
func (rules Rules) checkCertificate(r Rule, chain []*x509.Certificate, user string) error {
	if !r.line().AsksForCertificate() {
		return nil
	}
	authority, err := rules.authority()
	if err == nil {
		err = authority.Verify(chain, time.Now())
	}
	if anyName := slices.Equal(r.Options, []string{hbaline.VerifyCA}); err != nil || anyName {
		return err
	}
	if name := clientcert.CommonName(chain[0]); name != user {
		return fmt.Errorf("it is that of %.64q", name)
	}
	return nil
}

// Passwordless returns the lines by which a server, to which every client is local, asks no password of those whom a text admits by the
// method cert. Their port has checked their certificates. With no such rule it returns "".
func Passwordless(text string) (local string) {
	if !HasAuthority(text) {
		return ""
	}
	var lines strings.Builder
	for line := range strings.Lines(text) {
		switch rule, err := hbaline.Parse(line, true); {
		case err != nil || !strings.HasPrefix(rule.Type, "host") || rule.Method == "reject":
		case rule.Method == hbaline.Cert:
			fmt.Fprintf(&lines, "local %s %s trust\n", rule.Databases, rule.Users)
			local = lines.String()
		default:
			fmt.Fprintf(&lines, "local %s %s scram-sha-256 # before a rule with cert\n", rule.Databases, rule.Users)
		}
	}
	return local
}

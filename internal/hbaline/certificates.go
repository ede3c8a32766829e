package hbaline

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// The method and the options by which a rule asks for a client's certificate.
const (
	Cert       = "cert"
	VerifyCA   = "clientcert=verify-ca"
	VerifyFull = "clientcert=verify-full"
)

func isClientcert(option string) bool { return option == VerifyCA || option == VerifyFull }

// AsksForCertificate reports whether the line admits only a client that shows one.
func (l Line) AsksForCertificate() bool {
	return l.Method == Cert || slices.ContainsFunc(l.Options, isClientcert)
}

// withoutCertificate returns what is left of a line once its demand for a certificate has been met.
func (l Line) withoutCertificate() Line {
	if l.Method == Cert && !slices.Contains(l.Options, VerifyCA) {
		l.Method = "trust"
	}
	l.Options = slices.DeleteFunc(slices.Clone(l.Options), isClientcert)
	return l
}

// CheckAll refuses a list of lines that the port could not honour. It also returns the index of the wrong one.
func CheckAll(lines []string, hasAuthority bool) (int, error) {
	var rules []Written
	for i, line := range lines {
		rule, err := Parse(line, hasAuthority)
		if err == nil {
			err = rule.checkMethodAfter(rules)
		}
		if err != nil {
			return i, err
		}
		rules = append(rules, rule)
	}
	return 0, nil
}

// checkMethodAfter refuses a rule by which a user could need a password on one connection to a database, and none on another. The server
// decides whether to ask for one, and it sees neither a client's address nor its TLS.
func (w Written) checkMethodAfter(earlier []Written) error {
	for i, first := range earlier {
		differs := first.Method != "reject" && w.Method != "reject" && (first.Method == Cert) != (w.Method == Cert)
		if !differs || !mayMeet(first.Databases, w.Databases) || !mayMeet(first.Users, w.Users) {
			continue
		}
		shadows := func(r Written) bool { return r.hasConnectionsOf(w) && (r.hasNamesOf(first) || r.hasNamesOf(w)) }
		if !slices.ContainsFunc(earlier, shadows) {
			return fmt.Errorf("by this rule and rule %d, a user's address or TLS would decide between cert and a password, which cellmend "+
				"does not support: give the two rules different users, or put `host %s %s all reject` between them", i+1, first.Databases, first.Users)
		}
	}
	return nil
}

// mayMeet reports whether two fields of names may match the same one.
func mayMeet(a, b string) bool {
	wide := func(name string) bool {
		return slices.Contains([]string{"all", "sameuser", "samerole", "samegroup"}, name) || strings.IndexAny(name, "+@") == 0
	}
	for _, x := range namesIn(a) {
		for _, y := range namesIn(b) {
			if physical := x == "replication" || y == "replication"; x == y || !physical && (wide(x) || wide(y)) {
				return true
			}
		}
	}
	return false
}

func (w Written) hasNamesOf(other Written) bool {
	has := func(wide, narrow string) bool {
		return wide == narrow || wide == "all" && !slices.Contains(namesIn(narrow), "replication")
	}
	return has(w.Databases, other.Databases) && has(w.Users, other.Users)
}

func (w Written) hasConnectionsOf(other Written) bool {
	wide, _ := netip.ParsePrefix(w.address) // any other form holds no address, and is compared as text
	narrow, _ := netip.ParsePrefix(other.address)
	holds := w.address == "all" || w.address == other.address || wide.Contains(narrow.Addr()) && wide.Bits() <= narrow.Bits()
	return holds && (w.Type == "host" || w.Type == other.Type)
}

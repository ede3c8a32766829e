// Package hbaline says which lines of a pg_hba.conf a replica's port can honour. The port and the fleet file's check both go by it.
package hbaline

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

var (
	fieldOrComment = regexp.MustCompile(`#.*|(?:"[^"]*"|,\s*|[^\s",#])+`)
	listedName     = regexp.MustCompile(`(?:"[^"]*"|[^\s",])+`)
)

// Line is what of a rule decides that.
type Line struct {
	Type string
	// Names are its databases and users.
	Names []string
	// Host is its address, unless that is a network.
	Host    string
	Method  string
	Options []string
	// HasAuthority says that there is one for clients' certificates.
	HasAuthority bool
}

// Written is a Line, with some of its fields as they were written.
type Written struct {
	Line
	Databases, Users string
	address          string
}

// Unsupported names what in the line can't be honoured, if anything.
func (l Line) Unsupported() string {
	if l.HasAuthority && l.Type == "hostssl" {
		l = l.withoutCertificate()
	}
	switch {
	case !slices.Contains([]string{"reject", "trust", "password", "md5", "scram-sha-256"}, l.Method):
		return "the method " + l.Method
	case len(l.Options) > 0:
		return "the option " + l.Options[0]
	case l.Type == "hostgssenc":
		return "GSS encryption"
	case !slices.Contains([]string{"", "all", "samehost", "samenet"}, l.Host):
		return "a host name as an address"
	case slices.ContainsFunc(l.Names, IsPattern):
		return "a regular expression"
	}
	return ""
}

// IsPattern reports whether a database's or user's name is a regular expression.
func IsPattern(name string) bool { return strings.HasPrefix(name, "/") }

// Parse refuses a line of pg_hba.conf that the port could not honour, with no server to ask. A line
// that passes may still be wrong in ways that only a server finds.
func Parse(line string, hasAuthority bool) (Written, error) {
	// A field runs on through quotes, and past the space after a comma. A # outside quotes begins a comment.
	var fields []string
	for _, field := range fieldOrComment.FindAllString(line, -1) {
		if !strings.HasPrefix(field, "#") {
			fields = append(fields, field)
		}
	}
	const databases, users, address = 1, 2, 3
	method := address + 1
	if len(fields) > address {
		if _, err := netip.ParseAddr(fields[address]); err == nil {
			method++ // a netmask comes first
		}
	}
	if len(fields) <= method {
		return Written{}, errors.New("a rule needs a type, a database, a user, an address and a method")
	}
	l := Line{Type: fields[0], Names: namesIn(fields[databases] + "," + fields[users]), HasAuthority: hasAuthority}
	l.Method, l.Options = strings.Trim(fields[method], `"`), namesIn(strings.Join(fields[method+1:], ","))
	if method == address+1 && !strings.Contains(fields[address], "/") {
		l.Host = fields[address]
	}
	if why := l.Unsupported(); why != "" {
		advice := "give plain names, an IP network, and scram-sha-256, cert or reject, with no option but clientcert"
		if l.AsksForCertificate() && (!hasAuthority || l.Type != "hostssl") {
			why, advice = why+" here", "a certificate needs a hostssl rule, and an authority under client-certificates"
		}
		return Written{}, fmt.Errorf("cellmend does not support %s, so this rule would refuse every client that it might match: %s", why, advice)
	}
	return Written{l, fields[databases], fields[users], strings.Join(fields[address:method], " ")}, nil
}

func namesIn(field string) (list []string) {
	for _, name := range listedName.FindAllString(field, -1) {
		list = append(list, strings.ReplaceAll(name, `"`, ""))
	}
	return list
}

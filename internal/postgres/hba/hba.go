// Package hba applies the rules of a pg_hba.conf to a client that the server
// itself sees as local. The server parses the file; this package only matches.
package hba

import (
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"cellmend/internal/hbaline"
)

var (
	continuation = regexp.MustCompile(`\\\r*\n`)
	inclusion    = regexp.MustCompile(`(?m)^[\s",]*include|^([^#"\n]|"[^"\n]*")*("[^"\n]*)?@`)
)

// Query returns, for Decode, the rules that a TCP client can meet, the lines that
// are wrong, and the rules' files. The view has no file_name before PostgreSQL 16.
const Query = `with r as (
		select v.*, coalesce(to_json(v)->>'file_name', current_setting('hba_file')) as file
		from pg_hba_file_rules v where type is distinct from 'local')
	select ` + inHex + ` from (select json_build_object('rules', (select coalesce(json_agg(r), '[]') from r),
		'files', (select json_object_agg(file, encode(pg_read_binary_file(file), 'base64'))
			from (select distinct file from r where type is not null) f))) answer(raw)`

// NamesFiles reports whether the text of a pg_hba.conf may draw on other files. Quotes hide a # from the
// server, but not the word include, and a backslash at a line's end joins it to the next.
func NamesFiles(text string) bool {
	joined := continuation.ReplaceAllString(text, "")
	return inclusion.MatchString(joined)
}

// Rule is a row of pg_hba_file_rules, with its names escaped.
type Rule struct {
	File      string   `json:"file"`
	Line      int      `json:"line_number"`
	Type      string   `json:"type"`
	Databases []string `json:"database"`
	Users     []string `json:"user_name"`
	Address   string   `json:"address"`
	Netmask   string   `json:"netmask"`
	Method    string   `json:"auth_method"`
	Options   []string `json:"options"`
	Error     string   `json:"error"`
	// Ambiguous means that a word which looks like a keyword may be a plain name.
	Ambiguous bool `json:"ambiguous"`
	// HasAuthority lets it ask for a certificate. Authority is that api.ClientAuthority, encoded. Only the first of the Rules carries it.
	HasAuthority bool   `json:"has_authority,omitempty"`
	Authority    []byte `json:"authority,omitempty"`
}

// Rules are in the file's order.
type Rules []Rule

// Decode reads the answer to Query, and refuses a file that the server would.
// Lines are numbered without the first offset.
func Decode(answer string, offset int) (Rules, error) {
	var view struct {
		Rules Rules             `json:"rules"`
		Files map[string][]byte `json:"files"`
	}
	raw, err := hex.DecodeString(answer)
	if err == nil {
		err = json.Unmarshal([]byte(Escape(string(raw))), &view)
	}
	if err != nil {
		return nil, err
	}
	view.Rules.markAmbiguous(view.Files)
	for i := range view.Rules {
		r := &view.Rules[i]
		if r.Line -= offset; r.Type == "" {
			return nil, fmt.Errorf("pg_hba.conf line %d: %s", r.Line, r.Error)
		}
	}
	return view.Rules, nil
}

// Client is one attempt to connect.
type Client struct {
	IP             netip.Addr
	TLS            bool
	User, Database string
	// Physical is set for a physical replication connection, which has no database.
	Physical bool
	// Certificates are the chain that it has shown, if any.
	Certificates []*x509.Certificate
	// MemberOf reports whether the user is, or belongs to, a role.
	MemberOf func(role string) bool
}

// Permit returns why the client may not log in, or else whether it needs no password. A rule that
// can't be applied refuses every client that it might be meant for.
func (rules Rules) Permit(c Client) (passwordless bool, _ error) {
	who, user := fmt.Sprintf("host %q, user %q, database %q", c.IP, c.User, c.Database), c.User
	c.IP, c.User, c.Database = c.IP.Unmap(), Escape(c.User), Escape(c.Database)
	for _, r := range rules {
		if !r.mayMatch(c) {
			continue
		}
		if why := r.Unsupported(); why != "" {
			return false, fmt.Errorf("pg_hba.conf line %d may apply to %s, but cellmend does not support %s", r.Line, who, why)
		}
		if r.Method == "reject" {
			return false, fmt.Errorf("pg_hba.conf rejects connection for %s", who)
		}
		if err := rules.checkCertificate(r, c.Certificates, user); err != nil {
			return false, fmt.Errorf("pg_hba.conf line %d requires a valid client certificate for %s: %w", r.Line, who, err)
		}
		return r.Method == hbaline.Cert, nil
	}
	return false, fmt.Errorf("no pg_hba.conf entry for %s", who)
}

func (r Rule) line() hbaline.Line {
	line := hbaline.Line{Type: r.Type, Names: slices.Concat(r.Databases, r.Users), Method: r.Method, Options: r.Options}
	if line.HasAuthority = r.HasAuthority; r.Netmask == "" {
		line.Host = r.Address
	}
	return line
}

// Unsupported names what in the rule can't be honoured, if anything.
func (r Rule) Unsupported() string {
	if why := r.line().Unsupported(); why != "" || !r.Ambiguous {
		return why
	}
	return "a keyword or +role in quotes or in an @file"
}

func (r Rule) mayMatch(c Client) bool {
	if r.Type == "hostssl" && !c.TLS || r.Type == "hostnossl" && c.TLS || r.Type == "hostgssenc" {
		return false
	}
	return r.covers(c.IP) &&
		(slices.ContainsFunc(r.Databases, c.wants) || r.Ambiguous && slices.Contains(r.Databases, c.Database)) &&
		(slices.ContainsFunc(r.Users, c.is) || r.Ambiguous && slices.Contains(r.Users, c.User))
}

func (c Client) wants(database string) bool {
	switch {
	case c.Physical || database == "replication":
		return c.Physical && database == "replication"
	case database == "sameuser":
		return c.Database == c.User
	case database == "samerole" || database == "samegroup":
		return c.MemberOf(Unescape(c.Database))
	}
	return database == "all" || database == c.Database || hbaline.IsPattern(database)
}

func (c Client) is(user string) bool {
	if role, ok := strings.CutPrefix(user, "+"); ok {
		return c.MemberOf(Unescape(role))
	}
	return user == "all" || user == c.User || hbaline.IsPattern(user)
}

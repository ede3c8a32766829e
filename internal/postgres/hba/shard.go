package hba

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cellmend/internal/postgres/envelope"
)

// Default is a new cluster's pg_hba.conf.
const Default = `# Edit this on the primary. Clients on other machines must use TLS.
hostssl all         all all         scram-sha-256
hostssl replication all all         scram-sha-256
host    all         all 127.0.0.0/8 scram-sha-256
host    replication all 127.0.0.0/8 scram-sha-256
host    all         all ::1/128     scram-sha-256
host    replication all ::1/128     scram-sha-256
`

// The files that a replica keeps beside its pg_hba.conf.
const (
	// TakenFile holds the primary's pg_hba.conf as this replica last had it, which tells a stale file from an edited one.
	TakenFile = "cellmend_hba.primary"
	// OwnerFile names the replica that last tended these files, which tells its own data from a copy.
	OwnerFile = "cellmend_hba.owner"
	// InheritedFile shows an operator the rules of earlier primaries that are still in force.
	InheritedFile = "cellmend_hba.inherited"
)

// firstDefault is that of a cluster made by version 0.1.
const firstDefault = "host all all all scram-sha-256\nhost replication all all scram-sha-256\n"

// IsDefault reports whether a pg_hba.conf is as some version made it.
func IsDefault(text string) bool { return text == Default || text == firstDefault }

// IsFirstDefault reports whether a pg_hba.conf is as version 0.1 made it, which asks no client for TLS.
func IsFirstDefault(text string) bool { return text == firstDefault }

// ShardRules are the rules of a shard's primary, which travel with its log. They are never modified.
type ShardRules struct {
	// Text is the primary's pg_hba.conf.
	Text string `json:"text"`
	// Sets must each admit a client. The last is the primary's own, and any others are earlier primaries'.
	Sets []Rules `json:"sets"`
	// Spared says that their writer also kept a spare copy, as version 0.2 does not. Seal sets it.
	Spared bool `json:"spared,omitempty"`
}

// Edited returns the rules of a primary whose files have been edited, which replace all others.
func Edited(text string, own Rules) *ShardRules { return &ShardRules{Text: text, Sets: []Rules{own}} }

// Inherit returns the rules of a new primary, which admit nobody whom s or its own refuse. s may be nil.
func (s *ShardRules) Inherit(text string, own Rules) *ShardRules {
	earlier := slices.DeleteFunc(slices.Clone(s.All()), func(r Rules) bool { return r.String() == own.String() })
	return &ShardRules{Text: text, Sets: append(earlier, own)}
}

// Same reports whether two have one text and admit the same clients. Either may be nil.
func (s *ShardRules) Same(other *ShardRules) bool {
	return s != nil && other != nil && s.Text == other.Text &&
		slices.EqualFunc(s.Sets, other.Sets, func(a, b Rules) bool { return a.String() == b.String() })
}

// All returns the sets, and none if s is nil.
func (s *ShardRules) All() []Rules {
	if s == nil {
		return nil
	}
	return s.Sets
}

// String gives the rules one to a line, with included files spelt out. Rules that read the same act the same.
func (rules Rules) String() string {
	var text strings.Builder
	for _, r := range rules {
		fmt.Fprintf(&text, "%s %q %q %s %s", r.Type, r.Databases, r.Users, strings.TrimSpace(r.Address+" "+r.Netmask), r.Method)
		if why := r.Unsupported(); why != "" {
			text.WriteString(" # refuses, for " + why)
		} else if len(r.Options) > 0 {
			text.WriteString(" " + strings.Join(r.Options, " "))
		}
		if r.Authority != nil {
			fmt.Fprintf(&text, " # under the authority %x", sha256.Sum256(r.Authority))
		}
		text.WriteString("\n")
	}
	return text.String()
}

// Seal encrypts the rules, since they are kept where every role can read them.
func (s *ShardRules) Seal(secret string) (string, error) {
	plain, err := json.Marshal(ShardRules{Escape(s.Text), s.Sets, true})
	if err != nil {
		return "", err
	}
	return envelope.Rules.Seal(plain, secret)
}

// ErrForeign means that a text was not sealed with this secret.
var ErrForeign = envelope.ErrForeign

// Unseal undoes Seal.
func Unseal(text, secret string) (*ShardRules, error) {
	plain, err := envelope.Rules.Open(text, secret)
	if err != nil {
		return nil, err
	}
	s := new(ShardRules)
	err = json.Unmarshal(plain, s)
	s.Text = Unescape(s.Text)
	return s, err
}

// UnsealNewest reads the rules from a sealed text that a restore of roles may have replaced, even with
// an older one, or else from its spare copy. The spare is the newer unless the text's writer kept none.
func UnsealNewest(text, spare, secret string) (*ShardRules, error) {
	rules, err := Unseal(text, secret)
	if errors.Is(err, ErrForeign) || err == nil && rules.Spared {
		if spared, unread := Unseal(spare, secret); !errors.Is(unread, ErrForeign) {
			return spared, unread
		}
	}
	return rules, err
}

package transport

import (
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
)

// Notary signs messages in its holder's name, and checks others' signatures. So a message
// can pass through a host, or rest on its disk, and still be believed. No method yields.
type Notary interface {
	Sign(m Message) (*api.Signed, error)
	// Open decodes a signed message of m's type, if its signer is of this fleet and has one of the roles.
	Open(signed *api.Signed, m Message, roles ...Role) error
	// SameAuthority reports whether a signer's certificate and the holder's own come from one authority. If not, the
	// fleet may be replacing the signer's, after which the message can no longer be opened.
	SameAuthority(signed *api.Signed) bool
}

// PlainNotary is the Notary of a simulated peer. Its signature is only a claim, in plain text.
type PlainNotary Peer

// Sign implements Notary.
func (n PlainNotary) Sign(m Message) (*api.Signed, error) {
	body, err := m.MarshalVT()
	return &api.Signed{Body: body, Signature: []byte(Method(m) + " by " + string(n.Role))}, err
}

// SameAuthority implements Notary.
func (PlainNotary) SameAuthority(*api.Signed) bool { return true }

// Open implements Notary.
func (PlainNotary) Open(signed *api.Signed, m Message, roles ...Role) error {
	role, ofType := strings.CutPrefix(string(signed.GetSignature()), Method(m)+" by ")
	if !ofType || !slices.Contains(roles, Role(role)) {
		return fmt.Errorf("the %s is not signed by one of %q", Method(m), roles)
	}
	return m.UnmarshalVT(signed.GetBody())
}

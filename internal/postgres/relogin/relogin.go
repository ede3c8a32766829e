// Package relogin lets a session that has shown its password to one of a shard's servers go on at another.
//
// A port keeps the [Proof] of a SCRAM login, which holds neither the password nor a key. With the role's verifier, which only
// the shard's servers have, the proof gives the client's key, and with that a port answers a new server's challenge.
// So the new server judges the login as any other, and a password that has since been changed lets nobody in.
package relogin

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/password"
)

const (
	mechanism = "SCRAM-SHA-256"
	// invalidAuthorization is a class of SQLSTATEs.
	invalidAuthorization = "28"
	// maxLogin is far above what either side of a login sends.
	maxLogin = 16 << 10
)

// ErrChanged means that a proof is not of the role's present password.
var ErrChanged = errors.New("the role's password has changed since the session logged in")

// ErrRefused means that the server will not take the role's password, as when that has expired.
var ErrRefused = errors.New("the role can no longer log in")

// Proof is what a client signed in one login, and its signature. RFC 5802 calls them AuthMessage and ClientProof.
type Proof struct{ Signed, Signature []byte }

// Recorder keeps both sides of a login.
type Recorder struct{ client, server []byte }

// FromClient takes the client's next bytes after its startup packet.
func (r *Recorder) FromClient(p []byte) {
	r.client = append(r.client, p[:min(len(p), maxLogin-len(r.client))]...)
}

// FromServer takes the server's next bytes.
func (r *Recorder) FromServer(p []byte) {
	r.server = append(r.server, p[:min(len(p), maxLogin-len(r.server))]...)
}

// Proof returns that of a login which has succeeded.
func (r *Recorder) Proof() (Proof, error) {
	client, server := bytes.NewReader(r.client), bytes.NewReader(r.server)
	var first pgproto3.SASLInitialResponse
	_, opening, _ := readMessage(client) // what is missing does not decode
	_, final, _ := readMessage(client)
	challenge, err := await(server, pgproto3.AuthTypeSASLContinue)
	if err := errors.Join(err, first.Decode(opening)); err != nil {
		return Proof{}, err
	}
	// Two fields about channel binding come before the part that is signed.
	fields := bytes.SplitN(first.Data, []byte(","), 3)
	final, encoded, _ := bytes.Cut(final, []byte(",p="))
	signature, err := base64.StdEncoding.AppendDecode(nil, encoded)
	return Proof{bytes.Join([][]byte{fields[len(fields)-1], challenge, final}, []byte(",")), signature}, err
}

// Key is what a client derives from its password.
type Key password.Key

// Key returns the client's, given the role's verifier as pg_authid has it now.
func (p Proof) Key(verifier string) (Key, error) {
	key, right := password.Verifier(verifier).KeyOf(p.Signature, p.Signed)
	if !right {
		return Key{}, ErrChanged
	}
	return Key(key), nil
}

// LogIn answers the challenge of a server that has just been sent a startup packet. It leaves the server's AuthenticationOk unread.
// The server is the port's own, on a private socket, so it need not prove itself.
func (k Key) LogIn(server io.ReadWriter) error {
	opening := "n=,r=" + rand.Text()
	if _, err := await(server, pgproto3.AuthTypeSASL); err != nil {
		return err
	}
	first := &pgproto3.SASLInitialResponse{AuthMechanism: mechanism, Data: []byte("n,," + opening)}
	challenge, err := exchange(server, first, pgproto3.AuthTypeSASLContinue)
	if err != nil {
		return err
	}
	nonce, _, _ := strings.Cut(string(challenge), ",")
	final := "c=biws," + nonce
	signature := password.Key(k).Prove([]byte(opening + "," + string(challenge) + "," + final))
	answer := &pgproto3.SASLResponse{Data: base64.StdEncoding.AppendEncode([]byte(final+",p="), signature)}
	_, err = exchange(server, answer, pgproto3.AuthTypeSASLFinal)
	return err
}

func exchange(server io.ReadWriter, message pgproto3.FrontendMessage, step uint32) ([]byte, error) {
	encoded, _ := message.Encode(nil) // it is short
	if _, err := server.Write(encoded); err != nil {
		return nil, err
	}
	return await(server, step)
}

// Declined is a server's refusal of a login, for a reason other than its credentials.
type Declined struct{ Said pgproto3.ErrorResponse }

func (d *Declined) Error() string { return d.Said.Message }

// await reads a server's messages up to one step of the authentication, and returns its data.
func await(server io.Reader, step uint32) ([]byte, error) {
	for {
		var refusal pgproto3.ErrorResponse
		switch kind, body, err := readMessage(server); {
		case err != nil:
			return nil, err
		case kind == 'E' && refusal.Decode(body) == nil:
			if strings.HasPrefix(refusal.Code, invalidAuthorization) {
				return nil, fmt.Errorf("%w (%s)", ErrRefused, refusal.Message)
			}
			return nil, &Declined{refusal}
		case kind == 'R' && len(body) >= 4 && binary.BigEndian.Uint32(body) == step:
			return body[4:], nil
		case admits(kind, body):
			return nil, errors.New("the server asked for no password")
		}
	}
}

func admits(kind byte, body []byte) bool {
	return kind == 'R' && len(body) >= 4 && binary.BigEndian.Uint32(body) == pgproto3.AuthTypeOk
}

// ReadDemand reads a server's messages until it has asked for a password, admitted the client without one, or refused it.
func ReadDemand(server io.Reader) (asked, admitted bool, _ error) {
	for {
		if kind, body, err := readMessage(server); err != nil || kind == 'E' {
			return false, false, err
		} else if kind == 'R' {
			return !admits(kind, body), admits(kind, body), nil
		}
	}
}

// readMessage reads no further than the message's end, since what follows is the client's.
func readMessage(from io.Reader) (kind byte, body []byte, err error) {
	var head [5]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return 0, nil, err
	}
	size := binary.BigEndian.Uint32(head[1:]) - 4
	if size > maxLogin {
		return 0, nil, fmt.Errorf("a message of %d bytes is too long for a login", size)
	}
	body = make([]byte, size)
	_, err = io.ReadFull(from, body)
	return head[0], body, err
}

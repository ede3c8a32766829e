package relogin

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/password"
)

// ErrWrongPassword means that a client has not proved the password.
var ErrWrongPassword = errors.New("password authentication failed")

// IsVerifier reports whether a role's stored password is one that Challenge can check.
func IsVerifier(stored string) bool { return len(verifierParts(stored)) == 5 }

// verifierParts returns the mechanism, the count of iterations, the salt, the stored key and the server's key.
func verifierParts(verifier string) []string {
	if !strings.HasPrefix(verifier, mechanism+"$") {
		return nil
	}
	return strings.FieldsFunc(verifier, func(r rune) bool { return r == '$' || r == ':' })
}

// Challenge takes the server's part in a login, up to its AuthenticationOk. The verifier must pass IsVerifier.
// As the server does on its private socket, it offers no channel binding.
func Challenge(client io.ReadWriter, verifier string) (Proof, Key, error) {
	parts := verifierParts(verifier)
	var first pgproto3.SASLInitialResponse
	opening, err := demand(client, pgproto3.AuthTypeSASL, mechanism+"\x00\x00")
	if err != nil {
		return Proof{}, Key{}, err
	}
	if first.Decode(opening) != nil || first.AuthMechanism != mechanism {
		return Proof{}, Key{}, ErrWrongPassword
	}
	// The fields are the flag for channel binding, an identity to act as, the user, and the client's nonce.
	fields := strings.Split(string(first.Data), ",")
	if len(fields) < 4 || fields[0] != "n" && fields[0] != "y" || fields[1] != "" || !strings.HasPrefix(fields[3], "r=") {
		return Proof{}, Key{}, ErrWrongPassword
	}
	header, nonce := fields[0]+",,", fields[3]+rand.Text()
	challenge := nonce + ",s=" + parts[2] + ",i=" + parts[1]
	answer, err := demand(client, pgproto3.AuthTypeSASLContinue, challenge)
	if err != nil {
		return Proof{}, Key{}, err
	}
	final, encoded, _ := strings.Cut(string(answer), ",p=")
	proof := Proof{Signed: []byte(string(first.Data[len(header):]) + "," + challenge + "," + final)}
	proof.Signature, _ = base64.StdEncoding.DecodeString(encoded) // anything else gives the wrong key
	if len(proof.Signature) != len(Key{}) || !strings.HasPrefix(final+",", "c="+base64.StdEncoding.EncodeToString([]byte(header))+","+nonce+",") {
		return Proof{}, Key{}, ErrWrongPassword
	}
	key, err := proof.Key(verifier)
	if err != nil {
		return Proof{}, Key{}, ErrWrongPassword
	}
	return proof, key, say(client, pgproto3.AuthTypeSASLFinal, "v="+base64.StdEncoding.EncodeToString(password.Verifier(verifier).Countersign(proof.Signed)))
}

func say(client io.Writer, step uint32, data string) error {
	message := binary.BigEndian.AppendUint32([]byte{'R'}, uint32(4+4+len(data)))
	_, err := client.Write(append(binary.BigEndian.AppendUint32(message, step), data...))
	return err
}

func demand(client io.ReadWriter, step uint32, data string) ([]byte, error) {
	if err := say(client, step, data); err != nil {
		return nil, err
	}
	kind, body, err := readMessage(client)
	if err == nil && kind != 'p' {
		err = ErrWrongPassword
	}
	return body, err
}

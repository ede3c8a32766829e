package command

import (
	"crypto/tls"
	"errors"
	"io"

	"cellmend/internal/password"
)

// These commands log a client in without its sending the password.
const (
	// AuthChallenge is answered with a password.Checker's challenge.
	AuthChallenge = "AUTHCHALLENGE"
	// AuthProof has the answer to that as its argument.
	AuthProof = "AUTHPROOF"
)

// ErrWantsPassword is the refusal to send the password itself to a replica.
var ErrWantsPassword = errors.New("it asks for the password itself, which would open every shard: its host runs an older release, or has been broken into")

// Binding returns what both ends of a connection know, and no other connection has. Plain text, which is only for loopback, has none.
func Binding(conn io.Writer) ([]byte, error) {
	secured, isTLS := conn.(interface{ ConnectionState() tls.ConnectionState })
	if !isTLS {
		return nil, nil
	}
	state := secured.ConnectionState()
	return state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32) // as in RFC 9266
}

// Login asks a replica for its challenge, and returns the command that logs in on that connection. A replica of
// an older release has none, and gets the password itself unless proofOnly is set.
func Login(conn io.Writer, in *Reader, prover *password.Prover, proofOnly bool) ([]string, error) {
	if _, err := conn.Write(AppendWords(nil, AuthChallenge)); err != nil {
		return nil, err
	}
	reply, err := in.AwaitReply()
	switch {
	case err != nil:
		return nil, err
	case reply.Outcome != Done && reply.Outcome != Unknown: // it is full, say
		return nil, errors.New(reply.Reason)
	case !reply.Found && proofOnly:
		return nil, ErrWantsPassword
	case !reply.Found:
		return []string{"AUTH", prover.Password}, nil
	}
	binding, err := Binding(conn)
	if err != nil {
		return nil, err
	}
	proof, err := prover.Prove(reply.Value, binding)
	return []string{AuthProof, proof}, err
}

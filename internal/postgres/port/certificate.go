package port

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net"

	"cellmend/internal/postgres/relogin"
)

// Shown is the certificate with which a client has come, if any. Nothing has checked who issued it.
type Shown struct {
	Chain []*x509.Certificate
	// Handshake is what a gateway has given to prove that the client has the key.
	Handshake []byte
	// Unproven is why only a gateway's word shows that. It is nil for a client of the port itself.
	Unproven error
	// Suffices is set by the Replica's Admit, if the client needs no password.
	Suffices bool
}

var errOtherMethod = errors.New("the server and the access rules do not agree whether this user needs a password: they may have just changed")

// checkMethod reads the server's first answer, and returns that for the client. The server can't tell who has shown a certificate, so it
// must get nothing more from a client that should be asked for a password and is not.
func checkMethod(ctx context.Context, server net.Conn, shown *Shown) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	var answer bytes.Buffer
	asked, admitted, err := relogin.ReadDemand(io.TeeReader(server, &answer))
	if asked && shown.Suffices || admitted && !shown.Suffices {
		return nil, errOtherMethod
	}
	return answer.Bytes(), err
}

package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestNoDemandForThePasswordItselfReachesAClient(t *testing.T) {
	scram := encode(&pgproto3.AuthenticationSASLContinue{Data: []byte("r=nonce")})
	for _, demand := range [][]byte{
		encode(new(pgproto3.AuthenticationCleartextPassword)), encode(new(pgproto3.AuthenticationMD5Password)), message('R', nil),
	} {
		client, socket := connected(t, false)
		s := &session{gateway: new(gateway), socket: socket, greeting: greeting{Conn: socket}, log: slog.New(slog.DiscardHandler)}
		s.meters = s.newMeters()
		s.link = &link{in: bufio.NewReader(bytes.NewReader(slices.Concat(scram, demand, []byte(readyIdle))))}
		_, _, err := s.carryLogin()
		must(t, socket.Close())
		if got, _ := io.ReadAll(client); !errors.Is(err, errWantsPassword) || !bytes.Equal(got, slices.Concat(scram, errWantsPassword.encode())) {
			t.Errorf("for %q the client got %q, and the login gave %v", demand, got, err)
		}
	}
}

func TestNoDemandForThePasswordReachesAClientAfterItsLogin(t *testing.T) {
	s := &carriedSession{}
	s.requests.Take(encode(&pgproto3.Query{String: "select"}))
	if err := s.Answer(encode(new(pgproto3.AuthenticationCleartextPassword))); !errors.Is(err, errWantsPassword) {
		t.Errorf("the demand gives %v", err)
	}
}

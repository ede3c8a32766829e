package postgres

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/pki"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/postgres/pgwire"
	"cellmend/internal/postgres/rebuild"
	"cellmend/internal/postgres/server"
	"cellmend/internal/transport"
)

func TestRevokingAHostEndsItsSessionsAtBothEnds(t *testing.T) {
	t.Parallel()
	fleet := pkitest.New(t, "fleet")
	own, other := fleet.Issue("own", transport.RoleHost, "a"), fleet.Issue("other", transport.RoleHost, "b")
	a := startNode(t, t.TempDir(), own)
	must(t, a.do(func() error { return a.engine.Seed(1) }))
	a.lead(1)
	eventually(t, "it takes rebuilders", func() bool {
		_, err := portReplica{e: a.engine}.admitRebuilder(t.Context(), rebuild.Application(1), false)
		return err == nil
	})

	// begin returns once the server has asked for a password, after which it waits for a minute.
	begin := func(conn net.Conn) {
		t.Cleanup(func() { conn.Close() })
		parameters := map[string]string{"user": server.GuardRole, "database": "postgres", "application_name": rebuild.Application(1)}
		packet, err := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersionNumber, Parameters: parameters}).Encode(nil)
		must(t, err)
		_, err = conn.Write(packet)
		must(t, err)
		answer, err := pgproto3.NewFrontend(conn, conn).Receive()
		if _, asks := answer.(pgproto3.AuthenticationResponseMessage); !asks {
			t.Fatalf("the port said %+v, %v", answer, err)
		}
	}
	// Asking for the count makes the reader look at the list at once.
	revoke := func(name string, reader *pki.Credentials, conn net.Conn) {
		authority, err := pki.OpenAuthority(fleet.Dir, "fleet")
		must(t, err)
		must(t, authority.Revoke([]string{name}))
		reader.Revoked()
		must(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the session outlived the revocation of %s", name)
		}
	}

	incoming, err := pgwire.DialPeer(t.Context(), new(net.Dialer), other, a.addr)
	must(t, err)
	begin(incoming)
	revoke("other", own, incoming)

	third := rebuild.Tunnel{Creds: fleet.Issue("third", transport.RoleHost, "c"), Admit: func(tls.ConnectionState) error { return nil }, Pace: func(int) {}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go third.Serve(t.Context(), listener, a.addr)
	outgoing, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	begin(outgoing)
	revoke("own", third.Creds, outgoing)
}

func TestAHostThatTheShardIsNotPlacedOnGetsNoRebuildSession(t *testing.T) {
	t.Parallel()
	fleet := pkitest.New(t, "fleet")
	stranger := fleet.Issue(strangerHost, transport.RoleHost, "b")
	a := startNode(t, t.TempDir(), fleet.Issue("own", transport.RoleHost, "a"))
	must(t, a.do(func() error { return a.engine.Seed(1) }))
	a.lead(1)

	conn, err := pgwire.DialPeer(t.Context(), new(net.Dialer), stranger, a.addr)
	must(t, err)
	defer conn.Close()
	session := pgproto3.NewFrontend(conn, conn)
	parameters := map[string]string{"user": server.GuardRole, "database": "postgres", "application_name": rebuild.Application(1)}
	session.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersionNumber, Parameters: parameters})
	must(t, session.Flush())
	answer, err := session.Receive()
	if refusal, refused := answer.(*pgproto3.ErrorResponse); !refused || !strings.Contains(refusal.Message, "no replica on "+strangerHost) {
		t.Errorf("the port said %+v, %v", answer, err)
	}
}

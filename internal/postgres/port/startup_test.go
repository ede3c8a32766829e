package port

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"cellmend/internal/postgres/pgwire"
)

func startup(version uint32, body string) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(pgwire.PacketHeadBytes+len(body))), version), body...)
}

// abrupt tells the end of a connection from the end of its TLS.
type abrupt struct{ net.Conn }

func (a abrupt) Read(p []byte) (int, error) {
	n, err := a.Conn.Read(p)
	if err != nil {
		err = io.ErrClosedPipe
	}
	return n, err
}

func TestTLSMayBeginUnaskedAndEndsInGoodOrder(t *testing.T) {
	_, addr := serveWith(t, nil, func(conn net.Conn) { _, _ = conn.Read(make([]byte, pgwire.MaxStartup)) })
	exchange := func(protocols []string, packet []byte) error {
		conn, err := net.Dial("tcp", addr)
		must(t, err)
		defer conn.Close()
		must(t, conn.SetDeadline(time.Now().Add(time.Minute))) // only ends a test that has hung
		client := tls.Client(abrupt{conn}, &tls.Config{InsecureSkipVerify: true, NextProtos: protocols})
		if _, err = client.Write(packet); err == nil {
			_, err = io.Copy(io.Discard, client)
		}
		return err
	}
	session := startup(3<<16, "user\x00a\x00\x00")
	for name, packet := range map[string][]byte{"a session": session, "a cancel": startup(pgwire.CancelCode, "12345678"), "a refusal": startup(2<<16, "")} {
		if err := exchange([]string{pgwire.ProtocolName}, packet); err != nil {
			t.Errorf("%s ended with %v", name, err)
		}
	}
	if exchange(nil, session) == nil {
		t.Error("a client that named no protocol was served")
	}
}

func TestIdleConnectionsGiveWayToOthersAndNeverToASession(t *testing.T) {
	_, addr := serve(t, nil)
	session, sent := open(t, addr, "a", false)
	must(t, expect(session, sent))
	var oldest net.Conn
	for i := range maxGreeting + 1 {
		conn, err := net.Dial("tcp", addr)
		must(t, err)
		defer conn.Close()
		if i == 0 {
			oldest = conn
			must(t, conn.SetDeadline(time.Now().Add(pgwire.GreetTimeout/2)))
		}
	}
	if _, err := io.Copy(io.Discard, oldest); err != nil {
		t.Errorf("the oldest idle connection was kept: %v", err)
	}
	newcomer, sent := open(t, addr, "b", true)
	must(t, expect(newcomer, sent))
	must(t, roundTrip(session, []byte("Z\x00\x00\x00\x05I")))
}

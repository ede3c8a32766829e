package front

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"testing"
	"time"
)

func startup(version uint32, body string) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(headBytes+len(body))), version), body...)
}

func TestStartupKeepsItsOrderAndVersionAndTheLastOfEachValue(t *testing.T) {
	const future = 3<<16 | 9999
	parameters, judged, err := readStartup(startup(future, "user\x00a\x00TimeZone\x00UTC\x00options\x00\x00user\x00b\x00timezone\x00Japan\x00\x00"), durably)
	must(t, err)
	if want := startup(future, "TimeZone\x00UTC\x00options\x00-c synchronous_commit=on \x00user\x00b\x00timezone\x00Japan\x00\x00"); !bytes.Equal(judged, want) {
		t.Errorf("the server would get %q", judged)
	}
	if !maps.Equal(parameters, map[string]string{"user": "b", "TimeZone": "UTC", "timezone": "Japan", "options": ""}) {
		t.Errorf("the parameters are %q", parameters)
	}
	for _, body := range []string{"", "user", "user\x00a\x00", "user\x00\x00", "user\x00a\x00\x00more", "\x00a\x00user\x00b\x00\x00"} {
		if _, _, err := readStartup(startup(3<<16, body), durably); err == nil {
			t.Errorf("%q was accepted", body)
		}
	}
	if _, _, err := readStartup(startup(2<<16, "\x00"), durably); err == nil {
		t.Error("version 2 was accepted")
	}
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
	_, addr := serveWith(t, nil, func(conn net.Conn) { _, _ = conn.Read(make([]byte, maxStartup)) })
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
	for name, packet := range map[string][]byte{"a session": session, "a cancel": startup(cancelCode, "12345678"), "a refusal": startup(2<<16, "")} {
		if err := exchange([]string{protocolName}, packet); err != nil {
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
			must(t, conn.SetDeadline(time.Now().Add(greetTimeout/2)))
		}
	}
	if _, err := io.Copy(io.Discard, oldest); err != nil {
		t.Errorf("the oldest idle connection was kept: %v", err)
	}
	newcomer, sent := open(t, addr, "b", true)
	must(t, expect(newcomer, sent))
	must(t, roundTrip(session, []byte("Z\x00\x00\x00\x05I")))
}

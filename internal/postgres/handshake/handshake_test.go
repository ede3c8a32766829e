package handshake

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"testing"

	"cellmend/internal/clientcert/certtest"
)

// record runs a handshake over loopback, since both ends may write at once.
func record(t *testing.T, server, client *tls.Config) []byte {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	near, undialled := net.Dial("tcp", listener.Addr().String())
	far, err := listener.Accept()
	if err := errors.Join(undialled, err); err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	defer far.Close()
	server.ClientAuth, server.SessionTicketsDisabled, client.InsecureSkipVerify = tls.RequestClientCert, true, true
	go func() { _, _ = tls.Client(near, client).Write([]byte("a request")) }()
	var recorder Recorder
	conn := recorder.Server(far, server)
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	return recorder.Finish(conn.ConnectionState())
}

func TestAHandshakeProvesItsClientAndNamesItsServer(t *testing.T) {
	root := certtest.Root("root")
	gateway := root.Issue("gateway")
	rsaKey, _ := rsa.GenerateKey(rand.Reader, 2048)
	p384, _ := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	_, edwards, _ := ed25519.GenerateKey(nil)
	for _, key := range []crypto.Signer{rsaKey, p384, edwards, root.Key} {
		// No client's first hello has a key for P-521.
		for _, curves := range [][]tls.CurveID{nil, {tls.CurveP521}} {
			client := root.IssueTo(key, "app")
			recorded := record(t, &tls.Config{Certificates: gateway.TLS(), CurvePreferences: curves}, &tls.Config{Certificates: client.TLS()})
			if chain, err := Verify(recorded, client.Certificate); err != nil || !chain[0].Equal(gateway.Certificate) {
				t.Fatalf("with a %T and the curves %v: %v", key, curves, err)
			}
			if retried := recorded[0] == messageHash; retried != (curves != nil) {
				t.Errorf("with the curves %v, retried is %v", curves, retried)
			}
		}
	}
}

func TestNoOtherHandshakeProvesAnything(t *testing.T) {
	root := certtest.Root("root")
	gateway, client := root.Issue("gateway"), root.Issue("app")
	server := &tls.Config{Certificates: gateway.TLS(), CurvePreferences: []tls.CurveID{tls.X25519}}
	recorded := record(t, server, &tls.Config{Certificates: client.TLS(), CurvePreferences: server.CurvePreferences})
	for _, other := range []certtest.Pair{gateway, root.Issue("app")} {
		if _, err := Verify(recorded, other.Certificate); err == nil {
			t.Errorf("it proved the key of %s", other.Subject)
		}
	}
	for i := range recorded {
		changed := slices.Clone(recorded)
		changed[i] ^= 1
		for _, wrong := range [][]byte{changed, recorded[:i]} {
			if _, err := Verify(wrong, client.Certificate); err == nil {
				t.Fatalf("it passed, though changed or cut at byte %d", i)
			}
		}
	}
	if old := record(t, server.Clone(), &tls.Config{Certificates: client.TLS(), MaxVersion: tls.VersionTLS12}); old != nil {
		t.Errorf("TLS 1.2 gave %d bytes", len(old))
	}
}

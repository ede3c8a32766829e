package web_test

import (
	"errors"
	"net"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"cellmend/internal/console/web"
	"cellmend/internal/pki/pkitest"
	"cellmend/internal/transport"
)

// seenAs makes each connection seem to have come to another address.
type seenAs struct {
	net.Listener
	ip string
}

type seenConn struct {
	net.Conn
	local net.Addr
}

func (l seenAs) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return seenConn{conn, &net.TCPAddr{IP: net.ParseIP(l.ip)}}, err
}

func (c seenConn) LocalAddr() net.Addr { return c.local }

func TestTheTokenIsTakenInClearOnlyOnLoopback(t *testing.T) {
	creds := pkitest.New(t, "shop").Issue("a", transport.RoleAgent, "a")
	client := &http.Transport{TLSClientConfig: creds.ClientTLS(transport.RoleAgent), DisableKeepAlives: true}
	for _, c := range []struct {
		ip, scheme, path string
		want             int
	}{
		{"192.0.2.1", "http", "/metrics?token=secret", http.StatusForbidden},
		{"192.0.2.1", "http", "/healthz", http.StatusOK},
		{"192.0.2.1", "https", "/healthz", http.StatusOK},
		{"192.0.2.1", "https", "/metrics?token=secret", http.StatusOK},
		{"192.0.2.1", "https", "/metrics", http.StatusUnauthorized},
		{"127.0.1.1", "http", "/metrics?token=secret", http.StatusOK},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := web.NewServer(web.Options{Enter: func(run func()) error { run(); return nil }, Metrics: prometheus.NewRegistry(), Token: "secret"})
		ended := make(chan error, 1)
		go func() { ended <- web.Serve(server, seenAs{listener, c.ip}, creds.PublicTLS()) }()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.scheme+"://"+listener.Addr().String()+c.path, nil)
		response, err := client.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != c.want {
			t.Errorf("%v: got %s", c, response.Status)
		}
		_ = server.Close() // the port is closed once for each protocol
		if err := <-ended; !errors.Is(err, http.ErrServerClosed) {
			t.Errorf("%v: it ended with %v", c, err)
		}
	}
}

package web

import (
	"crypto/tls"
	"net"
	"net/http"

	"github.com/soheilhy/cmux"

	"cellmend/internal/transport/lobby"
)

// maxConnections bounds those that are kept open. The oldest from the busiest source gives way to a new one.
const maxConnections = 1024

// Serve answers HTTPS and plain HTTP on one port, until the server is closed.
func Serve(server *http.Server, listener net.Listener, config *tls.Config) error {
	port := cmux.New(lobby.Listener(listener, maxConnections))
	port.SetReadTimeout(server.ReadHeaderTimeout)
	secured, plain := tls.NewListener(port.Match(cmux.TLS()), config), port.Match(cmux.Any())
	// Closing the server closes the listener, which ends all three.
	go func() { _ = port.Serve() }()
	go func() { _ = server.Serve(secured) }()
	return server.Serve(plain)
}

// confidential reports whether a request came over TLS, or never left its machine.
func confidential(r *http.Request) bool {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return r.TLS != nil || local != nil && local.IP.IsLoopback()
}

// URL is where a viewer's token may be sent for an agent's HTTP address.
func URL(addr string) string {
	if machine, _, _ := net.SplitHostPort(addr); net.ParseIP(machine).IsLoopback() {
		return "http://" + addr
	}
	return "https://" + addr
}

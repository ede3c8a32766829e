package proxy

// PauseRequests stops reading the client, or goes on with that. It is for use within a step.
func (p *Pump) PauseRequests(paused bool) { p.paused = paused }

// ReplaceServer closes the server's connection, and joins the client to another, which nothing else may use from then on.
// It is for use within a step.
func (p *Pump) ReplaceServer(server End) error {
	_, _ = p.loop.watch(p, p.server.Socket, 0), p.server.Socket.Close() // it is of no more use either way
	p.server = server
	if err := server.Socket.detach(); err != nil {
		return err
	}
	return p.readServer(make([]byte, 8<<10)) // TLS may have read ahead
}

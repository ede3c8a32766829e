package server

// MaxConnections is that setting of the server's.
func (p *Process) MaxConnections() int { return p.limits[0] }

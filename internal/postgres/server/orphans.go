package server

import "syscall"

// EndClients has every process that runs a client's statements end, as pg_terminate_backend does, and counts them. It needs no answer from the server.
func (p *Process) EndClients() int {
	select {
	case <-p.exited:
		return 0 // its process id may be another's by now
	default:
	}
	_, serving := p.children()
	for _, pid := range serving {
		p.signal(pid, syscall.SIGTERM)
	}
	return len(serving)
}

package proxy

// Release gives up the client's connection of a pump that has not run, so that Finish leaves it open. It may be closed already.
func (p *Pump) Release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.client = End{}
}

// AwaitBytes returns once Read has something to give, or the connection has failed. It needs no buffer while it waits.
// It is for a socket that no pump runs on.
func (s *Socket) AwaitBytes() error {
	first := make([]byte, 1)
	n, err := s.Read(first)
	s.unread = append(first[:n], s.unread...)
	return err
}

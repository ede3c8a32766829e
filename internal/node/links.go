package node

import (
	"sync"

	"cellmend/internal/pki"
	"cellmend/internal/replica"
	"cellmend/internal/transport/mtls"
)

// links are those of a node whose replicas were all given one address for their API, as in a packed lab.
type links struct {
	mu     sync.Mutex
	shared *replica.Links
}

// of returns nil for a replica that has an address of its own.
func (l *links) of(launch replica.Launch) (*replica.Links, error) {
	if !launch.SharesAddr {
		return nil, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shared != nil {
		return l.shared, nil
	}
	creds, err := pki.Load(launch.Certs, launch.Identity.GetFleet(), launch.Identity.GetHost())
	if err != nil {
		return nil, err
	}
	server, err := mtls.Listen(launch.Member.GetAddr(), creds)
	if err != nil {
		return nil, err
	}
	l.shared = &replica.Links{Creds: creds, Server: server, Dialer: mtls.NewDialer(creds, mtls.Options{Source: launch.Member.GetAddr()})}
	return l.shared, nil
}

// close comes after the last run has ended.
func (l *links) close() {
	if l.shared != nil {
		l.shared.Server.Close()
		l.shared.Dialer.Close()
	}
}

package mtls

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"cellmend/internal/transport"
)

const (
	// A name is looked up again once its addresses are lookupAfter old. The dial that finds
	// them so waits for lookupWait, and then goes on with the old ones.
	lookupAfter, lookupWait = time.Second, 20 * time.Millisecond
	// lookupTimeout outlasts a resolver's usual waits for two dead name servers.
	lookupTimeout = 20 * time.Second
)

// names remembers each name's addresses, so that a name server which is slow or
// silent holds up no dial but the first. The zero value is ready for use.
type names struct {
	// lookUp, if set, takes the place of the system's resolver.
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	known map[string]*name
}

type name struct {
	// addrs are from the latest lookup that worked, and err from the latest of all, which ended at checked.
	addrs   []netip.Addr
	err     error
	checked time.Time
	// pending is closed when the lookup under way ends, and is nil if there is none.
	pending chan struct{}
}

// addrsOf fails with transport.ErrNotTried.
func (n *names) addrsOf(ctx context.Context, host string) ([]netip.Addr, error) {
	entry, pending, remembered := n.refresh(host)
	if pending != nil {
		var enough <-chan time.Time
		if remembered {
			enough = time.After(lookupWait)
		}
		select {
		case <-pending:
		case <-enough:
		case <-ctx.Done():
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case len(entry.addrs) > 0:
		return entry.addrs, nil
	case entry.err != nil:
		return nil, fmt.Errorf("%w: %w", transport.ErrNotTried, entry.err)
	}
	return nil, fmt.Errorf("%w: no name server has answered the lookup of %s", transport.ErrNotTried, host)
}

// refresh begins a lookup if one is due, and returns the one to wait for, if any.
func (n *names) refresh(host string) (entry *name, pending chan struct{}, remembered bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.known == nil {
		n.known = map[string]*name{}
	}
	if n.known[host] == nil {
		n.known[host] = new(name)
	}
	entry = n.known[host]
	remembered = len(entry.addrs) > 0
	if remembered && (entry.pending != nil || time.Since(entry.checked) < lookupAfter) {
		return entry, nil, true
	}
	if entry.pending == nil {
		entry.pending = make(chan struct{})
		// It outlives the dial, so that a later one gains by a slow answer.
		go n.resolve(host, entry)
	}
	return entry, entry.pending, remembered
}

func (n *names) resolve(host string, entry *name) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	lookUp := n.lookUp
	if lookUp == nil {
		lookUp = net.DefaultResolver.LookupNetIP
	}
	addrs, err := lookUp(ctx, "ip", host)
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil {
		entry.addrs = addrs
	}
	close(entry.pending)
	entry.err, entry.checked, entry.pending = err, time.Now(), nil
}

package port

import (
	"context"
	"net"
	"testing"
	"time"
)

// locked is a replica whose logins wait until their sessions end.
type locked struct {
	echo
	began, ended chan struct{}
}

func (l locked) Defaults(ctx context.Context, _ Client) (Defaults, error) {
	close(l.began)
	<-ctx.Done()
	close(l.ended)
	return Defaults{}, ctx.Err()
}

func TestLoginStopsWaitingOnceItsClientHasLeft(t *testing.T) {
	replica := locked{began: make(chan struct{}), ended: make(chan struct{})}
	_, addr := serveAs(t, func(net.Listener) *Port { return New(replica, nil) }, func(net.Conn) {})
	client, _ := open(t, addr, "user", false)
	<-replica.began
	must(t, client.Close())
	select {
	case <-replica.ended:
	case <-time.After(30 * time.Second):
		t.Error("it still waits")
	}
}

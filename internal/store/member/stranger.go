package member

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"

	"cellmend/internal/config"
	"cellmend/internal/pki"
)

// Each of raft's connections comes in at some member's peer port, so no message passes between two lives if each port
// asks its callers for theirs. One heartbeat from an earlier life's leader would make a restored member give up its data.

type admittedKey struct{}

// withAdmission is the peer port's ConnContext.
func withAdmission(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, admittedKey{}, new(atomic.Bool))
}

// admits reports whether a request's connection may carry raft's messages. It asks until the answer is yes.
func (m *member) admits(r *http.Request, client *http.Client, own string) bool {
	admitted, _ := r.Context().Value(admittedKey{}).(*atomic.Bool)
	if !admitted.Load() {
		caller, _ := pki.PeerOf(*r.TLS) // the handshake has checked it
		i := slices.IndexFunc(m.all, func(each config.StoreMember) bool { return each.Name == caller.Name })
		admitted.Store(i < 0 || own == "" || m.mayMeet(r.Context(), client, own, askLife(r.Context(), client, m.all[i].Peer)))
	}
	return admitted.Load()
}

// mayMeet reports whether this member and another can be of one life. One that has yet to learn a name may join any that has not ended.
func (m *member) mayMeet(ctx context.Context, client *http.Client, own, other string) bool {
	named := slices.DeleteFunc([]string{own, other}, func(life string) bool { return life == newLife || life == unnamedLife })
	switch {
	case other == "" || other == own || len(named) == 0:
		return true
	case len(named) == 1:
		return !m.askLives(ctx, client, own).ended(named[0], len(m.all))
	}
	return false
}

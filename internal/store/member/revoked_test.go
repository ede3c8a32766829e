package member_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/internal/pki"
)

// A member's machine is stolen, and goes on listening at its address. It never calls anyone.
func TestARevokedMemberIsSentNothing(t *testing.T) {
	r := newRig(t, 3)
	stolen := t.TempDir()
	must(t, os.CopyFS(stolen, os.DirFS(r.Config.Certs)))
	creds, err := pki.Load(stolen, "test", "global-3")
	must(t, err)
	must(t, r.Stop("global-3"))
	listener, err := tls.Listen("tcp", r.Config.Global.Members[2].Peer, creds.ServerTLS())
	must(t, err)
	var lastMessage atomic.Pointer[time.Time]
	thief := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if n, _ := io.Copy(io.Discard, request.Body); n > 0 && strings.HasPrefix(request.URL.Path, "/raft") {
			lastMessage.Store(new(time.Now()))
		}
		w.WriteHeader(http.StatusNoContent)
	})}
	go func() { _ = thief.Serve(listener) }()
	defer thief.Close()
	quietFor := func(length time.Duration, want bool) func() error {
		return func() error {
			if last := lastMessage.Load(); last == nil || time.Since(*last) > length != want {
				return errors.New("raft's messages reach the stolen member, or never did")
			}
			return nil
		}
	}
	r.eventually(quietFor(time.Second, false))

	authority, err := pki.OpenAuthority(r.Config.Certs, "test")
	must(t, err)
	must(t, authority.Revoke([]string{"global-3"}))
	r.eventually(quietFor(2*time.Second, true))

	// With a new certificate it is a member again, and is needed for a majority.
	must(t, thief.Shutdown(context.Background()))
	_, err = pki.Provision(r.Config, false)
	must(t, err)
	r.Start("global-3")
	must(t, r.Stop("global-2"))
	r.commit(r.join(), "s1")
}

// A member that has joined a running store keeps a second link to each peer, which etcd can neither cut nor mend twice in a row.
func TestAReplacedMemberOutlastsItsPeersRevocation(t *testing.T) {
	r := newRig(t, 3)
	before := r.awaitMembers(func(ids map[string]uint64) bool { return len(ids) == 3 && ids[""] == 0 })
	must(t, r.Stop("global-2"))
	must(t, r.Wipe("global-2"))
	r.Start("global-2")
	r.awaitMembers(func(ids map[string]uint64) bool {
		return len(ids) == 3 && ids["global-2"] != 0 && ids["global-2"] != before["global-2"]
	})
	authority, err := pki.OpenAuthority(r.Config.Certs, "test")
	must(t, err)
	// A member looks at the list four times a second, and nothing shows from outside that it has.
	revoke := func(name string) {
		must(t, authority.Revoke([]string{name}))
		time.Sleep(2 * time.Second)
	}
	revoke(pki.Viewer)
	must(t, r.Stop("global-3"))
	revoke("global-3")

	_, err = pki.Provision(r.Config, false)
	must(t, err)
	r.Start("global-3")
	must(t, r.Stop("global-1"))
	r.commit(r.join(), "s1")

	// It also stops while a peer is cut off.
	revoke("global-1")
	must(t, r.Stop("global-2"))
}

package member_test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"cellmend/internal/pki"
	"cellmend/internal/transport"
)

func TestRaftIsClosedToAMemberOfAnotherLife(t *testing.T) {
	r := newRig(t, 3)
	r.awaitLife(globals()...)
	must(t, r.Stop("global-3"))
	var kept struct{ Life string }
	content, err := os.ReadFile(filepath.Join(r.Member("global-3").DataDir, "global-3", "founding"))
	must(t, err)
	must(t, json.Unmarshal(content, &kept))
	creds, err := pki.Load(r.Config.Certs, "test", "global-3")
	must(t, err)
	listener, err := tls.Listen("tcp", r.Config.Global.Members[2].Peer, creds.ServerTLS())
	must(t, err)
	var claimed atomic.Value
	claimed.Store("")
	third := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		life, _ := claimed.Load().(string)
		w.Header().Set("Cellmend-Life", life)
		w.WriteHeader(http.StatusServiceUnavailable)
	})}
	go func() { _ = third.Serve(listener) }()
	defer third.Close()

	client := &http.Client{Transport: &http.Transport{TLSClientConfig: creds.ClientTLS(transport.RoleStore), DisableKeepAlives: true}}
	for life, admitted := range map[string]bool{"an earlier one": false, kept.Life: true, "restored": true, "": true} {
		claimed.Store(life)
		r.eventually(func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+r.Config.Global.Members[0].Peer+"/raft/probing", nil)
			if err != nil {
				return err
			}
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			if response.Body.Close(); response.StatusCode == http.StatusOK != admitted {
				return fmt.Errorf("the life %q got %s", life, response.Status)
			}
			return nil
		})
	}
}

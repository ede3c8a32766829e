package main

import (
	"bufio"
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cellmend/internal/lab/labtest"
	"cellmend/internal/pki"
	"cellmend/internal/store/storetest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A member's certificate was revoked and replaced, and it has run with the new one. A listener with the old one then has its address.
func TestRaftRefusesARevokedCertificateAtAnAddressThatHadPassed(t *testing.T) {
	program, dir, old := filepath.Join(labtest.Programs(t), "cellmend"), t.TempDir(), t.TempDir()
	fleet, err := storetest.New(dir, 3, "a")
	must(t, err)
	defer func() { must(t, fleet.Close()) }()
	cfg, file := fleet.Config, filepath.Join(dir, "cellmend.yaml")
	must(t, os.CopyFS(old, os.DirFS(cfg.Certs)))
	revoked, err := pki.Load(old, cfg.Fleet, "global-3")
	must(t, err)
	authority, err := pki.OpenAuthority(cfg.Certs, cfg.Fleet)
	must(t, err)
	must(t, authority.Revoke([]string{"global-3"}))
	_, err = pki.Provision(cfg, false)
	must(t, err)
	must(t, cfg.Save(file))

	first := exec.Command(program, "store", "--config", file, "--name", "global-1", "--data-dir", filepath.Join(dir, "first"))
	first.Stderr = t.Output()
	must(t, first.Start())
	defer func() { _, _ = first.Process.Kill(), first.Wait() }()
	fleet.Start("global-2", "global-3")
	must(t, fleet.Ready(""))
	// Without the second, a majority needs the first and the third to talk.
	must(t, fleet.Stop("global-2"))
	must(t, fleet.Ready(""))
	must(t, fleet.Stop("global-3"))

	const enough = 30
	outcomes, settings := make(chan string, enough), revoked.ServerTLS()
	note := func(outcome string) {
		select {
		case outcomes <- outcome:
		default:
		}
	}
	listener, err := tls.Listen("tcp", cfg.Global.Members[2].Peer, settings)
	must(t, err)
	server := &http.Server{
		ReadHeaderTimeout: time.Minute, ErrorLog: log.New(refusals(note), "", 0),
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { note(r.URL.Path) }),
	}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	for range enough {
		if outcome := <-outcomes; strings.HasPrefix(outcome, "/") {
			t.Fatalf("the revoked certificate was sent %s", outcome)
		}
	}
}

func TestReopenWaitsForAStoreThatDoesNotAnswerYet(t *testing.T) {
	program, dir := filepath.Join(labtest.Programs(t), "cellmend"), t.TempDir()
	fleet, err := storetest.New(dir, 1, "a")
	must(t, err)
	defer func() { must(t, fleet.Close()) }()
	file := filepath.Join(dir, "cellmend.yaml")
	must(t, fleet.Config.Save(file))

	var out strings.Builder
	reopen := exec.CommandContext(t.Context(), program, "store", "reopen", "--config", file)
	reopen.Stdout = &out
	progress, err := reopen.StderrPipe()
	must(t, err)
	must(t, reopen.Start())
	if line, _ := bufio.NewReader(progress).ReadString('\n'); !strings.HasPrefix(line, "waiting") {
		t.Fatalf("it said %q, and ended with %v", line, reopen.Wait())
	}
	fleet.Start("global-1")
	rest, _ := io.ReadAll(progress)
	if err := reopen.Wait(); err != nil || !strings.HasPrefix(out.String(), "Reopened the global store") {
		t.Errorf("it printed %q and %q, and ended with %v", out.String(), rest, err)
	}
}

// refusals is told of each handshake that failed.
type refusals func(string)

func (r refusals) Write(line []byte) (int, error) {
	r(string(line))
	return len(line), nil
}

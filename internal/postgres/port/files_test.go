package port

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"cellmend/internal/postgres/pgwire"
)

func TestSessionsGetHalfOfTheFilesAtMost(t *testing.T) {
	const files = 128
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}))
	restore := func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }
	defer restore()
	_, addr := serve(t, nil)
	restore() // the port has read it, and this process holds the other ends too
	for range files / 4 {
		must(t, expect(open(t, addr, "user", false)))
	}
	extra, err := net.Dial("tcp", addr)
	must(t, err)
	defer extra.Close()
	must(t, extra.SetDeadline(time.Now().Add(pgwire.GreetTimeout/2)))
	if _, err := extra.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("one more client got %v", err)
	}
}

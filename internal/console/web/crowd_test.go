package web_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"cellmend/internal/console/web"
)

func TestIdleConnectionsGetAQuarterOfTheFilesAtMost(t *testing.T) {
	const files = 128
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var usual syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}))
	defer func() { check(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	server := web.NewServer(web.Options{Enter: func(run func()) error { run(); return nil }, Metrics: prometheus.NewRegistry(), Token: "secret"})
	defer server.Close()
	go func() { _ = web.Serve(server, listener, nil) }()
	var conns []net.Conn
	for range files/4 + 1 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		check(err)
		defer conn.Close()
		_, err = io.WriteString(conn, "GET /healthz HTTP/1.1\r\nHost: agent\r\n\r\n")
		check(err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		check(err)
		check(response.Body.Close())
		conns = append(conns, conn)
	}
	check(conns[0].SetDeadline(time.Now().Add(20 * time.Second)))
	if _, err := conns[0].Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the oldest connection is still open: %v", err)
	}
}

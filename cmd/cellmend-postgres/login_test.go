package main

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"cellmend/internal/lab"
)

// cuedConn calls a function before it sends a cue.
type cuedConn struct {
	net.Conn
	cue    string
	before func()
}

func (c cuedConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte(c.cue)) {
		c.before()
	}
	return c.Conn.Write(p)
}

// testCutLogin loses the primary that has just asked a client for its password.
func (d door) testCutLogin(t *testing.T) {
	for _, action := range []lab.Action{lab.Kill, lab.Freeze} {
		t.Run(string(action), func(t *testing.T) {
			settings, err := pgx.ParseConfig(d.conninfo("s0001", "password="+d.Password(), "sslmode=disable"))
			must(t, err)
			term := d.record(t, "s0001").GetTerm()
			fail := sync.OnceFunc(func() { d.inject(t, action, "s0001/primary") })
			settings.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, addr)
				return cuedConn{conn, "SCRAM-SHA-256", fail}, err
			}
			conn, err := pgx.ConnectConfig(t.Context(), settings)
			must(t, err)
			defer conn.Close(t.Context())
			_, err = conn.Exec(t.Context(), "create table after_"+string(action)+"()")
			if must(t, err); d.record(t, "s0001").GetTerm() == term {
				t.Error("there was no failover")
			}
		})
	}
}

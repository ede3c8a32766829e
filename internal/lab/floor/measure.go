package floor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"cellmend/internal/pki"
	"cellmend/internal/transport"
)

const (
	samples = 51
	// rest comes before each sample, since a repair wakes processors and disks that were idle.
	rest = 2 * time.Millisecond
	// messageSize is about that of a status or a mend.
	messageSize = 300
)

// Costs are the medians of the primitives on one machine.
type Costs struct {
	// Sync is a small write in place, made durable.
	Sync time.Duration `json:"sync_ns"`
	// Trip is a request and its answer on an open TLS connection over loopback.
	Trip time.Duration `json:"trip_ns"`
	// Handshake is a new connection with a certificate on each side.
	Handshake time.Duration `json:"handshake_ns"`
	// Start runs a database's program until it has printed its usage.
	Start time.Duration `json:"start_ns"`
}

// Measure times the primitives, with the disk that dir is on and a database's program. It takes about a second.
func Measure(ctx context.Context, dir, program string) (c Costs, err error) {
	if dir, err = os.MkdirTemp(dir, "floor-"); err != nil {
		return c, err
	}
	defer os.RemoveAll(dir)
	if c.Sync, err = timeSync(dir); err != nil {
		return c, fmt.Errorf("timing a sync: %w", err)
	}
	if c.Trip, c.Handshake, err = timeNetwork(ctx, dir); err != nil {
		return c, fmt.Errorf("timing a round trip: %w", err)
	}
	if c.Start, err = median(func() error { return exec.CommandContext(ctx, program, "--help").Run() }); err != nil {
		return c, fmt.Errorf("timing the start of %s: %w", program, err)
	}
	return c, nil
}

func median(work func() error) (time.Duration, error) {
	took := make([]time.Duration, samples)
	for i := range took {
		time.Sleep(rest)
		began := time.Now()
		if err := work(); err != nil {
			return 0, err
		}
		took[i] = time.Since(began)
	}
	slices.Sort(took)
	return took[samples/2], nil
}

func timeSync(dir string) (time.Duration, error) {
	// Each write to a file that is opened so returns once it is durable.
	file, err := os.OpenFile(filepath.Join(dir, "sync"), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return median(func() error {
		_, err := file.WriteAt(make([]byte, messageSize), 0)
		return err
	})
}

func timeNetwork(ctx context.Context, dir string) (trip, handshake time.Duration, err error) {
	creds, err := issue(dir)
	if err != nil {
		return 0, 0, err
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", creds.ServerTLS())
	if err != nil {
		return 0, 0, err
	}
	defer listener.Close()
	go echo(listener)
	dialer, message := tls.Dialer{Config: creds.ClientTLS(transport.RoleAgent)}, make([]byte, messageSize)
	var conn net.Conn
	exchange := func() error {
		_, err := conn.Write(message)
		if err == nil {
			_, err = io.ReadFull(conn, message)
		}
		return err
	}
	handshake, err = median(func() (err error) {
		if conn, err = dialer.DialContext(ctx, "tcp", listener.Addr().String()); err != nil {
			return err
		}
		return conn.Close()
	})
	if err == nil {
		conn, err = dialer.DialContext(ctx, "tcp", listener.Addr().String())
	}
	if err != nil {
		return 0, 0, err
	}
	trip, err = median(exchange)
	return trip, handshake, errors.Join(err, conn.Close())
}

// echo serves one connection after another, until the listener is closed.
func echo(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		_, _ = io.Copy(conn, conn) // the client reports any failure
		conn.Close()
	}
}

// issue makes an agent's certificate under an authority of its own.
func issue(dir string) (*pki.Credentials, error) {
	const fleet, name = "floor", "agent"
	authority, err := pki.OpenAuthority(dir, fleet)
	if err == nil {
		err = authority.Issue(pki.Subject{Peer: transport.Peer{Name: name, Role: transport.RoleAgent, Cell: "a"}})
	}
	if err != nil {
		return nil, err
	}
	return pki.Load(dir, fleet, name)
}

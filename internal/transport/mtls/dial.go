package mtls

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"cellmend/internal/pki"
	"cellmend/internal/transport"
)

const (
	// A new connection attempt starts this often while earlier ones go on. The
	// kernel's own retries back off, and would be slow to find a healed network.
	connectEvery   = 400 * time.Millisecond
	connectTimeout = 2 * time.Second
	// The second attempt comes sooner, since a listener that is closing can drop
	// the first with no refusal, just when a failover waits for one.
	connectAgain = 20 * time.Millisecond
	// maxResets is how often a handshake may be cut before the peer counts as listening.
	maxResets = 6
	// bulkWindow is as much as a kernel keeps under way on one connection by default.
	bulkWindow = 4 << 20
)

// dial makes a link. An error is ErrDown or ErrSilent.
func (d *Dialer) dial(to route) (*link, error) {
	for resets := 0; ; resets++ {
		var l *link
		conn, err := d.connect(to.addr)
		if err == nil {
			l, err = shakeHands(d.ctx, conn, tls.Client, d.config)
		}
		switch {
		case err == nil:
			if err := pki.CheckHolder(l.tls.ConnectionState(), to.holder); err != nil {
				l.close()
				return nil, fmt.Errorf("%w: %w", transport.ErrDown, err)
			}
			if to.lane.IsBulk() {
				l.socket.Widen(bulkWindow)
			}
			return l, nil
		case errors.Is(err, syscall.ECONNREFUSED):
			return nil, transport.ErrDown
		case !wasCut(err) || resets == maxResets:
			return nil, fmt.Errorf("%w: %w", transport.ErrSilent, err)
		}
		// A dying process's listener accepts for an instant after its connections close.
		time.Sleep(time.Duration(resets*resets) * time.Millisecond)
	}
}

func wasCut(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, net.ErrClosed) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// connect returns the outcome of the first attempt to end.
func (d *Dialer) connect(addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(d.ctx, connectTimeout)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes := make(chan outcome)
	attempt := func() {
		conn, err := d.tcp(ctx, addr)
		select {
		case outcomes <- outcome{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	next := time.NewTimer(0)
	defer next.Stop()
	for pause := connectAgain; ; pause = connectEvery {
		select {
		case <-next.C:
			next.Reset(pause)
			d.running.Go(attempt)
		case o := <-outcomes:
			return o.conn, o.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// isLasting reports whether dialing again soon would fail the same way, as it
// would for a wrong certificate and not for a lost packet or route.
func isLasting(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return !errors.Is(err, context.DeadlineExceeded) && (!ok || op.Op != "dial")
}

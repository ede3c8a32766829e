package mtls

import (
	"context"
	"crypto/rand"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"cellmend/api"
	"cellmend/internal/transport"
)

// severable loses what is written to it once it is severed.
type severable struct {
	net.Conn
	severed *atomic.Bool
}

func (c severable) Write(p []byte) (int, error) {
	if c.severed.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// firstSeverable returns a Dialer whose first connection can be severed.
func (r *rig) firstSeverable() (*Dialer, *atomic.Bool) {
	severed := new(atomic.Bool)
	return r.dialer(func(n int32, conn net.Conn) net.Conn {
		if n == 1 {
			return severable{conn, severed}
		}
		return conn
	}), severed
}

func (r *rig) pingBy(d *Dialer, lane transport.Lane, timeout time.Duration) error {
	return d.Call(r.echo.By(lane), &api.Chunk{After: 1}, new(api.Chunk), timeout)
}

func TestAJammedBulkLaneHoldsUpNoPromptCall(t *testing.T) {
	r := newRig(t)
	d, severed := r.firstSeverable()
	r.expect(r.pingBy(d, transport.Bulk, patient), nil)
	severed.Store(true)
	r.expect(r.pingBy(d, transport.Bulk, 50*time.Millisecond), transport.ErrSilent)
	r.expect(r.ping(d, 5*time.Second), nil)
}

func TestEachBulkStreamHasAConnectionOfItsOwn(t *testing.T) {
	r := newRig(t)
	d := r.dialer(nil)
	for n := range 2 * transport.BulkStreams {
		r.expect(r.pingBy(d, transport.Bulk.Stream(n), patient), nil)
		r.expect(r.pingBy(d, transport.Prompt.Stream(n), patient), nil)
	}
	if n := r.dials.Load(); n != transport.BulkStreams+1 {
		t.Errorf("%d connections were made", n)
	}
}

func TestAFreshCallWaitsForNoOldConnectionOrHandshake(t *testing.T) {
	for _, connected := range []bool{true, false} {
		r := newRig(t)
		d, severed := r.firstSeverable()
		if connected {
			r.expect(r.ping(d, patient), nil)
		}
		severed.Store(true)
		r.expect(r.ping(d, 100*time.Millisecond), transport.ErrSilent)
		r.expect(r.pingBy(d, transport.Fresh, handshakeTimeout/2), nil)
		r.expect(r.ping(d, handshakeTimeout/2), nil)
		if n := r.dials.Load(); n != 2 {
			t.Errorf("later calls did not share the fresh connection: %d were made", n)
		}
	}
}

func TestIdleConnectionsKeepNoPeerOut(t *testing.T) {
	r := newRig(t)
	for range maxHandshakes + 100 {
		conn, err := net.Dial("tcp", r.server.Addr())
		r.expect(err, nil)
		t.Cleanup(func() { conn.Close() })
	}
	r.expect(r.ping(r.dialer(nil), handshakeTimeout/2), nil)
}

func TestTryPortTellsOpenFromRefused(t *testing.T) {
	r := newRig(t)
	r.expect(NewTCP("").TryPort(context.Background(), r.server.Addr(), patient), nil)
	r.server.Close()
	r.expect(NewTCP("").TryPort(context.Background(), r.server.Addr(), patient), syscall.ECONNREFUSED)
}

func TestLargeMessagesThatShareBuffersStayWhole(t *testing.T) {
	r := newRig(t)
	d := r.dialer(nil)
	var calling sync.WaitGroup
	for caller := range 12 {
		calling.Go(func() {
			for _, size := range []int{3 << 20, 10, 17 << 10, 1 << 20, 300 << 10, 16 << 10} {
				sent, echoed := &api.Chunk{After: 1, Data: make([]byte, size+caller)}, new(api.Chunk)
				_, _ = rand.Read(sent.Data)
				if err := d.Call(r.echo.By(transport.Bulk.Stream(caller%2)), sent, echoed, patient); err != nil || !sent.EqualVT(echoed) {
					t.Errorf("%d bytes came back as %d others: %v", len(sent.Data), len(echoed.Data), err)
				}
			}
		})
	}
	calling.Wait()
}

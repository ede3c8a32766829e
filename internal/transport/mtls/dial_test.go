package mtls

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"cellmend/internal/transport"
)

func TestDialThatAClosingListenerDroppedIsSoonMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attempts atomic.Int32
		d := &Dialer{ctx: t.Context(), tcp: func(ctx context.Context, _ string) (net.Conn, error) {
			if attempts.Add(1) == 1 {
				<-ctx.Done()
			}
			return nil, syscall.ECONNREFUSED
		}}
		began := time.Now()
		if _, err := d.dial(route{addr: "127.0.0.1:1"}); !errors.Is(err, transport.ErrDown) || time.Since(began) > 50*time.Millisecond {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		d.running.Wait()
	})
}

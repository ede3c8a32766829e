package front

import (
	"context"
	"net"
	"testing"
	"time"

	"cellmend/internal/arrival"
)

func serveMetered(t *testing.T, options Options) (addr string, meter *arrival.Meter) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	meter = new(arrival.Meter)
	addr, _ = serveOn(t, arrival.Listener{Listener: listener, Meter: meter}, options)
	return addr, meter
}

// awaitVerdict repeats a step until the meter gives the verdict.
func awaitVerdict(t *testing.T, meter *arrival.Meter, want arrival.Verdict, step func()) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); meter.Verdict() != want; time.Sleep(200 * time.Millisecond) {
		if step(); time.Now().After(deadline) {
			t.Fatalf("the verdict is %q, want %q", meter.Verdict().Why(), want.Why())
		}
	}
}

func TestAPortIsShutWhileItsLoginsHang(t *testing.T) {
	t.Parallel()
	hung, resume := context.WithCancel(t.Context())
	defer resume()
	addr, meter := serveMetered(t, Options{Backend: func() Backend {
		<-hung.Done()
		return echo{}
	}})
	awaitVerdict(t, meter, arrival.Shut, func() { dial(t, addr, nil).exchange("AUTH secret\r\n") })
	resume()
	// Those clients stay, so a clock that went on running would keep the verdict bad.
	awaitVerdict(t, meter, arrival.Open, func() {})
}

func TestAPortWithNoConnectionLeftIsFull(t *testing.T) {
	t.Parallel()
	addr, meter := serveMetered(t, Options{Connections: 1})
	dial(t, addr, nil).exchange("AUTH secret\r\nSET k v\r\n", "+OK", "+OK")
	awaitVerdict(t, meter, arrival.Full, func() { dial(t, addr, nil).exchange("", "-REFUSED") })
}

func TestAPortIsShutWhileEachNewClientIsRefusedForOverload(t *testing.T) {
	t.Parallel()
	addr, meter := serveMetered(t, Options{})
	awaitVerdict(t, meter, arrival.Shut, func() { dial(t, addr, nil).exchange("AUTH secret\r\nSET full v\r\n", "+OK", "-") })
	awaitVerdict(t, meter, arrival.Open, func() { dial(t, addr, nil).exchange("AUTH secret\r\nSET k v\r\n", "+OK", "+OK") })
}

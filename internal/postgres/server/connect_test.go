package server

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"
)

func TestGuardDoesNotQueueBehindAStormOfLogins(t *testing.T) {
	t.Parallel()
	home, err := OpenHome(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer home.Close()
	listener, err := home.Listen(serverPort)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	const clients = 100
	ctx, cancel := context.WithCancel(t.Context())
	var storm sync.WaitGroup
	defer storm.Wait()
	defer cancel()
	for range clients {
		storm.Go(func() { _, _ = home.Dial(ctx) }) // none is answered
	}
	queued := 0
	for ; ; queued++ {
		if queued > 0 {
			_ = listener.(*net.UnixListener).SetDeadline(time.Now().Add(200 * time.Millisecond)) // the listener is open
		}
		conn, err := listener.Accept()
		if err != nil {
			break
		}
		defer conn.Close()
	}
	if queued > clients/4 {
		t.Errorf("%d of %d clients are ahead of the guard's next connection", queued, clients)
	}
}

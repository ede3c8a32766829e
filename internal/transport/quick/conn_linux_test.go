package quick_test

import (
	"io"
	"net"
	"testing"
	"time"

	"cellmend/internal/transport/quick"
)

func TestAMutedConnectionIsHeardOnceAReadWaits(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	conn := quick.New(accepted)
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))

	conn.Mute()
	if conn.Readable() {
		t.Error("it is readable with nothing sent")
	}
	_, _ = sender.Write([]byte("half "))
	for !conn.Readable() {
		time.Sleep(time.Millisecond)
	}
	defer time.AfterFunc(20*time.Millisecond, func() { _, _ = sender.Write([]byte("whole")) }).Stop()
	got := make([]byte, 10)
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != "half whole" {
		t.Errorf("read %q: %v", got, err)
	}
}

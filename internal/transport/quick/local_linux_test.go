package quick

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func localPair(t *testing.T) (*Local, net.Conn) {
	t.Helper()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	var ends [2]net.Conn
	for i, fd := range pair {
		file := os.NewFile(uintptr(fd), "socket")
		if ends[i], err = net.FileConn(file); errors.Join(err, file.Close()) != nil {
			t.Fatal(err)
		}
	}
	local, err := TakeOver(ends[0])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { local.Close(); ends[1].Close() })
	return local, ends[1]
}

func TestALocalHearsEveryMessageAndThenTheEnd(t *testing.T) {
	const exchanges = 5000
	local, peer := localPair(t)
	go func() {
		defer peer.Close()
		_, _ = io.CopyN(peer, peer, exchanges) // a failure ends the other side's reads early
	}()
	for i := range exchanges {
		message := []byte{byte(i)}
		if _, err := local.Write(message); err != nil {
			t.Fatal(err)
		}
		if n, err := local.Read(message); n != 1 || message[0] != byte(i) {
			t.Fatalf("exchange %d gave %v, and the error %v", i, message[:n], err)
		}
	}
	if _, err := local.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("after its peer has left, a read gives %v", err)
	}
}

func TestNoPollerWaitsForRoomInALocal(t *testing.T) {
	local, _ := localPair(t)
	var socket unix.Stat_t
	if err := unix.Fstat(local.fd, &socket); err != nil {
		t.Fatal(err)
	}
	var watched uint32
	descriptions, _ := filepath.Glob("/proc/self/fdinfo/*") // the pattern is sound
	for _, path := range descriptions {
		text, _ := os.ReadFile(path) // it may have been closed since
		for line := range strings.Lines(string(text)) {
			var fd, events uint32
			if _, err := fmt.Sscanf(line, "tfd: %d events: %x", &fd, &events); err == nil && strings.Contains(line, fmt.Sprintf(" ino:%x ", socket.Ino)) {
				watched |= events
			}
		}
	}
	if watched&(unix.EPOLLIN|unix.EPOLLOUT) != unix.EPOLLIN {
		t.Errorf("it is watched for the events %#x", watched)
	}
}

func TestALocalNeverWaitsToWriteAndItsCloseEndsBothSides(t *testing.T) {
	local, peer := localPair(t)
	if _, err := local.Write(make([]byte, 64<<20)); err == nil {
		t.Error("a peer that reads nothing has taken 64 MB")
	}
	ended := make(chan error)
	go func() {
		_, err := local.Read(make([]byte, 1))
		ended <- err
	}()
	local.Close()
	if err := <-ended; err == nil {
		t.Error("a read has succeeded with nothing sent")
	}
	if _, err := local.Write([]byte{1}); err == nil {
		t.Error("a write has succeeded after the close")
	}
	if _, err := io.Copy(io.Discard, peer); err != nil {
		t.Errorf("the peer's reads end with %v", err)
	}
}

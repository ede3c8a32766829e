package front

import (
	"io"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"cellmend/internal/command"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// readBig reads n replies to "GET big".
func (p peer) readBig(n int) error {
	want := "$" + strconv.Itoa(len(big)) + "\r\n"
	for range n {
		if line, err := p.in.ReadString('\n'); line != want {
			p.t.Errorf("got %q, %v", line, err)
			return io.ErrUnexpectedEOF
		}
		if _, err := p.in.Discard(len(big) + 2); err != nil {
			return err
		}
	}
	return nil
}

func TestStuckClientsShareOneBoundAndStarveNoOne(t *testing.T) {
	const limit = 8 << 20
	halfSent := "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$4000000\r\n" + big[:1000]
	for name, text := range map[string]string{"unread replies": strings.Repeat("GET big\r\n", 100), "half a command": halfSent} {
		t.Run(name, func(t *testing.T) {
			addr, _ := serve(t, Options{Memory: limit})
			before := liveHeap()
			for range 12 {
				dial(t, addr, nil).exchange("AUTH secret\r\n"+text, "+OK")
			}
			for range 5 {
				time.Sleep(50 * time.Millisecond)
				if grown := liveHeap() - before; grown > 4*limit {
					t.Fatalf("the port holds %d MiB", grown>>20)
				}
			}
			p := dial(t, addr, nil)
			p.exchange("AUTH secret\r\n"+string(command.AppendWords(nil, "SET", "k", big))+strings.Repeat("GET big\r\n", 20), "+OK", "+OK")
			if err := p.readBig(20); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestClientsThatReadGetEveryReplyWhileMemoryIsShort(t *testing.T) {
	addr, _ := serve(t, Options{Memory: 4 << 20})
	var running sync.WaitGroup
	for range 8 {
		p := dial(t, addr, nil)
		// Small values first, so that the large ones are all read at once.
		p.exchange("AUTH secret\r\nGET a\r\nGET a\r\n", "+OK", "$1", "a", "$1", "a")
		p.exchange(strings.Repeat("GET big\r\n", 20))
		running.Go(func() {
			if err := p.readBig(20); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
}

func TestAReadWithNoRoomIsRefusedIfAWriteHasRunAfterIt(t *testing.T) {
	addr, backend := serve(t, Options{Memory: 64 << 10})
	dial(t, addr, nil).exchange("AUTH secret\r\nGET big\r\nSET big 1\r\n", "+OK", "-REFUSED RETRY", "+OK")
	if n := backend.requests.Load(); n != 2 {
		t.Errorf("two commands made %d requests", n)
	}
}

package proxy

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"
)

// plain passes everything on.
type plain struct{ pump *Pump }

func (p plain) Request(request []byte) error { return p.pump.ToServer(request) }
func (p plain) Answer(answer []byte) error   { return p.pump.ToClient(answer) }
func (plain) TakesAnswers() bool             { return true }
func (plain) ServerLeft(why error) error     { return why }
func (plain) Stepped() error                 { return nil }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newPool(t *testing.T, maxLoops int) *Pool {
	pool := NewPool(maxLoops)
	t.Cleanup(func() { must(t, pool.Close()) })
	return pool
}

// connected returns a peer's connection, and the End at its other side.
func connected(t *testing.T) (net.Conn, End) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	accepted, err := listener.Accept()
	must(t, err)
	socket := NewSocket(accepted)
	return peer, End{Socket: socket, Conn: socket}
}

// join runs a pump, which is not finished before the test's end.
func join(t *testing.T, pool *Pool) (client, server net.Conn, pump *Pump) {
	client, near := connected(t)
	server, far := connected(t)
	pump, err := pool.Add(t.Context(), near.Socket)
	must(t, err)
	var running sync.WaitGroup
	running.Go(func() { pump.Run(near, far, plain{pump}, []byte("!")) })
	t.Cleanup(func() { running.Wait(); pump.Finish() })
	_, err = io.ReadFull(client, make([]byte, 1))
	must(t, err)
	return client, server, pump
}

func TestAClientGetsAllThatItsServerSentBeforeItLeft(t *testing.T) {
	client, server, _ := join(t, newPool(t, 1))
	answer := make([]byte, 16<<20)
	_, _ = rand.Read(answer)
	written := make(chan error)
	go func() {
		_, err := server.Write(answer)
		written <- errors.Join(err, server.Close())
	}()
	got, err := io.ReadAll(client)
	if must(t, errors.Join(err, <-written)); !bytes.Equal(got, answer) {
		t.Errorf("%d of %d bytes came", len(got), len(answer))
	}
}

// Its hang-up would keep the loop busy, and with one processor nothing else would run to close it.
func TestLoopStopsWatchingASessionAsItEnds(t *testing.T) {
	_, _, pump := join(t, newPool(t, 1))
	pump.Step(func() error { return io.EOF })
	pump.loop.mu.Lock()
	defer pump.loop.mu.Unlock()
	if len(pump.loop.handlers) > 0 {
		t.Errorf("%d descriptors are still watched", len(pump.loop.handlers))
	}
}

func TestLoopsAreAddedSlowlyPastAQuarterOfTheProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	pool := newPool(t, 4)
	want := map[int]int{4: 1, 5: 2, 32: 2, 33: 3, 80: 4}
	for sessions := 1; sessions <= 80; sessions++ {
		if join(t, pool); want[sessions] != 0 && len(pool.loops) != want[sessions] {
			t.Errorf("%d sessions have %d loops", sessions, len(pool.loops))
		}
	}
}

func TestAPanicEndsOnlyItsOwnSession(t *testing.T) {
	pool := newPool(t, 1)
	for _, inStep := range []bool{true, false} {
		client, _, pump := join(t, pool)
		pump.Step(func() error {
			if inStep {
				panic("a bug")
			}
			pump.Go(func() { panic("a bug") })
			return nil
		})
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("the client's read gave %v", err)
		}
	}
}

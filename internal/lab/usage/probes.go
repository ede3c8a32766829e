package usage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
)

const (
	probeEvery = 100 * time.Millisecond
	// echoPatience ends the wait for a packet that was lost, as in a partition.
	echoPatience = 3 * time.Second
)

// timings gathers the times of a probe's successes.
type timings struct {
	mu    sync.Mutex
	times history.Histogram
}

func (t *timings) repeat(ctx context.Context, probe func() error) {
	for sched.Rest(ctx, probeEvery) {
		if began := time.Now(); probe() == nil {
			took := time.Since(began)
			t.mu.Lock()
			t.times.Add(took, 1)
			t.mu.Unlock()
		}
	}
}

func (t *timings) take() history.Histogram {
	t.mu.Lock()
	defer t.mu.Unlock()
	taken := t.times
	t.times = history.Histogram{}
	return taken
}

// probes time the two things that every repair waits for, as an ordinary process on this machine meets them.
type probes struct {
	roundTrips, syncs timings
	stop              func()
}

func startProbes(ctx context.Context, o Options) (*probes, error) {
	echo, err := net.ListenPacket("udp", o.Echo)
	if err != nil {
		return nil, err
	}
	peer, err := net.Dial("udp", o.Peer)
	if err != nil {
		return nil, errors.Join(err, echo.Close())
	}
	file, err := os.CreateTemp(o.Dir, "sync")
	if err != nil {
		return nil, errors.Join(err, echo.Close(), peer.Close())
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	p := &probes{roundTrips: timings{times: history.Histogram{}}, syncs: timings{times: history.Histogram{}}}
	p.stop = func() {
		cancel()
		echo.Close()
		peer.Close()
		running.Wait()
		file.Close()
		os.Remove(file.Name())
	}
	running.Go(func() { answer(echo) })
	running.Go(func() { p.roundTrips.repeat(ctx, func() error { return roundTrip(peer) }) })
	running.Go(func() {
		p.syncs.repeat(ctx, func() error {
			_, err := file.WriteAt(make([]byte, os.Getpagesize()), 0)
			return errors.Join(err, file.Sync())
		})
	})
	return p, nil
}

// answer sends each packet back, until the socket is closed.
func answer(echo net.PacketConn) {
	packet := make([]byte, 8)
	for {
		n, from, err := echo.ReadFrom(packet)
		if err != nil {
			return
		}
		_, _ = echo.WriteTo(packet[:n], from) // the prober gives up by itself
	}
}

func roundTrip(peer net.Conn) error {
	now := time.Now()
	sent, heard := binary.BigEndian.AppendUint64(nil, uint64(now.UnixNano())), make([]byte, 8)
	_, err := peer.Write(sent)
	// The late answer to an earlier probe is passed over.
	for err = errors.Join(err, peer.SetReadDeadline(now.Add(echoPatience))); err == nil && !bytes.Equal(sent, heard); {
		_, err = peer.Read(heard)
	}
	return err
}

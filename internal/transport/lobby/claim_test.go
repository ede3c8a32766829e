//go:build unix

package lobby

import (
	"net"
	"testing"
)

func TestCrowdedPortsLeaveEachNeighbourItsShareAndTheProcessItsFiles(t *testing.T) {
	const ports, filesEach = 16, 2
	SharedBy(ports)
	defer SharedBy(0)
	fill := func(c *Claim) (held int) {
		for ; !c.Full(); held++ {
			c.Take()
		}
		return held
	}
	claims, held, all := make([]*Claim, ports), make([]int, ports), 0
	for i := range claims {
		claims[i] = SessionsClaim(filesEach)
		held[i] = fill(claims[i])
		all += held[i] * filesEach
	}
	if files := allFiles(); all > files/2 || held[0] < files/4/filesEach || held[ports-1] < files/4/filesEach/ports {
		t.Errorf("of %d files, the ports have sessions for %v", files, held)
	}
	for range held[0] {
		claims[0].Release()
	}
	if held[1] += fill(claims[1]); held[1] != held[0] {
		t.Errorf("a port gets %d sessions once the crowd of %d has left", held[1], held[0])
	}
	for i, c := range claims[1:] {
		for range held[i+1] {
			c.Release()
		}
	}
	if left := sessions.drawn.Load(); left != 0 {
		t.Errorf("%d files are still counted", left)
	}
}

// stranger is a connection with no socket, so that a test can have more of them than it has files.
type stranger struct {
	net.Conn
	open *int
}

func (s *stranger) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }
func (s *stranger) Close() error         { *s.open--; return nil }

func TestTheLobbiesOfANodeHoldAQuarterOfItsFilesTogether(t *testing.T) {
	const guards = 4
	SharedBy(guards)
	defer SharedBy(0)
	var open int
	for range guards * strangers.claimsEach {
		l := New(allFiles())
		for range allFiles() / strangersShare {
			open++
			l.Enter(&stranger{open: &open})
		}
		if len(l.guests) == 0 {
			t.Error("a lobby has no room for anyone")
		}
		t.Cleanup(func() {
			for range len(l.guests) {
				l.Evict()
			}
		})
	}
	if open > allFiles()/strangersShare {
		t.Errorf("strangers hold %d of %d files", open, allFiles())
	}
}

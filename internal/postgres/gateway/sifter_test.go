package gateway

import (
	"slices"
	"testing"

	"cellmend/internal/postgres/pgwire"
)

// asideSieve takes out asides, and keeps both what it is told and what it takes.
type asideSieve struct{ told, taken string }

func (*asideSieve) intercepts(kind byte) bool   { return kind == pgwire.AsideKind }
func (s *asideSieve) tell(answer []byte) error  { s.told += string(answer); return nil }
func (s *asideSieve) take(message []byte) error { s.taken += string(message) + "|"; return nil }

// lookalike is a message whose body is an aside.
const lookalike = "D\x00\x00\x00\x0a~\x00\x00\x00\x05d"

func TestAsidesAreFoundHoweverTheBytesAreCut(t *testing.T) {
	aside := string(pgwire.Aside(pgwire.StateAside, 1, 2, 3))
	for size := 1; size < 50; size++ {
		var s sifter
		var got asideSieve
		for part := range slices.Chunk([]byte(lookalike+aside+aside+readyIdle), size) {
			must(t, s.sift(part, &got))
		}
		if got.told != lookalike+readyIdle || got.taken != aside+"|"+aside+"|" {
			t.Errorf("in parts of %d, it told %q and took %q", size, got.told, got.taken)
		}
		for stream, want := range map[string]bool{lookalike + lookalike: false, lookalike + aside: true} {
			var requests pgwire.Pipeline
			var found bool
			for part := range slices.Chunk([]byte(stream), size) {
				found = found || hasAside(requests.Frames, part)
				requests.Take(part)
			}
			if found != want {
				t.Errorf("in parts of %d, %q has an aside: %v", size, stream, found)
			}
		}
	}
}

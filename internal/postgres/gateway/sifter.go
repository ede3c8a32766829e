package gateway

import (
	"errors"

	"cellmend/internal/postgres/pgwire"
)

// maxGathered is above any message that a survey, an aside or an idle server sends.
const maxGathered = 8 << 20

// sieve says what becomes of a port's messages.
type sieve interface {
	// intercepts reports whether a message that is about to begin is to be gathered whole. All that came before an error has been told.
	intercepts(kind byte) bool
	// take is given such a message, and tell the bytes of the others as they come.
	take(message []byte) error
	tell(answer []byte) error
}

// sifter follows all that a port sends, and takes out the messages that are not, or not yet, the client's to hear.
type sifter struct {
	frames   pgwire.Frames
	gathered []byte
}

func (s *sifter) sift(answer []byte, to sieve) (err error) {
	told := 0
	tellUpTo := func(at int) {
		if err == nil && told < at {
			err = to.tell(answer[told:at])
		}
		told = at
	}
	for at := 0; at < len(answer) && err == nil; {
		begins := s.frames.AtBoundary()
		if begins && answer[at] == 'E' {
			tellUpTo(at)
		}
		gathers := len(s.gathered) > 0 || begins && to.intercepts(answer[at])
		_, rest, _ := s.frames.Next(answer[at:])
		end := len(answer) - len(rest)
		if gathers {
			if tellUpTo(at); err == nil {
				err = s.gather(answer[at:end], to)
			}
			told = end
		}
		at = end
	}
	tellUpTo(len(answer))
	return err
}

func (s *sifter) gather(part []byte, to sieve) error {
	if s.gathered = append(s.gathered, part...); len(s.gathered) > maxGathered {
		return errors.New("the port sent a message that is too long")
	}
	if !s.frames.AtBoundary() {
		return nil
	}
	message := s.gathered
	s.gathered = nil
	return to.take(message)
}

// errAside ends a client that has sent a message of the kind in which a gateway speaks for itself. A server would end it too.
var errAside = refusal{pgwire.ProtocolViolation, "invalid frontend message type 126"}

// hasAside reports whether a client's next bytes begin such a message, given the frames of those before.
func hasAside(frames pgwire.Frames, request []byte) bool {
	for ; len(request) > 0; _, request, _ = frames.Next(request) {
		if frames.AtBoundary() && request[0] == pgwire.AsideKind {
			return true
		}
	}
	return false
}

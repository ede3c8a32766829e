package mtls

import "sync"

// maxKeptBuffer bounds the memory that a quiet link holds after a large message.
const maxKeptBuffer = 16 << 10

// reusable returns a buffer, unless it is too large to keep.
func reusable(buffer []byte) []byte {
	if cap(buffer) > maxKeptBuffer {
		return nil
	}
	return buffer[:0]
}

// spares keeps the larger buffers for as long as they are in use. The collector of garbage frees them after that.
type spares struct{ pool sync.Pool }

// take returns an empty buffer, which may be nil.
func (s *spares) take() []byte {
	if buffer, found := s.pool.Get().(*[]byte); found {
		return (*buffer)[:0]
	}
	return nil
}

// give takes a buffer that nothing refers to any more. One that held little is dropped, or heartbeats would keep it for ever.
func (s *spares) give(buffer []byte) {
	if len(buffer) > maxKeptBuffer {
		s.pool.Put(new(buffer))
	}
}

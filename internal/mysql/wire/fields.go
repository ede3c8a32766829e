package wire

import "encoding/binary"

// Fields reads those of a message or an event in turn. Once one has proved to be cut short, the rest read as zeros.
type Fields struct {
	Rest   []byte
	Failed bool
}

// Take reads some bytes.
func (f *Fields) Take(bytes int) (taken []byte) {
	if f.Failed = f.Failed || bytes < 0 || bytes > len(f.Rest); f.Failed {
		f.Rest = nil
		return nil
	}
	taken, f.Rest = f.Rest[:bytes], f.Rest[bytes:]
	return taken
}

// Since returns what has been read since Rest was an earlier one.
func (f *Fields) Since(earlier []byte) []byte { return earlier[:len(earlier)-len(f.Rest)] }

// Number reads one of some bytes.
func (f *Fields) Number(bytes int) int {
	var wide [8]byte
	copy(wide[:], f.Take(bytes))
	return int(binary.LittleEndian.Uint64(wide[:]))
}

// Packed reads a number whose first byte says how long it is.
func (f *Fields) Packed() int {
	first := f.Number(1)
	if more := NumberBytes(byte(first)) - 1; more > 0 {
		return f.Number(more)
	}
	return first
}

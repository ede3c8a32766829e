package table

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// region is memory that can change its length. A short one is on Go's heap, and a
// long one is mapped from the kernel, for three reasons. The collector would let
// as much garbage gather as the heap holds data. A mapping grows without being
// copied. And it can have huge pages, which a killed process gives back so quickly
// that its sockets, which the kernel closes afterwards, tell of its death at once.
type region struct {
	bytes   []byte
	mapping *mapping
}

// mapping is unmapped by the collector, if its table is dropped without Release.
type mapping struct{ cleanup runtime.Cleanup }

const (
	leastMapped = 64 << 10
	hugePage    = 2 << 20
)

// roundUp returns the length of the shortest region that holds n bytes.
func roundUp(n int) int {
	unit := 64
	if n >= 2*hugePage {
		unit = hugePage
	} else if n > leastMapped-unit {
		unit = os.Getpagesize()
	}
	return (n + unit - 1) &^ (unit - 1)
}

// resize keeps as much of the content as fits. Like make, it panics if there is no memory.
func (r *region) resize(n int) {
	var resized []byte
	var err error
	switch {
	case n == len(r.bytes):
		return
	case n < leastMapped:
		resized = make([]byte, n)
		copy(resized, r.bytes)
		r.release()
		r.bytes = resized
		return
	case r.mapping != nil:
		r.mapping.cleanup.Stop()
		resized, err = unix.Mremap(r.bytes, n, unix.MREMAP_MAYMOVE)
	default:
		resized, err = unix.Mmap(-1, 0, n, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		_ = unix.Madvise(resized, unix.MADV_HUGEPAGE) // a kernel without them is only slower
		copy(resized, r.bytes)
		r.mapping = new(mapping)
	}
	if err != nil {
		panic(fmt.Sprintf("out of memory: mapping %d bytes: %v", n, err))
	}
	r.bytes, r.mapping.cleanup = resized, runtime.AddCleanup(r.mapping, unmap, resized)
}

func (r *region) release() {
	if r.mapping != nil {
		r.mapping.cleanup.Stop()
		unmap(r.bytes)
	}
	*r = region{}
}

func unmap(bytes []byte) { _ = unix.Munmap(bytes) } // a failure only leaves it mapped

package disk

import (
	"golang.org/x/sys/unix"

	"cellmend/internal/disk/raw"
)

const (
	// quickWrite is the most that is written to memory without giving up the turn.
	quickWrite = 64 << 10
	// A file as short as a slot is mapped once it is overwritten, as a witness is before each acknowledgement.
	mappedBytes = 2 * slotCopy
)

// tmpfsFile is the quick way into a file that lives in memory. Its writes never wait, and it has nothing to sync.
type tmpfsFile struct {
	fd int
	// mapping is nil until it is made, and empty if the file is not to have one.
	mapping []byte
}

// write reports false if the ordinary call is needed, if only to say what is wrong.
func (m *tmpfsFile) write(p []byte, offset int64) bool {
	end := offset + int64(len(p))
	if m.mapping == nil && len(p) < mappedBytes {
		m.mapping = mapShort(m.fd)
	}
	if offset >= 0 && end <= int64(len(m.mapping)) {
		copy(m.mapping[offset:], p)
		return true
	}
	if len(p) > quickWrite {
		return false
	}
	n, err := raw.Pwrite(m.fd, p, offset)
	return err == nil && n == len(p)
}

// mapShort maps only a file with no holes, since a full tmpfs would turn the filling of one into a signal.
func mapShort(fd int) []byte {
	var stat unix.Stat_t
	if unix.Fstat(fd, &stat) == nil && stat.Size == mappedBytes && stat.Blocks*512 >= stat.Size {
		if mapping, err := unix.Mmap(fd, 0, mappedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
			return mapping
		}
	}
	return []byte{}
}

// unmap comes before the file is shortened or closed. It may be called on nil.
func (m *tmpfsFile) unmap() {
	if m != nil {
		_ = unix.Munmap(m.mapping) // It fails only if there is none.
		m.mapping = []byte{}
	}
}

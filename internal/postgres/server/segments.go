package server

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// With dynamic_shared_memory_type = posix, a server's segments are files in the machine's memory, and one of them lists the
// others. A plain server that was killed finds that list through its System V segment, which the guard removes. So the guard notes
// the list's name and inode in segmentsFile, and removes them all itself. The note needs no sync, since a reboot frees them too.
const (
	segmentsFile  = "run/segments"
	segmentPrefix = "/dev/shm/PostgreSQL."
)

// The layout of the list, which is dsm_control_header. An item begins with a segment's number and its count of users.
const (
	listMagic            = 0x9a503d32
	listHeader, listItem = 16, 40
)

// noteSegments does nothing for a server that has no such list, or has not made it yet.
func (p *Process) noteSegments() error {
	if p.noted.Load() {
		return nil
	}
	// Few servers have one, and to parse all of a server's mappings takes a millisecond at each probe of its start.
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", p.PID())) // one that has ended was noted before, or never will be
	postmaster, err := procfs.NewProc(p.PID())
	if err != nil || !bytes.Contains(text, []byte(segmentPrefix)) {
		return nil //nolint:nilerr // as above
	}
	mappings, _ := postmaster.ProcMaps() // as above
	select {
	case <-p.exited:
		return nil // its process id may be another server's by now
	default:
	}
	for _, m := range mappings {
		if strings.HasPrefix(m.Pathname, segmentPrefix) {
			err := p.home.WriteFile(segmentsFile, fmt.Appendln(nil, m.Pathname, m.Inode), 0o600)
			p.noted.Store(err == nil)
			return err
		}
	}
	return nil
}

// freeSegments removes the shared memory that an ended server has left. A segment that stays only takes memory, so no error is returned.
func (d *Dir) freeSegments() {
	var number uint32
	var inode uint64
	note, _ := d.ReadFile(segmentsFile)
	if _, err := fmt.Sscanf(string(note), segmentPrefix+"%d %d", &number, &inode); err != nil {
		return
	}
	defer d.Remove(segmentsFile) //nolint:errcheck // the inode tells a stale note
	name, order := fmt.Sprint(segmentPrefix, number), binary.NativeEndian
	list, owner := readSegment(name, inode)
	if len(list) < listHeader || order.Uint32(list) != listMagic {
		return
	}
	for item, left := list[listHeader:], order.Uint32(list[4:]); left > 0 && len(item) >= listItem; item, left = item[listItem:], left-1 {
		segment := fmt.Sprint(segmentPrefix, order.Uint32(item))
		if info, err := os.Lstat(segment); err == nil && order.Uint32(item[4:]) > 0 && info.Sys().(*syscall.Stat_t).Uid == owner {
			_ = os.Remove(segment)
		}
	}
	_ = os.Remove(name)
}

// readSegment returns nothing unless the name still leads to that inode.
func readSegment(name string, inode uint64) (content []byte, owner uint32) {
	info, err := os.Lstat(name)
	if err != nil || !info.Mode().IsRegular() || info.Sys().(*syscall.Stat_t).Ino != inode {
		return nil, 0
	}
	content, _ = os.ReadFile(name)
	return content, info.Sys().(*syscall.Stat_t).Uid
}

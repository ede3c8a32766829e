// Package inotify reads the kernel's events about files.
//
// Its users must know all that has happened up to some instant, so they read the events themselves, under their own locks.
// A library such as fsnotify sends them on a channel, which never shows that none is left.
package inotify

import (
	"encoding/binary"
	"errors"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// Event is one of the kernel's. A queue that has overflowed gives one with IN_Q_OVERFLOW, and no watch.
type Event struct {
	// Watch is the number that Add returned.
	Watch int
	Mask  uint32
	// Name is that of a file in the watched directory. It is empty if the event is about the watched file or directory itself.
	Name string
}

// Instance is one of the user's inotify instances. Calls may overlap, except for those of Drain.
type Instance struct {
	file   *os.File
	raw    syscall.RawConn
	buffer []byte
}

// Open returns an instance with no watch. The caller must call Close.
func Open() (*Instance, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	in := &Instance{file: os.NewFile(uintptr(fd), "inotify"), buffer: make([]byte, 4<<10)}
	in.raw, _ = in.file.SyscallConn() // It is open.
	return in, nil
}

// Add watches a path, or changes the mask of its watch. The same file always gets the same number.
func (in *Instance) Add(path string, mask uint32) (watch int, err error) {
	closed := in.raw.Control(func(fd uintptr) { watch, err = unix.InotifyAddWatch(int(fd), path, mask) })
	return watch, errors.Join(closed, err)
}

// Drain gives note each event until none is left, without waiting for more. After an error, some may have been missed.
func (in *Instance) Drain(note func(Event)) (err error) {
	closed := in.raw.Control(func(fd uintptr) {
		for err == nil {
			var n int
			if n, err = unix.Read(int(fd), in.buffer); err == nil {
				decode(in.buffer[:n], note)
			}
		}
	})
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return errors.Join(closed, err)
}

// decode reads a run of the kernel's struct inotify_event, each of which is followed by a padded name.
func decode(data []byte, note func(Event)) {
	for native := binary.NativeEndian; len(data) >= unix.SizeofInotifyEvent; {
		end := unix.SizeofInotifyEvent + native.Uint32(data[12:])
		name := strings.TrimRight(string(data[unix.SizeofInotifyEvent:end]), "\x00")
		note(Event{Watch: int(int32(native.Uint32(data))), Mask: native.Uint32(data[4:]), Name: name})
		data = data[end:]
	}
}

// Listen calls ready at once, and again whenever new events come. It returns after Interrupt or Close.
func (in *Instance) Listen(ready func()) {
	_ = in.raw.Read(func(uintptr) bool { ready(); return false }) // Its error only says that it was ended.
}

// Interrupt ends a Listen, and every later one.
func (in *Instance) Interrupt() { _ = in.file.SetReadDeadline(time.Unix(1, 0)) } // It fails only once closed.

// Close does not wait for the kernel, which takes tens of milliseconds to let go of an instance. A fence would wait for that.
func (in *Instance) Close() {
	in.Interrupt()
	sched.CloseApart(in.file)
}

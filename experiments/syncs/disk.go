package main

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

// The ways for a log to become durable.
const (
	// own is the product: each replica syncs its own preallocated file.
	own = "own"
	// growing is own with no preallocation.
	growing = "growing"
	// untuned is own, with the Go runtime as the host starts it.
	untuned = "untuned"
	// shared hands the writes to the machine's journal.
	shared = "shared"
	// unsynced is not durable, and shows the most that sharing could gain.
	unsynced = "unsynced"
)

// sharedCounter maps a number that all the experiment's processes add to.
func sharedCounter(dir string) (*atomic.Int64, error) {
	file, err := os.OpenFile(filepath.Join(dir, "syncs"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(8); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, 8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*atomic.Int64)(unsafe.Pointer(&memory[0])), nil
}

// logFS changes how a replica's log files are synced, and no others.
type logFS struct {
	disk.FS
	s     sched.Scheduler
	mode  string
	syncs *atomic.Int64
	// journal is nil unless syncs are shared. A replica syncs one log file at a time.
	journal net.Conn
}

func (l *logFS) Open(path string) (disk.File, error) {
	file, err := l.FS.Open(path)
	if isLog, _ := filepath.Match("data-*/log-*", filepath.Join(filepath.Base(filepath.Dir(path)), filepath.Base(path))); err != nil || !isLog {
		return file, err
	}
	return &logFile{File: file, fs: l, path: path}, nil
}

func (l *logFS) OpenLog(path string) (disk.Log, error) { return disk.OpenPlainLog(l.s, l, path) }

type logFile struct {
	disk.File
	fs   *logFS
	path string
	// request holds room for a length, then the writes since the last sync.
	request []byte
}

func (f *logFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	if err == nil && f.fs.journal != nil {
		if len(f.request) == 0 {
			f.request = append(f.request, 0, 0, 0, 0)
		}
		f.request = appendWrite(f.request, f.path, offset, p)
	}
	return n, err
}

func (f *logFile) Sync() (err error) {
	switch {
	case f.fs.mode == unsynced:
		return nil
	case len(f.request) == 0:
		f.fs.syncs.Add(1)
		return f.File.Sync()
	}
	binary.LittleEndian.PutUint32(f.request, uint32(len(f.request)-4))
	f.fs.s.Outside(func() {
		_, sendErr := f.fs.journal.Write(f.request)
		_, err = f.fs.journal.Read(f.request[:1])
		err = errors.Join(sendErr, err)
	})
	f.request = f.request[:0]
	return err
}

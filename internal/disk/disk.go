// Package disk puts files behind an interface, so that the same code runs on
// the machine's disks and on one that can lose power.
//
// Every call is made with a scheduler's turn, and may yield. Written data is
// durable only after Sync, and a created, renamed or removed name only after
// SyncDir of its directory. A missing file is fs.ErrNotExist, and a full disk
// syscall.ENOSPC.
package disk

import (
	"io"
	"time"
)

// FS is a file system.
type FS interface {
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenLog opens an existing file for appends. It first waits for any append that a dead process left under way.
	OpenLog(path string) (Log, error)
	// Create opens a file, making it or emptying it.
	Create(path string) (File, error)
	// Size returns the length of the file that is at path now.
	Size(path string) (int64, error)
	// Stamp is for a file that is looked at every second or so. It is very cheap, and does not yield.
	Stamp(path string) (Stamp, error)
	// Waited is a running total of the time that requests have spent in the device that holds a path, whoever
	// made them. It grows at the length of the device's queue. It stays zero where the kernel names no device.
	Waited(path string) time.Duration
	// Rename moves a file or a directory, replacing any file at to.
	Rename(from, to string) error
	// Remove deletes a file or a whole directory. A missing one is no error.
	Remove(path string) error
	MkdirAll(dir string) error
	// List returns the names in a directory, sorted.
	List(dir string) ([]string, error)
	// SyncDir may be called again after an error, unless that IsDamage.
	SyncDir(dir string) error
	// Flag marks a directory for other processes to see, until lower is called or this one ends. It does not yield.
	Flag(dir string) (lower func(), err error)
	// Flagged reports whether a directory is known to be marked. It does not yield.
	Flagged(dir string) bool
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// Stamp changes when the file at a path does.
type Stamp struct {
	// File is never zero, and stays the same until another file takes the path.
	File          uint64
	Size, Changed int64
}

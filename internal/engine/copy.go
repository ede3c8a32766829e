package engine

import (
	"bytes"
	"errors"
	"io"

	"cellmend/internal/shard"
)

// A whole copy is a set of files. The source's engine lists them, the guards bring a directory
// of the receiver's to the same content, and the receiver's engine makes its data from that.

// CopyFile is a file or a directory of a whole copy.
type CopyFile struct {
	// Name is its path within the copy. A directory is listed before what is in it, and no name twice.
	Name string
	Dir  bool
	Size int64
	// Content is read without the turn, by several at once and perhaps again, at multiples of 8 KiB. It must fill each read.
	Content io.ReaderAt
	// InMemory says that the content takes up memory until the receiver has it, so few such files are listed ahead.
	InMemory bool
}

// FileOf returns a file with this content, which must not change afterwards.
func FileOf(name string, content []byte) CopyFile {
	return CopyFile{Name: name, Size: int64(len(content)), Content: bytes.NewReader(content), InMemory: true}
}

// A CopySource returns these in place of a file.
var (
	// ErrNotYet means that the next file is not ready.
	ErrNotYet = errors.New("the next file is not ready")
	// ErrBarrier means that the next call must wait until all files so far have been read for the last time.
	ErrBarrier = errors.New("the files so far must be taken first")
	// ErrEnd comes after the last file. It is not io.EOF, which the failure of a read or of a connection may wrap.
	ErrEnd = errors.New("the copy has no more files")
)

// CopySource gives a whole copy. Until it is closed, the engine keeps the log that the copy will need.
type CopySource interface {
	// Next yields for a tenth of a second at most.
	Next() (CopyFile, error)
	// Progress rises while the source works toward its next file. It does not yield.
	Progress() uint64
	Close()
}

// Installer ends the receiving of a whole copy.
type Installer interface {
	// Seal checks that the copy is whole, puts it on disk, and returns where it ends.
	Seal() (shard.Position, error)
	// Finish atomically puts a sealed copy in place of the present data.
	Finish() error
	// Progress rises while either of those gets on. It does not yield.
	Progress() uint64
	// Abort gives the copy up, unless Finish succeeded.
	Abort()
}

// CopyTarget receives a whole copy beside the present data.
type CopyTarget struct {
	Installer
	// Incoming takes the files. They outlast Abort and a restart, until DiscardCopy, so it begins with whatever an earlier copy left.
	Incoming Tree
	// Present is the present data, if that has files under a copy's names. Else it is nil.
	Present TreeReader
}

// TreeReader reads the files under a directory. Calls need the turn, may yield, and may overlap.
type TreeReader interface {
	// ReadAt returns how many bytes it could read, which is 0 for a file that is missing or unreadable.
	ReadAt(name string, into []byte, offset int64) int
}

// Tree also changes them. Nothing that it does need be durable.
type Tree interface {
	TreeReader
	// WriteAt makes the file if there is none.
	WriteAt(name string, data []byte, offset int64) error
	Truncate(name string, size int64) error
	// MakeDir does nothing if the directory is there.
	MakeDir(name string) error
	// List returns what is in a directory, sorted and without Content. The top one is ".".
	List(dir string) ([]CopyFile, error)
	// Remove deletes a file or a whole directory.
	Remove(name string) error
}

// LogKeeper is implemented by an engine that can keep more log than usual for a replica that is about to follow.
type LogKeeper interface {
	// KeepLog keeps the entries after an index for a few seconds, as far as the disk allows. It does not yield.
	KeepLog(after uint64)
}

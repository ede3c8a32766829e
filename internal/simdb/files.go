package simdb

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"cellmend/internal/disk"
)

// The data directory holds data-N/{snapshot,log-N...}, of which only the highest
// data-N counts; incoming-N while a copy arrives; and cut-N side files.
const (
	dataPrefix     = "data-"
	incomingPrefix = "incoming-"
	cutPrefix      = "cut-"
	logPrefix      = "log-"
	snapshotName   = "snapshot"
	draftSuffix    = ".new"
)

// syncEvery bounds what a long file leaves unsynced, since the log's syncs
// would queue behind it.
const syncEvery = 4 << 20

func numbered(prefix string, n uint64) string { return fmt.Sprintf("%s%08d", prefix, n) }

// numbers returns the numbers of the names that numbered gave the prefix, in order.
func numbers(names []string, prefix string) []uint64 {
	var found []uint64
	for _, name := range names {
		if digits, ok := strings.CutPrefix(name, prefix); ok {
			if n, err := strconv.ParseUint(digits, 10, 64); err == nil && name == numbered(prefix, n) {
				found = append(found, n)
			}
		}
	}
	slices.Sort(found)
	return found
}

func highest(names []string, prefix string) uint64 {
	return slices.Max(append(numbers(names, prefix), 0))
}

// list returns the names in a directory, which need not exist.
func list(fsys disk.FS, dir string) ([]string, error) {
	names, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// readAt returns up to n bytes of a file: fewer if it ends sooner.
func readAt(fsys disk.FS, path string, offset, n int64) ([]byte, error) {
	file, err := fsys.Open(path)
	if err != nil {
		return nil, err
	}
	data := make([]byte, n)
	got, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:got], errors.Join(err, file.Close())
}

// eachFrame reads a file with no salt, a piece at a time.
func eachFrame(fsys disk.FS, path string, take func(frame []byte) error) error {
	file, err := fsys.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	var stream splitter
	// A piece stays in the processor's cache until it has been used.
	piece := make([]byte, min(size, stepBytes))
	for offset := int64(0); err == nil && offset < size; offset += stepBytes {
		piece = piece[:min(size-offset, stepBytes)]
		if _, err = file.ReadAt(piece, offset); err == nil {
			err = stream.feed(piece, take)
		}
	}
	if err == nil && stream.at.offset != size {
		return corrupt("it ends inside a frame")
	}
	return err
}

// draft is a file that appears under its name only once it is whole and durable.
// After a failed write it takes no more, and publish reports the failure.
type draft struct {
	*env
	path         string
	file         disk.File
	size, synced int64
	last         fingerprint
	err          error
}

func (e *env) newDraft(path string) *draft {
	file, err := e.fs.Create(path + draftSuffix)
	return &draft{env: e, path: path, file: file, err: err}
}

// add seals a frame and writes it.
func (d *draft) add(frame []byte) {
	if d.err != nil {
		return
	}
	place{offset: d.size}.seal(frame)
	d.last = fingerprintOf(d.size, frame)
	_, d.err = d.file.WriteAt(frame, d.size)
	if d.size += int64(len(frame)); d.size-d.synced >= syncEvery {
		d.sync()
	}
}

func (d *draft) sync() {
	if d.err == nil && d.synced < d.size {
		d.synced, d.err = d.size, d.file.Sync()
	}
}

// publish leaves nothing under the name if it fails, unless it fails with damage.
func (d *draft) publish() error {
	if d.sync(); d.err == nil {
		d.err = d.fs.Rename(d.path+draftSuffix, d.path)
	}
	if d.err != nil {
		d.discard()
		return d.err
	}
	_ = d.file.Close() // all that it holds is synced
	return d.keepNames(filepath.Dir(d.path))
}

func (d *draft) discard() {
	if d.file != nil {
		_ = d.file.Close() // nothing in it is wanted
		d.file = nil
		_ = d.fs.Remove(d.path + draftSuffix) // or else the next start removes it
	}
}

// insistEvery is how often insist tries.
const insistEvery = 20 * time.Millisecond

// insist repeats a step until it succeeds, finds damage, or finds its file closed with a discarded store.
// It is for a change that can't be taken back, after which the files and the memory disagree
// until the step is done. Meanwhile the replica waits, as it would for a stalled disk.
func (e *env) insist(step func() error) error {
	for first := true; ; first = false {
		err := step()
		if err == nil || disk.IsDamage(err) || errors.Is(err, fs.ErrClosed) {
			return err
		}
		if first {
			e.Log.Warn("a change to the files is half done, and waits for this error to pass", "error", err)
		}
		e.s.Sleep(insistEvery)
	}
}

// keepNames makes a rename durable. It fails only with damage.
func (e *env) keepNames(dir string) error {
	return e.insist(func() error { return e.fs.SyncDir(dir) })
}

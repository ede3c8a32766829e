package copies

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"cellmend/internal/disk"
	"cellmend/internal/engine"
	"cellmend/internal/engine/fileset"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/shard"
)

// The names of the files that are not the server's.
const (
	entriesDir  = "entries"
	versionFile = entriesDir + "/version"
	historyFile = entriesDir + "/history"

	version = "2"
)

func entriesFile(n int) string { return fmt.Sprint(entriesDir, "/", n) }

// AddFiles lists a snapshot of a data directory.
func AddFiles(offer *fileset.Offer, dir string) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		name := home.Data + path[len(dir):]
		if info.IsDir() {
			return offer.AddDir(name)
		}
		return offer.Add(engine.CopyFile{Name: name, Size: info.Size(), Content: fileAt(path)})
	})
}

// fileAt is a file that is open only while it is read, since a copy may have many.
type fileAt string

func (path fileAt) ReadAt(into []byte, offset int64) (int, error) {
	file, err := os.Open(string(path))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(into, offset)
}

// AddBranches lists a replica's home.Branches, if it has one.
func AddBranches(offer *fileset.Offer, path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return offer.AddBytes(home.Branches, content)
}

// AddLog lists the entries after one index and up to another.
func AddLog(offer *fileset.Offer, log *txlog.Log, after, upTo uint64) error {
	history, _ := json.Marshal(log.State().Until(after)) // It has only plain fields.
	err := errors.Join(offer.AddDir(entriesDir), offer.AddBytes(versionFile, []byte(version)), offer.AddBytes(historyFile, history))
	if err != nil {
		return err
	}
	n := 0
	return log.Each(after, upTo, func(b txlog.Batch) error {
		n++
		if err := offer.Add(engine.CopyFile{Name: entriesFile(n), Size: b.Frames().Size(), Content: b.Frames()}); err != nil || !b.IsLong() {
			return err
		}
		return offer.AwaitTaken()
	})
}

// Unpack durably makes a replica's data of the whole copy in a directory, and returns where its log ends. It calls advanced as it goes.
func Unpack(dir string, opts txlog.Options, advanced func()) (end shard.Position, err error) {
	log, err := beginLog(dir, opts)
	if err != nil {
		return end, err
	}
	defer log.Close()
	for n := 1; ; n++ {
		file, err := os.Open(filepath.Join(dir, entriesFile(n)))
		if errors.Is(err, fs.ErrNotExist) {
			return log.State().End, errors.Join(os.RemoveAll(filepath.Join(dir, entriesDir)), disk.SyncTree(dir))
		}
		if err == nil {
			err = errors.Join(appendFile(log, file, advanced), file.Close())
		}
		if advanced(); err != nil {
			return end, fmt.Errorf("the copy's %s: %w", entriesFile(n), err)
		}
	}
}

// appendFile takes a batch of short entries, or one long entry.
func appendFile(log *txlog.Log, file *os.File, advanced func()) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	after, size := log.State().End.Index, info.Size()
	frames := make([]byte, min(size, txlog.LongBytes))
	if size <= txlog.LongBytes {
		_, err = io.ReadFull(file, frames)
	} else {
		for offset, piece := int64(0), frames; offset < size && err == nil; offset += int64(len(piece)) {
			piece = piece[:min(int64(len(piece)), size-offset)]
			if _, err = io.ReadFull(file, piece); err == nil {
				frames, err = log.Spool(after, offset, size, piece)
			}
			advanced()
		}
	}
	if err != nil {
		return err
	}
	return log.Append(frames)
}

func beginLog(dir string, opts txlog.Options) (*txlog.Log, error) {
	found, err := os.ReadFile(filepath.Join(dir, versionFile))
	if err != nil {
		return nil, err
	}
	if string(found) != version {
		return nil, fmt.Errorf("the copy's format version %.8q is unknown: this build reads version %s", found, version)
	}
	history, err := os.ReadFile(filepath.Join(dir, historyFile))
	if err != nil {
		return nil, err
	}
	var before txlog.History
	if err := json.Unmarshal(history, &before); err != nil {
		return nil, fmt.Errorf("the copy's history: %w", err)
	}
	return txlog.Create(filepath.Join(dir, home.Log), opts, before)
}

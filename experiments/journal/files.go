package journal

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

// reserve zeros are written ahead while a file grows, so that most batches change no metadata.
const reserve = 128 << 10

// files is a journal as its one writer has it open.
type files struct {
	*Options
	contents
	logs  [2]disk.Log
	sizes [2]int64
	// opened tells these files from any that take their names.
	opened [2]disk.Stamp
}

// open reads the journal. One that is missing or damaged is made afresh, under a new id.
func (f *files) open() error {
	err := f.openLogs()
	var found *contents
	if err == nil {
		found, err = read(f.FS, f.Dir)
	}
	if isLost(err) {
		if errors.Is(err, disk.ErrCorrupt) {
			f.Log.Error("the journal is damaged, so replicas that relied on it need a reseed", "error", err)
		}
		f.close()
		return f.create()
	}
	if err != nil {
		return err
	}
	f.contents = *found
	// What a killed run wrote may not have reached the disk.
	return errors.Join(f.logs[0].Sync(), f.logs[1].Sync(), f.syncNames())
}

func (f *files) openLogs() (err error) {
	f.opened = stamps(f.FS, f.Dir)
	for i := range f.logs {
		if f.logs[i], err = f.FS.OpenLog(pathOf(f.Dir, uint64(i))); err != nil {
			return err
		}
		f.sizes[i] = f.opened[i].Size
	}
	return nil
}

func (f *files) syncNames() error {
	return errors.Join(f.FS.SyncDir(f.Dir), f.FS.SyncDir(filepath.Dir(f.Dir)))
}

// create leaves one generation, which is empty and sealed.
func (f *files) create() error {
	if err := cmp.Or(f.FS.Remove(f.Dir), f.FS.MkdirAll(f.Dir)); err != nil {
		return err
	}
	for i := range f.logs {
		file, err := f.FS.Create(pathOf(f.Dir, uint64(i)))
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil {
			return err
		}
	}
	if err := cmp.Or(f.syncNames(), f.openLogs()); err != nil {
		return err
	}
	f.contents = contents{generation: generation{f.Sched.Rand().Uint64() | 1, 1}, pieces: pieces{}}
	return f.write(beginBatch(nil), true)
}

func (f *files) close() {
	for i, log := range f.logs {
		if f.logs[i] = nil; log != nil {
			_ = log.Close() // Nothing that is not durable has been answered.
		}
	}
}

// check fails if the files have been deleted or replaced.
func (f *files) check() error {
	for i, stamp := range stamps(f.FS, f.Dir) {
		if stamp.File != f.opened[i].File {
			return fmt.Errorf("%s was deleted or replaced", pathOf(f.Dir, uint64(i)))
		}
	}
	return nil
}

// nextGeneration is the one that the next batch will be in.
func (f *files) nextGeneration() uint64 { return f.number + uint64(flag(f.sealed)) }

// commit makes a batch durable, whose records have been added to the pieces. If that fills
// the file, the batch also takes the pieces that begin in the other file, and seals this one.
func (f *files) commit(batch []byte) error {
	if f.sealed {
		f.number, f.end = f.number+1, 0
	}
	full := f.end+int64(len(batch)) >= f.FileBytes
	if full {
		for _, replica := range slices.Sorted(maps.Keys(f.pieces)) {
			if h := f.pieces[replica]; len(h.Data) > 0 && h.since < f.number {
				batch, h.since = (&record{[]byte(replica), h.stream, true, h.Piece}).appendTo(batch), f.number
			}
		}
	}
	return f.write(batch, full)
}

func (f *files) write(batch []byte, seals bool) error {
	log, size, zeros := f.logs[f.number%2], &f.sizes[f.number%2], 0
	end := f.end + int64(len(batch))
	if end > *size && !seals {
		zeros = int(min(reserve, f.FileBytes))
	}
	f.finish(batch, f.end, seals)
	if err := AppendAndWait(f.Sched, log, batch, f.end, zeros); err != nil {
		// The page cache may show a batch that the disk does not have, and the next run must not build on it.
		for log.Truncate(f.end) != nil {
			f.Sched.Sleep(retryEvery)
		}
		return err
	}
	f.end, f.sealed, *size = end, seals, max(*size, end+int64(zeros))
	return nil
}

// AppendAndWait is Log.Append for a coroutine, and yields until the outcome is known.
func AppendAndWait(s sched.Scheduler, log disk.Log, p []byte, offset int64, reserve int) (err error) {
	var ended sched.Signal
	done := false
	log.Append(p, offset, reserve, func(outcome error) {
		err, done = outcome, true
		ended.Broadcast()
	})
	sched.Until(s, &ended, sched.Forever, func() bool { return done })
	return err
}

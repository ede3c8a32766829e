package simdb

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// store is one data-N directory: a log, a snapshot and the machine they build.
// A whole copy replaces it as one, so work that yields holds on to its store,
// and can't harm the next.
type store struct {
	log
	machine *machine
	// commit is the highest index known to have a write quorum.
	commit uint64
	// snapshot is the index that the snapshot file reaches.
	snapshot      uint64
	snapshotPrint *fingerprint
	snapshotCheck fileCheck
	// sinceSnapshot is the length of the entries applied since.
	sinceSnapshot int64
	// longSnapshot says that a snapshot of many steps is being written, which slows the log's syncs.
	longSnapshot bool
	// copies are being read, and need the entries that they have not yet sent.
	copies []*copyReader
}

func newStore(e *env, dir string) *store {
	return &store{log: log{env: e, dir: dir}, machine: newMachine(e.Sessions)}
}

// discard closes a store that nothing is to be read from again, and frees its memory.
func (st *store) discard() {
	st.machine.data.Release()
	st.close()
}

func (st *store) snapshotPath() string { return filepath.Join(st.dir, snapshotName) }

// open reads the directory. Entries after the snapshot wait for a Commit.
func (st *store) open() error {
	names, err := list(st.fs, st.dir)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		if err := st.claim(); err != nil {
			return err
		}
	}
	if slices.Contains(names, snapshotName) {
		if err := st.loadSnapshot(); err != nil {
			return fmt.Errorf("%s: %w", st.snapshotPath(), err)
		}
	}
	for _, name := range names {
		if strings.HasSuffix(name, draftSuffix) {
			if err := st.fs.Remove(filepath.Join(st.dir, name)); err != nil {
				return err
			}
		}
	}
	return st.recover(names)
}

func (st *store) loadSnapshot() error {
	load := st.newLoader()
	var last fingerprint
	var offset int64
	err := eachFrame(st.fs, st.snapshotPath(), func(frame []byte) error {
		last = fingerprintOf(offset, frame)
		offset += int64(len(frame))
		return load.take(frame)
	})
	if err == nil && !load.ended {
		err = corrupt("it has no end")
	}
	if err == nil {
		st.startFrom(load.history, last)
	}
	return err
}

// startFrom makes a snapshot that has been loaded into the machine all of the log.
func (st *store) startFrom(h history, last fingerprint) {
	st.history, st.durable = h, h.end
	st.commit, st.snapshot, st.snapshotPrint = h.end.Index, h.end.Index, &last
}

func (st *store) freeze() *image { return st.machine.freeze(st.until(st.machine.applied)) }

// A start takes no longer over one entry of the log than over keysPerEntry keys
// of a snapshot, but fewer than quickEntries take too little time to matter.
const keysPerEntry, quickEntries = 8, 1 << 20

// snapshotDue spaces snapshots by the size of the data, so that their cost for each
// write does not grow with it, and a start spends no longer on the log than on the snapshot.
func (st *store) snapshotDue() bool {
	data := st.machine.data
	return st.sinceSnapshot >= max(st.SnapshotBytes, data.Bytes()) ||
		st.machine.applied-st.snapshot >= uint64(max(quickEntries, data.Len()/keysPerEntry))
}

func (st *store) saveSnapshot() error {
	frozen, covered := st.freeze(), st.sinceSnapshot
	defer frozen.items.Close()
	defer func() { st.longSnapshot = false }()
	d := st.newDraft(st.snapshotPath())
	var frame []byte
	for paused := int64(0); !frozen.ended && d.err == nil; {
		frame, d.err = frozen.next(frame)
		if d.add(frame); d.size-paused >= stepBytes && !frozen.items.Behind() {
			paused, st.longSnapshot = d.size, true
			st.pause()
		}
	}
	if err := d.publish(); err != nil {
		return err
	}
	st.snapshot, st.snapshotPrint = frozen.end.Index, &d.last
	st.sinceSnapshot -= covered
	return nil
}

// maintain checks that the files are still there, snapshots and trims. One
// coroutine calls it.
func (st *store) maintain() error {
	if cap(st.flushing.frame) > keptFrame && !st.snapshotDue() && st.flushing.done == nil {
		st.flushing.frame = nil
	}
	if st.snapshotPrint != nil {
		if err := st.snapshotCheck.run(st.fs, st.snapshotPath(), *st.snapshotPrint); err != nil {
			return err
		}
	}
	if err := st.check(); err != nil {
		return err
	}
	if st.snapshotDue() {
		if err := st.saveSnapshot(); err != nil {
			return err
		}
	}
	unneeded := st.snapshot
	for _, c := range st.copies {
		unneeded = min(unneeded, c.sent)
	}
	st.trim(unneeded, max(st.RetainBytes, st.machine.data.Bytes()))
	return nil
}

package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"cellmend/internal/disk/disktest"
)

// follower appends one record at a time to a log on a real disk.
type follower struct {
	*testing.T
	*Log
	data []byte
	// ends has the start, and then the end of each record.
	ends []LSN
}

func newFollower(t *testing.T, d *disktest.Disk, records int) *follower {
	lengths := make([]int, records)
	for i := range lengths {
		lengths[i] = 20 + rand.N([]int{100, 200, 400, 12_000}[rand.N(40)/13])
	}
	f := &follower{T: t}
	f.data, f.ends = layOut(lengths)
	f.ends = slices.Insert(f.ends, 0, testStart)
	var err error
	f.Log, err = Create(filepath.Join(d.Dir, "log"), Files{Size: testSize}, testStart)
	f.check(errors.Join(err, SyncPath(d.Dir), f.next()))
	t.Cleanup(func() { f.Release() })
	return f
}

func (f *follower) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *follower) records() int { return slices.Index(f.ends, f.End()) }

func (f *follower) next() error {
	n := f.records()
	if n+1 == len(f.ends) {
		return errors.New("the test has no more records")
	}
	return f.AppendSynced(f.data[f.ends[n]-testStart:f.ends[n+1]-testStart], func() {})
}

// reopen checks that the log has at least so many records, and nothing but what was appended.
func (f *follower) reopen(atLeast int) {
	f.Helper()
	f.Release()
	log, err := Open(f.Dir, testSize, f.ends[1])
	f.check(err)
	f.Log = log
	f.compare(atLeast)
}

func (f *follower) compare(atLeast int) {
	f.Helper()
	got, err := f.Read(testStart, f.End())
	if f.check(err); f.records() < atLeast || !bytes.Equal(got, f.data[:f.End()-testStart]) {
		f.Fatalf("the log has %d records of %d that were acknowledged, or other bytes", f.records(), atLeast)
	}
}

func TestAcknowledgedRecordsSurvivePowerCuts(t *testing.T) {
	disktest.Each(t, func(t *testing.T, d *disktest.Disk) {
		f := newFollower(t, d, 20_000)
		for range 4 {
			acknowledged := f.records()
			acknowledged += d.CutUnderLoad(f.next)
			d.Restore()
			f.reopen(acknowledged)
			if rand.N(2) == 0 {
				f.check(errors.Join(f.Prepare(), f.Truncate(f.ends[max(1, f.records()-rand.N(3))])))
			}
		}
	})
}

func TestRecordsThatAreCutAreNotReadFromMemory(t *testing.T) {
	f := newFollower(t, disktest.New(t, "ext4"), 10)
	for f.records() < 9 {
		f.check(f.next())
		f.compare(0)
	}
	end := f.End()
	f.check(f.Truncate(f.ends[2]))
	if got, err := f.Read(f.ends[2], end); err != nil || len(TrimZeros(got)) > 0 {
		t.Errorf("%d bytes are left after the cut, with %v", len(TrimZeros(got)), err)
	}
}

func TestAFullDiskRefusesRecordsAndDamagesNothing(t *testing.T) {
	disktest.Each(t, func(t *testing.T, d *disktest.Disk) {
		f := newFollower(t, d, 5000)
		// With no spare, and after a start, appends land in holes.
		for f.End() < testStart+LSN(testSize) {
			f.check(f.next())
		}
		f.reopen(f.records())
		free := d.Fill()
		var err error
		for err == nil {
			err = f.next()
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrUnsynced) {
			t.Fatalf("a full disk gave %v", err)
		}
		free()
		f.check(errors.Join(f.next(), f.next()))
		f.reopen(f.records())
	})
}

func TestNoAppendIsBelievedAfterOneThatTheDiskFailed(t *testing.T) {
	d := disktest.New(t, "ext4")
	f := newFollower(t, d, 10)
	f.check(f.next())
	synced := f.Synced()
	d.Cut()
	if err := f.next(); !errors.Is(err, ErrUnsynced) || f.Synced() != synced || f.End() != synced {
		t.Errorf("it gave %v, and the log went from %s to %s", err, synced, f.End())
	}
}

// offerNext is next for a primary, whose followers read a record while it is being synced.
func (f *follower) offerNext() error {
	n := f.records()
	if n+1 == len(f.ends) {
		return errors.New("the test has no more records")
	}
	record := f.data[f.ends[n]-testStart : f.ends[n+1]-testStart]
	return f.AppendOffering(record, func() {
		// A read may fail once the power is off, but must never give anything else.
		if got, err := f.Read(f.ends[n], f.End()); err == nil && !bytes.Equal(got, record) {
			f.Errorf("record %d was offered before it could be read", n)
		}
	})
}

func TestOfferedRecordsCanBeReadAtOnceAndSurvivePowerCuts(t *testing.T) {
	disktest.Each(t, func(t *testing.T, d *disktest.Disk) {
		f := newFollower(t, d, 20_000)
		for range 4 {
			acknowledged := f.records()
			acknowledged += d.CutUnderLoad(f.offerNext)
			d.Restore()
			f.reopen(acknowledged)
		}
	})
}

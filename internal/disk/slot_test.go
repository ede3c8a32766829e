package disk_test

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"cellmend/internal/disk"
	"cellmend/internal/sched"
)

func TestASlotKeepsTheLastStoredValueThroughPowerLoss(t *testing.T) {
	for seed := range uint64(300) {
		w, d := sched.NewWorld(seed), disk.NewMemory()
		stored := 0
		for range 3 {
			p := w.NewProcess()
			p.Go(func() {
				slot, value, err := disk.OpenSlot(d.Mount(p), "/d/slot")
				found, _ := strconv.Atoi(string(bytes.TrimSpace(value)))
				if err != nil || found != stored && found != stored+1 {
					t.Errorf("seed %d: found %d (%v) after storing %d", seed, found, err, stored)
					return
				}
				for stored = found; slot.Store(fmt.Appendf(nil, "%100d", stored+1)) == nil; {
					stored++
				}
			})
			w.Run(time.Duration(w.Rand().IntN(2000)) * time.Microsecond)
			p.Stop()
			d.PowerLoss(w.Rand())
		}
		w.Close()
	}
}

func TestASlotWhoseMakerWasKilledKeepsLaterValuesThroughPowerLoss(t *testing.T) {
	for life := time.Duration(0); life < 4*time.Millisecond; life += 100 * time.Microsecond {
		w, d := sched.NewWorld(1), disk.NewMemory()
		d.SyncTime = time.Millisecond
		store := func(p *sched.Process, value string) {
			slot, _, err := disk.OpenSlot(d.Mount(p), "/d/slot")
			if err == nil {
				err = slot.Store([]byte(value))
			}
			if err != nil {
				t.Error(err)
			}
		}
		maker, next := w.NewProcess(), w.NewProcess()
		maker.Go(func() { store(maker, "first") })
		w.Run(life)
		maker.Stop()
		w.Do(next, func() {
			store(next, "second")
			d.PowerLoss(nil)
			if value, err := disk.ReadSlot(d.Mount(next), "/d/slot"); string(value) != "second" {
				t.Errorf("with the maker killed after %v: read %q, %v", life, value, err)
			}
		})
		w.Close()
	}
}

func TestASlotOnTheRealDisk(t *testing.T) {
	r, path := sched.NewReal(), filepath.Join(t.TempDir(), "slot")
	defer r.Stop()
	_ = r.Enter(func() {
		fsys := disk.NewOS(r)
		slot, value, err := disk.OpenSlot(fsys, path)
		if value != nil || err != nil {
			t.Fatalf("a missing file gave %q, %v", value, err)
		}
		if err := errors.Join(slot.Store([]byte("one")), slot.Store([]byte("two")), slot.Write([]byte("three"))); err != nil {
			t.Fatal(err)
		}
		if slot.Store(make([]byte, disk.MaxSlotValue+1)) == nil {
			t.Error("a value over the limit was taken")
		}
		if value, err := disk.ReadSlot(fsys, path); string(value) != "three" || err != nil {
			t.Errorf("read %q, %v", value, err)
		}
	})
}

func FuzzSlotNeverReturnsAValueThatWasNotStored(f *testing.F) {
	f.Add(uint16(3), []byte{1})
	f.Add(uint16(8200), []byte("overwritten header"))
	f.Fuzz(func(t *testing.T, offset uint16, junk []byte) {
		w, d := sched.NewWorld(1), disk.NewMemory()
		defer w.Close()
		p := w.NewProcess()
		w.Do(p, func() {
			slot, _, _ := disk.OpenSlot(d.Mount(p), "/slot")
			if err := errors.Join(slot.Store([]byte("old")), slot.Store([]byte("new"))); err != nil {
				t.Error(err)
			}
			d.Edit("/slot", func(content []byte) []byte {
				copy(content[int(offset)%len(content):], junk)
				return content
			})
			value, err := disk.ReadSlot(d.Mount(p), "/slot")
			if v := string(value); v != "old" && v != "new" && !errors.Is(err, disk.ErrCorrupt) {
				t.Errorf("read %q, %v", value, err)
			}
		})
	})
}

func TestAFlagIsSeenUntilItIsLowered(t *testing.T) {
	turns, dir := sched.NewReal(), t.TempDir()
	defer turns.Stop()
	fs := disk.NewOS(turns)
	lower, err := fs.Flag(dir)
	if err != nil {
		t.Fatal(err)
	}
	raised := fs.Flagged(dir)
	if lower(); !raised || fs.Flagged(dir) {
		t.Errorf("it was seen: %v; and once lowered: %v", raised, fs.Flagged(dir))
	}
}

func TestNotesNeverCostASlotItsLastStoredValue(t *testing.T) {
	for seed := range uint64(2000) {
		w, d := sched.NewWorld(seed), disk.NewMemory()
		stored, written := 0, 0
		for range 4 {
			p := w.NewProcess()
			p.Go(func() {
				slot, value, err := disk.OpenSlot(d.Mount(p), "/d/slot")
				if found, _ := strconv.Atoi(string(bytes.TrimSpace(value))); err != nil || found < stored {
					t.Errorf("seed %d: found %d (%v) after storing %d", seed, found, err, stored)
					return
				}
				for err == nil {
					written++
					if value = fmt.Appendf(nil, "%8000d", written); w.Rand().IntN(2) == 0 {
						err = slot.Note(value)
					} else if err = slot.Store(value); err == nil {
						stored = written
					}
				}
			})
			w.Run(time.Duration(w.Rand().IntN(1000)) * time.Microsecond)
			if p.Stop(); w.Rand().IntN(2) == 0 {
				d.PowerLoss(w.Rand())
			}
		}
		w.Close()
	}
}

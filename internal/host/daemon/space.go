package daemon

import (
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	// leastSpace is far less than any replica needs to be of use, so that for a new shard only a disk that is full is refused.
	leastSpace = 16 << 20
	// bookingLife ends the booking of a copy that never grew to its size.
	bookingLife = 6 * time.Hour
)

// bookings holds the space that has been promised to copies which may not have filled it yet, by replica.
type bookings struct {
	mu   sync.Mutex
	byID map[string]booking
}

type booking struct {
	bytes uint64
	made  time.Time
}

// BookSpace leaves a quarter of the copy's size over, for the log that it gathers meanwhile.
func (m *machine) BookSpace(id string, bytes uint64) (err error) {
	m.sched.Outside(func() {
		b := &m.bookings
		b.mu.Lock()
		defer b.mu.Unlock()
		var stat syscall.Statfs_t
		if syscall.Statfs(m.layout.Data, &stat) != nil || stat.Blocks == 0 {
			return // any other trouble with the disk shows when it is written to
		}
		free, needed := stat.Bavail*uint64(stat.Bsize), bytes+bytes/4+leastSpace
		delete(b.byID, id)
		maps.DeleteFunc(b.byID, func(_ string, old booking) bool { return time.Since(old.made) > bookingLife })
		promised := b.promised(func(string) (uint64, bool) { return 0, true })
		if free < needed+promised {
			promised = b.promised(m.spaceUsed) // this reads directories, so it is done only when space is short
		}
		if free < needed+promised {
			err = fmt.Errorf("%s has only %d MiB free, with %d MiB promised to other copies, and this replica needs %d MiB", m.layout.Data, free>>20, promised>>20, needed>>20)
			return
		}
		if b.byID == nil {
			b.byID = map[string]booking{}
		}
		b.byID[id] = booking{bytes, time.Now()}
	})
	return err
}

// promised adds up what the copies have yet to take, and forgets those that are whole or gone.
func (b *bookings) promised(used func(id string) (bytes uint64, placed bool)) (total uint64) {
	const timeToPlace = time.Minute
	for id, booked := range b.byID {
		if has, placed := used(id); has >= booked.bytes || !placed && time.Since(booked.made) > timeToPlace {
			delete(b.byID, id)
		} else {
			total += booked.bytes - has
		}
	}
	return total
}

func (m *machine) spaceUsed(id string) (bytes uint64, placed bool) {
	_ = filepath.WalkDir(m.layout.Dir(id), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil //nolint:nilerr // files come and go during a copy, and the rest still counts
		}
		if info, err := entry.Info(); err == nil {
			bytes, placed = bytes+uint64(info.Size()), placed || path == m.layout.PlacementFile(id)
		}
		return nil
	})
	return bytes, placed
}

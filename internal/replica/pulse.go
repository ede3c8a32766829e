package replica

import (
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"cellmend/internal/disk"
)

const (
	// pulseVouches is how long one replica's pulse stands for its neighbours' on the same device. Theirs fall on the same beat.
	pulseVouches = 200 * time.Millisecond
	// pulsePatience is how long they wait for it, before each tries the disk for itself.
	pulsePatience = 50 * time.Millisecond
)

// Pulses lets one sync show all of a node's replicas that a device works. Only a success is shared, so a replica learns of a
// stalled, full or failing disk from its own files, as it does alone. The zero value is ready.
type Pulses struct {
	mu     sync.Mutex
	latest map[uint64]*pulse
}

type pulse struct {
	began time.Time
	// sound is set before done is closed.
	sound bool
	done  chan struct{}
}

// join returns the device's present pulse, and whether the caller is the one to take it.
func (p *Pulses) join(device uint64) (_ *pulse, takes bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if latest := p.latest[device]; latest != nil && time.Since(latest.began) < pulseVouches {
		return latest, false
	}
	if p.latest == nil {
		p.latest = map[uint64]*pulse{}
	}
	p.latest[device] = &pulse{began: time.Now(), done: make(chan struct{})}
	return p.latest[device], true
}

func (p *pulse) vouches() bool {
	select {
	case <-p.done:
		return p.sound
	case <-time.After(pulsePatience):
		return false
	}
}

// pulsingFS is a replica's disk in a node.
type pulsingFS struct {
	disk.FS
	pulses  *Pulses
	outside func(func())
}

func (f pulsingFS) Open(path string) (disk.File, error) {
	file, err := f.FS.Open(path)
	if err != nil || filepath.Base(path) != disk.PulseFile {
		return file, err
	}
	return &pulseFile{File: file, fs: f, path: path}, nil
}

// pulseFile takes one write and then one sync, as disk.SyncByte makes them.
type pulseFile struct {
	disk.File
	fs   pulsingFS
	path string
	// taking is the pulse that others wait for, and vouched says that another's has done instead.
	taking           *pulse
	written, vouched bool
}

func (f *pulseFile) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.outside(func() {
		var stat syscall.Stat_t
		if syscall.Stat(f.path, &stat) != nil {
			return
		}
		if shared, takes := f.fs.pulses.join(stat.Dev); takes {
			f.taking = shared
		} else {
			f.vouched = shared.vouches()
		}
	})
	if f.vouched {
		return len(p), nil
	}
	n, err := f.File.WriteAt(p, offset)
	f.written = err == nil
	return n, err
}

func (f *pulseFile) Sync() error {
	if f.vouched {
		return nil
	}
	err := f.File.Sync()
	if f.taking != nil {
		f.taking.sound = f.written && err == nil
		close(f.taking.done)
		f.taking = nil
	}
	return err
}

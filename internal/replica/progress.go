package replica

import (
	"encoding/binary"
	"os"
	"time"

	"cellmend/internal/disk"
)

// progressEvery is how often a loading replica says how far it is. One that loads quicker never does.
const progressEvery = 200 * time.Millisecond

// progressFile lies beside the witness, so writing it never waits for a disk.
func progressFile(witnessPath string) string { return witnessPath + ".progress" }

// Progress returns how many bytes of its data a replica that does not listen yet
// has read. A frozen or spinning one reads none, whatever else its process does.
func Progress(witnessPath string) uint64 {
	count, _ := os.ReadFile(progressFile(witnessPath)) // none means no progress
	if len(count) != 8 {
		return 0
	}
	return binary.LittleEndian.Uint64(count)
}

// DropProgress forgets how far a replica got.
func DropProgress(witnessPath string) { _ = os.Remove(progressFile(witnessPath)) }

// Meter is a replica's disk, which counts what is read from it for Progress.
type Meter struct {
	disk.FS
	witnessPath string
	read        uint64
	told        time.Time
	stopped     bool
}

// NewMeter counts from 0 until Stop.
func NewMeter(files disk.FS, witnessPath string) *Meter {
	DropProgress(witnessPath)
	return &Meter{FS: files, witnessPath: witnessPath, told: time.Now()}
}

// Stop leaves the count as it is.
func (m *Meter) Stop() { m.stopped = true }

// Open implements disk.FS.
func (m *Meter) Open(path string) (disk.File, error) {
	file, err := m.FS.Open(path)
	if err != nil || m.stopped {
		return file, err
	}
	return meteredFile{file, m}, nil
}

func (m *Meter) add(bytes int) {
	if m.read += uint64(bytes); m.stopped || time.Since(m.told) < progressEvery {
		return
	}
	m.told = time.Now()
	// It is written in place, so that a reader never finds it empty. A failure only hides progress.
	if file, err := os.OpenFile(progressFile(m.witnessPath), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = file.Write(binary.LittleEndian.AppendUint64(nil, m.read))
		_ = file.Close()
	}
}

type meteredFile struct {
	disk.File
	meter *Meter
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	f.meter.add(n)
	return n, err
}

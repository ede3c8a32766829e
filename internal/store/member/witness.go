package member

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"

	"cellmend/internal/sched"
)

// A disk that was put back from an image looks sound. So a member notes in memory which files it runs on, and how far it
// has got. If that witness outlives the process and still fits the files, the member has forgotten nothing.

const (
	witnessDir   = "/dev/shm"
	witnessEvery = 100 * time.Millisecond
)

// logEnd is the term and index of a log's last entry.
type logEnd struct{ term, index uint64 }

// readLogEnd reads the log of a member that has data, and does not run.
func (m *member) readLogEnd() (logEnd, error) {
	dir := datadir.ToWALDir(m.dir())
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil || len(snapshots) == 0 {
		return logEnd{}, err
	}
	last := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), dir, last)
	if err != nil {
		return logEnd{}, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	if n := len(entries); n > 0 {
		return logEnd{entries[n-1].GetTerm(), entries[n-1].GetIndex()}, err
	}
	return logEnd{last.GetTerm(), last.GetIndex()}, err
}

// WitnessPath is the file whose loss tells a member that its machine has rebooted.
func (o Options) WitnessPath() string {
	dir, _ := filepath.Abs(filepath.Join(o.DataDir, o.Name)) // with no working directory the member does not start
	return filepath.Join(witnessDir, fmt.Sprintf("cellmend-store-%.12x", sha256.Sum256([]byte(dir))))
}

// filesID tells the directory of the member's log from any copy of it.
func (m *member) filesID() string {
	var found unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, datadir.ToWALDir(m.dir()), 0, unix.STATX_INO|unix.STATX_BTIME, &found) != nil {
		return "unknown"
	}
	return fmt.Sprintf("%d:%d:%d:%d.%d", found.Dev_major, found.Dev_minor, found.Ino, found.Btime.Sec, found.Btime.Nsec)
}

// openWitness refuses a file that another user has left at that path, since all may write in its directory.
func (m *member) openWitness(flags int) (*os.File, error) {
	file, err := os.OpenFile(m.WitnessPath(), flags|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	var found unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &found); err != nil || int(found.Uid) != os.Geteuid() {
		return nil, errors.Join(err, fmt.Errorf("%s is another user's", file.Name()), file.Close())
	}
	return file, nil
}

// witnessed reports whether the member has run on these very files since its machine booted, and they are no shorter now.
func (m *member) witnessed(end logEnd) bool {
	file, err := m.openWitness(os.O_RDONLY)
	if err != nil {
		return false
	}
	defer file.Close()
	var files string
	var applied uint64
	_, err = fmt.Fscan(file, &applied, &files)
	return err == nil && files == m.filesID() && applied <= end.index
}

// openedWitness is that of a running member. With no file it notes nothing, which only makes the next start a careful one.
type openedWitness struct {
	file    *os.File
	files   string
	applied uint64
}

func (m *member) beginWitness() *openedWitness {
	file, err := m.openWitness(os.O_WRONLY | os.O_CREATE | os.O_TRUNC)
	if err != nil {
		m.Log.Warn("this member can't keep a witness, so it will take each restart for a reboot", "error", err)
	}
	w := &openedWitness{file: file, files: m.filesID()}
	w.note()
	return w
}

func (w *openedWitness) note() {
	_, _ = w.file.WriteAt(fmt.Appendf(nil, "%20d %s\n", w.applied, w.files), 0) // a reader takes leading zeros for octal
}

// keep follows the server until ctx ends.
func (w *openedWitness) keep(ctx context.Context, server *etcdserver.EtcdServer) {
	defer w.file.Close()
	for more := true; more; {
		more = sched.Rest(ctx, witnessEvery)
		if applied := server.AppliedIndex(); applied > w.applied {
			w.applied = applied
			w.note()
		}
	}
}

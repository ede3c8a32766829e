package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cellmend/internal/postgres/wal"
)

// The backlog is what an adopted primary had yet to archive. It is older than every replica's log, so each sets it aside.

// maxSentBacklog bounds the bytes of a backlog that goes with a first chunk. A whole copy takes any number.
const maxSentBacklog = 256 << 20

// ErrLongBacklog means that the backlog can only be sent with a whole copy.
var ErrLongBacklog = errors.New("the archive's backlog is too long to send")

// CheckBacklog refuses while a running primary's queue is so long that, by its stop, its standbys might need a whole copy.
func CheckBacklog(pgdata string) error {
	files, size := os.DirFS(filepath.Join(pgdata, "pg_wal")), 0
	queued, _ := fs.Glob(files, "archive_status/*"+string(ready)) // the pattern is sound
	for _, status := range queued {
		content, _ := fs.ReadFile(files, strings.TrimSuffix(filepath.Base(status), string(ready))) // it may have been archived
		if size += len(wal.TrimZeros(content)); size > maxSentBacklog/2 {
			return fmt.Errorf("its WAL archive is over %d MiB behind, and must catch up first", maxSentBacklog/2>>20)
		}
	}
	return nil
}

// TakeQueue sets aside all that is queued in a stopped primary's data.
func (s *Aside) TakeQueue(data string) error {
	q := Queue{s.home, data}
	for _, status := range namesIn(s.home, q.statusDir()) {
		name, queued := strings.CutSuffix(status, string(ready))
		if present, err := q.holds(name); err != nil {
			return err
		} else if !queued || !present {
			continue
		}
		if err := s.put(name, func() ([]byte, error) { return s.home.ReadFile(q.path(name)) }); err != nil {
			return err
		}
		if err := q.Withdraw(name); err != nil {
			return err
		}
	}
	return nil
}

// Backlog returns the files, without the zeros at their ends, for a replica that begins its log from an adopted standby's data.
func (s *Aside) Backlog() (map[string][]byte, error) {
	files, size := map[string][]byte{}, 0
	err := s.each(func(name string, content []byte) error {
		files[name] = bytes.Clone(wal.TrimZeros(content))
		if size += len(files[name]); size > maxSentBacklog {
			return ErrLongBacklog
		}
		return nil
	})
	return files, err
}

// TakeBacklog sets aside what Backlog gave.
func (s *Aside) TakeBacklog(files map[string][]byte, size wal.SegmentSize) error {
	for name, content := range files {
		if name != filepath.Base(name) || len(content) > int(size) {
			return fmt.Errorf("%q is no file of the WAL", name)
		}
		if _, _, segment := size.ParseName(name); segment && !strings.HasSuffix(name, ".backup") {
			content = append(content, make([]byte, int(size)-len(content))...)
		}
		if err := s.put(name, func() ([]byte, error) { return content, nil }); err != nil {
			return err
		}
	}
	return nil
}

package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/wal"
)

const controlFile = "global/pg_control"

// As in a base backup, a copy has the transient directories empty, and leaves out the transient files.
var (
	transientDirs  = []string{"pg_wal", SlotsDir, "pg_dynshmem", "pg_notify", "pg_serial", "pg_snapshots", "pg_stat_tmp", "pg_subtrans"}
	transientFiles = []string{
		"postmaster.pid", optionsFile, promoteFile, labelFile, controlFile,
		"tablespace_map", "backup_manifest", "postgresql.auto.conf.tmp", "current_logfiles.tmp",
	}
)

// FileBackup is a base backup whose files are read directly, in any order and side by side. The server's own
// goes through one process, and can neither skip a block nor read one again.
type FileBackup struct {
	// Start is where its replay begins.
	Start wal.LSN

	dir  *Dir
	data string
	// pages is nil if their layout is unknown, and they can't be checked.
	pages *Files
	// The backup lasts as long as conn. One that has none has its label from the start.
	conn  *pgconn.PgConn
	label string
	// relationName matches the file of a relation. Its groups are a temporary one's mark, the number, the fork and the segment.
	relationName *regexp.Regexp

	// mu guards zeros, which has the pages of tables and indexes that were read as all zeros.
	mu    sync.Mutex
	zeros map[wal.File]wal.Blocks
}

func (l *Launcher) newFileBackup(ctx context.Context, data string) *FileBackup {
	pages, _ := l.OpenFiles(ctx, data)
	return &FileBackup{
		dir: l.Dir, data: data, pages: pages, zeros: map[wal.File]wal.Blocks{},
		relationName: regexp.MustCompile(`^(t\d+_)?(\d+)(_[a-z]+)?(?:\.(\d+))?$`),
	}
}

// BeginBackup has the running server of data begin one, with a checkpoint. It must be closed.
func (l *Launcher) BeginBackup(ctx context.Context, data string) (_ *FileBackup, err error) {
	b := l.newFileBackup(ctx, data)
	// A copy may take hours, so it leaves the clients' connections to them if it can.
	if b.conn, err = l.connector.Connect(ctx, Local+AsSender); Full(err) {
		b.conn, err = l.connector.Connect(ctx, Local)
	}
	if err != nil {
		return nil, err
	}
	row, err := Row(ctx, b.conn, "select pg_backup_start('cellmend', fast => true)")
	if err == nil {
		b.Start, err = wal.ParseLSN(row[0])
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

// BeginClosedBackup is BeginBackup for a standby that is consistent but takes no session. It does what the
// server would: it names the last restartpoint in a label. The control file, which is read last, says how far replay must go.
func (l *Launcher) BeginClosedBackup(ctx context.Context, data string, size wal.SegmentSize) (*FileBackup, error) {
	start, err := l.ReadStart(ctx, data)
	if err != nil {
		return nil, err
	}
	b := l.newFileBackup(ctx, data)
	b.Start = start.Redo
	b.label = fmt.Sprintf("START WAL LOCATION: %s (file %s)\nCHECKPOINT LOCATION: %s\nBACKUP METHOD: streamed\nBACKUP FROM: standby\n",
		start.Redo, wal.Files{Size: size, Timeline: start.Timeline}.Name(start.Redo), start.Checkpoint)
	return b, nil
}

// Close gives the backup up, unless it has ended.
func (b *FileBackup) Close() {
	if b.conn != nil {
		_ = b.conn.Conn().Close() // the server may be gone
	}
}

// End comes once all that List gave has been read. It adds the last two files.
func (b *FileBackup) End(ctx context.Context, add func(engine.CopyFile) error) error {
	control, err := b.readSteadily(controlFile)
	if err != nil {
		return err
	}
	if b.conn != nil {
		row, err := Row(ctx, b.conn, "select labelfile from pg_backup_stop(wait_for_archive => false)")
		if err != nil {
			return err
		}
		b.label = row[0]
	}
	return errors.Join(add(engine.FileOf(controlFile, control)), add(engine.FileOf(labelFile, []byte(b.label))))
}

// readSteadily reads a file that the server rewrites in place, so that one read may be torn.
func (b *FileBackup) readSteadily(name string) ([]byte, error) {
	for last := []byte(nil); ; {
		content, err := b.dir.ReadFile(path.Join(b.data, name))
		if err != nil || bytes.Equal(content, last) {
			return content, err
		}
		last = content
	}
}

// List adds the backup's files, by their names within the data. Replay makes up for whatever changes after it began.
func (b *FileBackup) List(add func(engine.CopyFile) error) error { return b.listDir(".", add) }

func (b *FileBackup) listDir(dir string, add func(engine.CopyFile) error) error {
	entries, err := fs.ReadDir(b.dir.FS(), path.Join(b.data, dir))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := path.Join(dir, entry.Name())
		switch {
		case temporary(entry.Name()) || slices.Contains(transientFiles, name) || b.outsideLog(name, entries):
		case dir == tablespacesDir && !entry.IsDir():
			err = errTablespaces
		case entry.IsDir() || slices.Contains(transientDirs, name):
			if err = add(engine.CopyFile{Name: name, Dir: true}); err == nil && !slices.Contains(transientDirs, name) {
				err = b.listDir(name, add)
			}
		case entry.Type().IsRegular():
			err = b.listFile(name, entry, add)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func temporary(name string) bool {
	return strings.HasPrefix(name, "pgsql_tmp") || strings.HasPrefix(name, "pg_internal.init")
}

// relationFile is what the name of a relation's file says.
type relationFile struct {
	temporary    bool
	number, fork string
	segment      uint32
}

func (b *FileBackup) parseRelation(name string) (_ relationFile, ok bool) {
	top, _, _ := strings.Cut(name, "/")
	part := b.relationName.FindStringSubmatch(path.Base(name))
	if part == nil || top != "base" && top != "global" && top != tablespacesDir {
		return relationFile{}, false
	}
	segment, _ := strconv.ParseUint(part[4], 10, 32) // the first has no number
	return relationFile{part[1] != "", part[2], part[3], uint32(segment)}, true
}

// outsideLog reports whether a file has the rows of a temporary or an unlogged relation, given all that its directory has.
func (b *FileBackup) outsideLog(name string, sorted []fs.DirEntry) bool {
	relation, ok := b.parseRelation(name)
	if !ok || relation.fork == initFork {
		return false
	}
	_, unlogged := slices.BinarySearchFunc(sorted, relation.number+initFork, func(e fs.DirEntry, name string) int {
		return strings.Compare(e.Name(), name)
	})
	return relation.temporary || unlogged
}

// largestWhole is the size up to which a file that is no relation's is read as it is listed. The
// server replaces some of those, such as postgresql.auto.conf, so a later read would not fit the listed size.
const largestWhole = 16 << 20

func (b *FileBackup) listFile(name string, entry fs.DirEntry, add func(engine.CopyFile) error) error {
	info, err := entry.Info()
	if err != nil {
		return err
	}
	relation, isRelation := b.parseRelation(name)
	if !isRelation && info.Size() <= largestWhole {
		content, err := b.dir.ReadFile(path.Join(b.data, name))
		if err != nil {
			return err
		}
		return add(engine.FileOf(name, content))
	}
	content := liveFile{backup: b, name: name, checked: isRelation && b.pages != nil && b.pages.checksums, segment: relation.segment}
	return add(engine.CopyFile{Name: name, Size: info.Size(), Content: content})
}

// liveFile is a file that the server may be changing.
type liveFile struct {
	backup *FileBackup
	name   string
	// checked says that it is that segment of a relation whose pages have checksums.
	checked bool
	segment uint32
}

// ReadAt fails for a page that is corrupt, as the server's own backup would. The copy might take the place of the last sound one.
func (f liveFile) ReadAt(into []byte, offset int64) (int, error) {
	if err := f.read(into, offset); err != nil {
		return 0, err
	}
	for at := 0; f.checked && at+PageSize <= len(into); at += PageSize {
		if err := f.checkPage(into[at:at+PageSize], offset+int64(at)); err != nil {
			return 0, err
		}
	}
	f.noteZeros(into, offset)
	return len(into), nil
}

func (f liveFile) noteZeros(pages []byte, offset int64) {
	b := f.backup
	file, ok := ParseFile(f.name)
	if !ok || !file.IsRelation() || b.pages == nil {
		return
	}
	for block := f.segment*b.pages.segmentPages + uint32(offset/PageSize); len(pages) >= PageSize; block, pages = block+1, pages[PageSize:] {
		if IsZeros(pages[:PageSize]) {
			b.mu.Lock()
			blocks := b.zeros[file]
			blocks.Add(wal.Run{From: block, To: block + 1})
			b.zeros[file] = blocks
			b.mu.Unlock()
		}
	}
}

// Zeros returns the pages that have been read as all zeros since the last call. No checksum tells whether those were ever used.
func (b *FileBackup) Zeros() (zeros map[wal.File]wal.Blocks) {
	b.mu.Lock()
	defer b.mu.Unlock()
	zeros, b.zeros = b.zeros, map[wal.File]wal.Blocks{}
	return zeros
}

// read gives zeros for what has been removed or cut off since it was listed. Replay will do so again.
func (f liveFile) read(into []byte, offset int64) error {
	n := 0
	file, err := f.backup.dir.Open(path.Join(f.backup.data, f.name))
	if err == nil {
		defer file.Close()
		n, err = file.ReadAt(into, offset)
	}
	if clear(into[n:]); errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// checkPage passes over a page that has changed since the backup began, since the log has all of it. Any other
// that fails is read again, ever later, since the server may have been half way through writing it.
func (f liveFile) checkPage(page []byte, offset int64) error {
	const longestPause = 256 * time.Millisecond
	b := f.backup
	block := f.segment*b.pages.segmentPages + uint32(offset/PageSize)
	for pause := time.Millisecond; PageLSN(page) < b.Start && !b.pages.Valid(page, block) && !IsZeros(page); pause *= 2 {
		if pause > longestPause {
			return fmt.Errorf("block %d fails its checksum", block)
		}
		time.Sleep(pause)
		if err := f.read(page, offset); err != nil {
			return err
		}
	}
	return nil
}

package rebuild

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/engine"
	"cellmend/internal/engine/fileset"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// OfferBackup gives a base backup under the name of the data's directory, and returns it once it has been read.
// A closed server is one that takes no session.
func (r *Rebuilder) OfferBackup(ctx context.Context, offer *fileset.Offer, closed bool) (*server.FileBackup, error) {
	var backup *server.FileBackup
	err := offer.While(ctx, func() (err error) {
		if r.passClones(ctx); closed || r.standbyHoldsLogins(ctx) {
			backup, err = r.opts.Home.BeginClosedBackup(ctx, r.opts.Data, r.opts.Replica.Snapshot().Log.Size)
		} else {
			backup, err = r.opts.Home.BeginBackup(ctx, r.opts.Data)
		}
		return err
	}, r.Advances())
	if err != nil {
		return nil, err
	}
	defer backup.Close()
	top := filepath.Base(r.opts.Data)
	add := func(file engine.CopyFile) error {
		file.Name = filepath.Join(top, file.Name)
		return offer.Add(file)
	}
	if err := cmp.Or(offer.AddDir(top), backup.List(add)); err != nil {
		return nil, err
	}
	if err := offer.AwaitTaken(); err != nil {
		return nil, err
	}
	return backup, backup.End(ctx, add)
}

// standbyHoldsLogins reports whether a login to a standby waits. Replay may have locked a catalog, for a transaction that only
// the next primary can end, and that primary may need this copy for its write quorum.
func (r *Rebuilder) standbyHoldsLogins(ctx context.Context) bool {
	const patience = 2 * time.Second
	if r.opts.Replica.Snapshot().Led {
		return false
	}
	limited, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := r.opts.Home.Connect(limited, server.Local+server.AsSender)
	if err == nil {
		_ = conn.Close(limited) // it has shown what it had to
	}
	return err != nil && (limited.Err() != nil || server.Blocked(err))
}

// Advances returns a test of whether this replica has got on since the last, or its server is at work on a checkpoint.
func (r *Rebuilder) Advances() func(context.Context) bool {
	last := r.progress()
	return func(ctx context.Context) bool {
		before := last
		last = r.progress()
		return last != before || r.isCheckpointing(ctx, server.Local, time.Second)
	}
}

// Extract unpacks a tar into a directory of the home.
func Extract(home *server.Dir, stream io.Reader, dir string) error {
	root, err := home.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	files := &extractor{root: root, page: make([]byte, wal.PageSize)}
	defer files.close()
	for in := tar.NewReader(stream); ; {
		header, err := in.Next()
		switch {
		case errors.Is(err, io.EOF):
			_, err = io.Copy(io.Discard, stream)
			return err
		case err != nil:
		case header.Typeflag == tar.TypeDir:
			err = root.MkdirAll(filepath.Clean(header.Name), 0o700)
		case header.Typeflag == tar.TypeReg:
			err = files.extract(header.Name, in)
		default:
			err = fmt.Errorf("%s is not a plain file: tablespaces are not supported", header.Name)
		}
		if err != nil {
			return err
		}
	}
}

// extractor writes a tar's files. Those of one directory come together, so it keeps that open.
type extractor struct {
	root, dir *os.Root
	dirName   string
	// page is as much as is written at once. A larger write makes large folios, which each later small write would dirty whole.
	page []byte
}

func (x *extractor) close() {
	if x.dir != nil {
		_ = x.dir.Close() // it was only read
	}
}

func (x *extractor) create(name string) (file *os.File, err error) {
	if dir := filepath.Dir(name); x.dir == nil || dir != x.dirName {
		x.close()
		if x.dir, err = x.root.OpenRoot(dir); err != nil {
			return nil, err
		}
		x.dirName = dir
	}
	return x.dir.OpenFile(filepath.Base(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
}

func (x *extractor) extract(name string, content io.Reader) error {
	file, err := x.create(name)
	if err != nil {
		return err
	}
	const stretch = 8 << 20
	for at, n := int64(0), int64(stretch); err == nil && n == stretch; at += n {
		// The disk starts on each stretch at once, so that the sync at the end is short.
		if n, err = io.CopyBuffer(struct{ io.Writer }{file}, io.LimitReader(content, stretch), x.page); n == stretch {
			_ = unix.SyncFileRange(int(file.Fd()), at, n, unix.SYNC_FILE_RANGE_WRITE) // that sync reports any failure
		}
	}
	return errors.Join(err, file.Close())
}

// Accept readies the data of a whole copy, of the cluster with that identifier, to be replayed from the log that came with it.
// Its files must be the server's, and on disk.
func (r *Rebuilder) Accept(ctx context.Context, data string, system uint64, log *wal.Log) error {
	if err := r.prepare(ctx, data, system, log); err != nil {
		return err
	}
	return r.checkClones(ctx, data, log, log.End())
}

// prepare makes copied data a standby that takes all its WAL from the log. It syncs only its own changes.
func (r *Rebuilder) prepare(ctx context.Context, data string, system uint64, log *wal.Log) error {
	// pg_rewind writes no label if it finds nothing to rewind.
	label, err := r.opts.Home.ReadFile(filepath.Join(data, "backup_label"))
	if err == nil {
		if start, err := server.BackupStart(label); err != nil || start < log.Start() {
			return errors.Join(fmt.Errorf("the data needs WAL from %s, and the log starts at %s", start, log.Start()), err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := r.opts.Home.MakeData(filepath.Join(data, "pg_wal")); err != nil {
		return err
	}
	return errors.Join(r.opts.Overrides.RestoreOverrides(ctx, data, system),
		r.opts.Home.Put(filepath.Join(data, "standby.signal"), nil), r.opts.Home.Sync(filepath.Join(data, "pg_wal")))
}

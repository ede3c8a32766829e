package rebuild

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

const (
	// stageBuffer is how much passes between two stages of a copy at once. Pipes join them, and each pass wakes a goroutine.
	stageBuffer = 256 << 10
	// CopyBuffer holds one of the guard's pieces, at each end of the network.
	CopyBuffer = 1 << 20
)

// WriteBackup writes a base backup under the name of the data's directory, and returns where its replay begins.
// That of a closed server, which takes no session, is read from its files.
func (r *Rebuilder) WriteBackup(ctx context.Context, out *tar.Writer, closed bool) (wal.LSN, error) {
	r.passClones(ctx)
	reader, writer := io.Pipe()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		gathered := bufio.NewWriterSize(writer, stageBuffer)
		if closed {
			err = r.opts.Home.BackupFiles(ctx, r.opts.Data, r.opts.Replica.Snapshot().Log.Size, gathered)
		} else {
			err = r.opts.Home.Backup(ctx, server.Local, gathered)
		}
		if err == nil {
			err = gathered.Flush()
		}
		writer.CloseWithError(err)
		return err
	})
	var label bytes.Buffer
	group.Go(func() error {
		defer reader.Close()
		buffer := make([]byte, stageBuffer)
		for in := tar.NewReader(bufio.NewReaderSize(reader, stageBuffer)); ; {
			header, err := in.Next()
			if errors.Is(err, io.EOF) {
				_, err = io.Copy(io.Discard, reader)
				return err
			}
			if err != nil {
				return err
			}
			var content io.Reader = in
			if header.Name == "backup_label" {
				content = io.TeeReader(in, &label)
			}
			name := filepath.Join(filepath.Base(r.opts.Data), header.Name)
			if err := out.WriteHeader(&tar.Header{Typeflag: header.Typeflag, Name: name, Size: header.Size}); err != nil {
				return err
			}
			if _, err := io.CopyBuffer(out, content, buffer); err != nil {
				return err
			}
		}
	})
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return server.BackupStart(label.Bytes())
}

// Extract unpacks a tar into a directory of the home. It calls next with the name of each entry before it takes that.
func Extract(home *server.Dir, stream io.Reader, dir string, next func(name string) error) error {
	root, err := home.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	files := &extractor{root: root, page: make([]byte, wal.PageSize)}
	defer files.close()
	for in := tar.NewReader(stream); ; {
		header, err := in.Next()
		if err == nil {
			err = next(header.Name)
		}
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

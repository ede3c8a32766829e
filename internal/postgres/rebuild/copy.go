package rebuild

import (
	"archive/tar"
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

// WriteBackup writes a base backup under the name of the data's directory, and returns where its replay begins.
// That of a closed server, which takes no session, is read from its files.
func (r *Rebuilder) WriteBackup(ctx context.Context, out *tar.Writer, closed bool) (wal.LSN, error) {
	r.passClones(ctx)
	reader, writer := io.Pipe()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		if closed {
			err = r.opts.Home.BackupFiles(ctx, r.opts.Data, r.opts.Replica.Snapshot().Log.Size, writer)
		} else {
			err = r.opts.Home.Backup(ctx, server.Local, writer)
		}
		writer.CloseWithError(err)
		return err
	})
	var label bytes.Buffer
	group.Go(func() error {
		defer reader.Close()
		for in := tar.NewReader(reader); ; {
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
			if _, err := io.Copy(out, content); err != nil {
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
			err = extractFile(root, header.Name, in)
		default:
			err = fmt.Errorf("%s is not a plain file: tablespaces are not supported", header.Name)
		}
		if err != nil {
			return err
		}
	}
}

func extractFile(root *os.Root, name string, content io.Reader) error {
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	const stretch = 8 << 20
	page := make([]byte, wal.PageSize) // as wal.Log.Prepare explains
	for at, n := int64(0), int64(stretch); err == nil && n == stretch; at += n {
		// The disk starts on each stretch at once, so that the sync at the end is short.
		if n, err = io.CopyBuffer(struct{ io.Writer }{file}, io.LimitReader(content, stretch), page); n == stretch {
			_ = unix.SyncFileRange(int(file.Fd()), at, n, unix.SYNC_FILE_RANGE_WRITE) // that sync reports any failure
		}
	}
	return errors.Join(err, file.Close())
}

// Accept readies the data of a whole copy, of the cluster with that identifier, to be replayed from the log that came with it.
func (r *Rebuilder) Accept(ctx context.Context, data string, system uint64, log *wal.Log) error {
	if err := errors.Join(r.opts.Home.Give(data), r.prepare(ctx, data, system, log)); err != nil {
		return err
	}
	return r.checkClones(ctx, data, log, log.End())
}

// prepare makes copied data a standby that takes all its WAL from the log.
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
		r.opts.Home.Put(filepath.Join(data, "standby.signal"), nil), r.opts.Home.SyncTree(data))
}

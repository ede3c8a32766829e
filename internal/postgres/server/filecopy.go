package server

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"cellmend/internal/postgres/wal"
)

const controlFile = "global/pg_control"

// As in a base backup, a copy has the transient directories empty, and leaves out the transient files.
var (
	transientDirs  = []string{"pg_wal", SlotsDir, "pg_dynshmem", "pg_notify", "pg_serial", "pg_snapshots", "pg_stat_tmp", "pg_subtrans"}
	transientFiles = []string{"postmaster.pid", optionsFile, promoteFile, labelFile, controlFile}
)

// BackupFiles is Backup for a standby that is consistent but takes no session. It does what the server would: it names the
// last restartpoint in a label, reads the files, and reads the control file last, which then says how far replay must go.
func (l *Launcher) BackupFiles(ctx context.Context, data string, size wal.SegmentSize, to io.Writer) error {
	start, err := l.ReadStart(ctx, data)
	if err != nil {
		return err
	}
	out := tar.NewWriter(to)
	put := func(name string, content []byte) error {
		return putEntry(out, name, int64(len(content)), bytes.NewReader(content))
	}
	label := fmt.Appendf(nil, "START WAL LOCATION: %s (file %s)\nCHECKPOINT LOCATION: %s\nBACKUP METHOD: streamed\nBACKUP FROM: standby\n",
		start.Redo, wal.Files{Size: size, Timeline: start.Timeline}.Name(start.Redo), start.Checkpoint)
	if err := put(labelFile, label); err != nil {
		return err
	}
	err = fs.WalkDir(l.FS(), data, func(file string, entry fs.DirEntry, err error) error {
		if err == nil && file != data {
			err = errors.Join(ctx.Err(), l.copyEntry(out, file, strings.TrimPrefix(file, data+"/"), entry))
		}
		switch {
		case errors.Is(err, fs.ErrNotExist) && file != data:
			return nil // replay has removed it, and will again
		case err == nil && entry.IsDir() && (slices.Contains(transientDirs, strings.TrimPrefix(file, data+"/")) || temporary(entry.Name())):
			return fs.SkipDir
		}
		return err
	})
	if err != nil {
		return err
	}
	// The server rewrites it in place, so a read may be torn.
	for last := []byte(nil); ; {
		control, err := l.ReadFile(path.Join(data, controlFile))
		if err != nil {
			return err
		}
		if bytes.Equal(control, last) {
			return errors.Join(put(controlFile, control), out.Close())
		}
		last = control
	}
}

func temporary(name string) bool {
	return strings.HasPrefix(name, "pgsql_tmp") || strings.HasPrefix(name, "pg_internal.init")
}

func (d *Dir) copyEntry(out *tar.Writer, file, name string, entry fs.DirEntry) error {
	switch {
	case temporary(entry.Name()) || slices.Contains(transientFiles, name):
		return nil
	case entry.IsDir():
		return out.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: name})
	case path.Dir(name) == tablespacesDir:
		return errTablespaces
	case !entry.Type().IsRegular():
		return nil
	}
	content, err := d.Open(file)
	if err != nil {
		return err
	}
	defer content.Close()
	info, err := content.Stat()
	if err != nil {
		return err
	}
	return putEntry(out, name, info.Size(), content)
}

// putEntry fills with zeros a file that replay has shortened meanwhile, and will again.
func putEntry(out *tar.Writer, name string, size int64, content io.Reader) error {
	if err := out.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: name, Size: size}); err != nil {
		return err
	}
	_, err := io.CopyN(out, io.MultiReader(content, zeros{}), size)
	return err
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
)

// ErrDamaged marks evidence that a server's data is at fault, and not its settings, programs or machine.
var ErrDamaged = errors.New("its data is damaged")

const mapFile = "pg_filenode.map"

// essentials are the files and directories that no server does without.
var essentials = [...]string{".", "PG_VERSION", "global", "global/pg_control", "global/" + mapFile, "base", "pg_wal", "pg_xact",
	"pg_multixact/offsets", "pg_multixact/members", "pg_subtrans", "pg_twophase", "pg_replslot", tablespacesDir, "pg_logical", "pg_notify"}

// CheckFiles returns ErrDamaged if data lacks one of the names, and fs.ErrPermission if its owner may not use one.
// With no names, it checks the essentials.
func (d *Dir) CheckFiles(data string, names ...string) error {
	if len(names) == 0 {
		names = essentials[:]
	}
	for _, name := range names {
		info, err := d.Lstat(filepath.Join(data, name))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%w: %s is missing", ErrDamaged, filepath.Join(filepath.Base(data), name))
		case err != nil:
			return err
		case info.Mode().Perm()&ownerMode(info) != ownerMode(info):
			return fmt.Errorf("%s has the mode %#o: %w", filepath.Join(filepath.Base(data), name), info.Mode().Perm(), fs.ErrPermission)
		}
	}
	return nil
}

// CheckDatabase is CheckFiles for a database's directory, and for the two files there that a login reads before any catalog.
func (d *Dir) CheckDatabase(data, dir string) error {
	version := filepath.Join(dir, "PG_VERSION")
	if err := d.CheckFiles(data, dir, filepath.Join(dir, mapFile), version); err != nil {
		return err
	}
	own, err := d.ReadFile(filepath.Join(data, version))
	if cluster := d.Version(data); err == nil && cluster != 0 && string(bytes.TrimSpace(own)) != strconv.Itoa(cluster) {
		return fmt.Errorf("%w: %s does not hold the cluster's version", ErrDamaged, filepath.Join(filepath.Base(data), version))
	}
	return errors.Join(err, d.CheckMap(data, dir))
}

// CheckMap returns ErrDamaged unless the file in dir that locates the catalogs has a right checksum, as in relmapper.c.
func (d *Dir) CheckMap(data, dir string) error {
	content, err := d.ReadFile(filepath.Join(data, dir, mapFile))
	if err != nil {
		return err
	}
	// The map has 62 entries up to version 15, and 64 after that.
	for _, entries := range []int{62, 64} {
		if end := 8 + 8*entries; len(content) >= end+4 && crc32.Checksum(content[:end], crc32.MakeTable(crc32.Castagnoli)) == binary.NativeEndian.Uint32(content[end:]) {
			return nil
		}
	}
	return fmt.Errorf("%w: %s is cut short, or its checksum is wrong", ErrDamaged, filepath.Join(filepath.Base(data), dir, mapFile))
}

func ownerMode(info fs.FileInfo) fs.FileMode {
	if info.IsDir() && info.Name() == tablespacesDir {
		return closedMode
	}
	if info.IsDir() {
		return 0o700
	}
	return 0o600
}

// RestoreModes lets the server use its own files again, and keeps others out of the directory, as it demands.
// Only what it made is changed: the directories, and the files in them.
func (d *Dir) RestoreModes(data string) error {
	return fs.WalkDir(d.FS(), data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil || !info.IsDir() && (!info.Mode().IsRegular() || filepath.Dir(path) == data && entry.Name() != "PG_VERSION") {
			return err
		}
		mode := info.Mode().Perm() | ownerMode(info)
		if path == data && mode != 0o750 {
			mode = 0o700
		}
		if mode == info.Mode().Perm() {
			return nil
		}
		return d.Chmod(path, mode)
	})
}

// Version returns the major version that made data, or 0 if that can't be told.
func (d *Dir) Version(data string) int {
	content, _ := d.ReadFile(filepath.Join(data, "PG_VERSION"))
	version, _ := strconv.Atoi(string(bytes.TrimSpace(content)))
	return version
}

// checkPrograms returns an error unless there are programs of the version that made data.
func (l *Launcher) checkPrograms(ctx context.Context, data string) error {
	made := l.Version(data)
	if made == 0 {
		return fmt.Errorf("%w: PG_VERSION holds no version", ErrDamaged)
	}
	return l.UseVersion(ctx, made)
}

// Diagnose says what is wrong with the programs or the data of a server that did not start, if its own files show that.
func (l *Launcher) Diagnose(ctx context.Context, data string) error {
	if err := l.CheckFiles(data); err != nil {
		return err
	}
	if err := l.checkPrograms(ctx, data); err != nil {
		return err
	}
	runtime.LockOSThread() // as in Run
	defer runtime.UnlockOSThread()
	// The program's messages are in English. Where it gives this one, and its exit status, depend on its version.
	out, _ := l.command(ctx, "pg_controldata", l.Arg(data)).CombinedOutput()
	if said := string(out); strings.Contains(said, "CRC checksum does not match") || strings.Contains(said, `pg_control": read `) {
		return fmt.Errorf("%w: global/pg_control is cut short, or its checksum is wrong", ErrDamaged)
	}
	return nil
}

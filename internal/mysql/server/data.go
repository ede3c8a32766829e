package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Size returns about how many bytes a directory holds. Files may come and go meanwhile.
func Size(dir string) (total uint64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil {
			total += uint64(info.Size())
		}
		return nil
	})
	return total
}

// OpenFiles returns how many of its tablespaces the server keeps open at most.
func (s *Session) OpenFiles(ctx context.Context) (limit int, err error) {
	err = s.db.QueryRowContext(ctx, "select @@global.innodb_open_files").Scan(&limit)
	return limit, err
}

// RemoveStraySchemas deletes the empty directories of databases that do not exist. A server that undoes a CREATE DATABASE
// may leave one, and then fails to apply that statement again.
func (p *Process) RemoveStraySchemas(ctx context.Context) error {
	schemas, err := p.column(ctx, "show databases")
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(p.opts.Data)
	for _, entry := range entries {
		if pattern := schemaPattern(entry.Name()); entry.IsDir() && pattern != nil && !slices.ContainsFunc(schemas, pattern.MatchString) {
			_ = os.Remove(filepath.Join(p.opts.Data, entry.Name())) // It stays if it is not empty.
		}
	}
	return err
}

// schemaPattern matches the name of any database that a directory may be for, or is nil if it is for none. In a file's name the server
// writes a character as @ and four hexadecimal digits, but most letters beyond ASCII as @ and two characters from a table of its own.
// It ends a name that Windows reserves with @@@.
func schemaPattern(dir string) *regexp.Regexp {
	if !regexp.MustCompile(`^[\w@]+$`).MatchString(dir) {
		return nil
	}
	pattern := regexp.MustCompile(`@([0-9a-f]{4})`).ReplaceAllString(strings.TrimSuffix(dir, "@@@"), `\x{$1}`)
	return regexp.MustCompile("^" + regexp.MustCompile(`@..`).ReplaceAllString(pattern, `[^[:ascii:]]`) + "$")
}

// Clone has the server write a consistent copy of its data to a new directory. It waits while any commit does.
// When ctx ends the clone is killed, and the call returns once the server has stopped writing.
func (s *Session) Clone(ctx context.Context, dir string) error {
	conn, err := s.db.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	var id uint64
	if err := conn.QueryRowContext(ctx, "select connection_id()").Scan(&id); err != nil {
		return err
	}
	unending, killed := context.WithoutCancel(ctx), make(chan error, 1)
	spare := context.AfterFunc(ctx, func() { killed <- s.Exec(unending, fmt.Sprint("kill query ", id)) })
	_, err = conn.ExecContext(unending, "clone local data directory ?", dir)
	if !spare() {
		return errors.Join(ctx.Err(), <-killed)
	} else if err != nil {
		return err
	}
	kept, err := s.askKept(ctx)
	if err != nil {
		return err
	}
	return storeKept(dir, kept)
}

// CopyStopped copies the data directory of a server that has been killed.
func CopyStopped(ctx context.Context, data, to string) error {
	lock, err := LockData(ctx, data)
	if err != nil {
		return err
	}
	defer lock.Close()
	return os.CopyFS(to, os.DirFS(data))
}

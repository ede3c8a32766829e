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

// RemoveStraySchemas deletes the empty directories of databases that do not exist. A server that undoes a CREATE DATABASE
// may leave one, and then fails to apply that statement again.
func (p *Process) RemoveStraySchemas(ctx context.Context) error {
	schemas, err := p.column(ctx, "show databases")
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(p.opts.Data)
	for _, entry := range entries {
		if name := entry.Name(); entry.IsDir() && name[0] != '#' && !slices.Contains(schemas, name) {
			if schema, known := p.schemaIn(ctx, name); known && !slices.Contains(schemas, schema) {
				_ = os.Remove(filepath.Join(p.opts.Data, name)) // It stays if it is not empty.
			}
		}
	}
	return err
}

// schemaIn returns the name of the database that a directory is for. The server spells most characters with an @.
func (s *Session) schemaIn(ctx context.Context, dir string) (schema string, known bool) {
	if !regexp.MustCompile(`^[\w@]+$`).MatchString(dir) {
		return "", false
	}
	if !strings.Contains(dir, "@") {
		return dir, true
	}
	row, err := s.row(ctx, "select convert(_filename'"+dir+"' using utf8mb4)")
	if err != nil {
		return "", false
	}
	return row[0], true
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
	}
	return err
}

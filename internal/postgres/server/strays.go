package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"golang.org/x/sync/errgroup"

	"cellmend/internal/postgres/wal"
)

// forks are the endings of a relation's files.
var forks = [...]string{"", "_fsm", "_vm", initFork}

// NewRelation is one that replay is about to make.
type NewRelation struct {
	File     wal.File
	Unlogged bool
}

// MakeWay durably empties every fork and segment that data has under the numbers of new relations. No server may be using those.
func (d *Dir) MakeWay(data string, relations []NewRelation, step func()) error {
	var group errgroup.Group
	group.SetLimit(parallelSyncs)
	for _, relation := range relations {
		for _, main := range d.placesOf(data, relation.File) {
			group.Go(func() error {
				defer step()
				return d.makeWay(main, relation.Unlogged)
			})
		}
	}
	return group.Wait()
}

// HasAnyFork reports whether data may have anything under a relation's number.
func (d *Dir) HasAnyFork(data string, file wal.File) bool {
	for _, main := range d.placesOf(data, file) {
		for _, fork := range forks {
			if _, err := d.Lstat(main + fork); !errors.Is(err, fs.ErrNotExist) {
				return true
			}
		}
	}
	return false
}

// placesOf returns where data would have a relation's main fork. A tablespace that has yet to be made has no such place.
func (d *Dir) placesOf(data string, file wal.File) (places []string) {
	files := Files{segmentPages: 1}
	if file.Space == defaultSpace || file.Space == globalSpace {
		return []string{path.Join(data, files.Name(wal.Page{File: file}))}
	}
	dirs, _ := fs.Glob(d.FS(), fmt.Sprintf("%s/%s/%d/PG_%d_*", data, spacesDir, file.Space, d.Version(data))) // the pattern is sound
	for _, dir := range dirs {
		files.spaceDir = path.Base(dir)
		places = append(places, path.Join(data, files.Name(wal.Page{File: file})))
	}
	return places
}

// makeWay leaves the files there, since the removal of a table's file counts as damage. Only one must go: an init fork has each start
// empty a logged table, and the server can't leave recovery while an unlogged table has a main fork.
func (d *Dir) makeWay(main string, unlogged bool) error {
	for _, fork := range forks {
		if err := d.emptyFork(main + fork); err != nil {
			return err
		}
	}
	misleading := main + initFork
	if unlogged {
		misleading = main
	}
	if err := d.Remove(misleading); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return d.Sync(path.Dir(main))
}

func (d *Dir) emptyFork(first string) error {
	for name, next := first, 1; ; name, next = fmt.Sprint(first, ".", next), next+1 {
		segment, err := d.OpenFile(name, os.O_RDWR|os.O_TRUNC, 0)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		if err := errors.Join(segment.Sync(), segment.Close()); err != nil {
			return err
		}
	}
}

package mysql

import (
	"errors"
	"os"
	"path/filepath"

	"cellmend/internal/disk"
	"cellmend/internal/mysql/home"
	"cellmend/internal/mysql/pages"
	"cellmend/internal/mysql/txlog"
	"cellmend/internal/shard"
)

// Seed implements engine.Engine. The first entry is a marker beside the adopted data if there is any, and else beside a new database.
func (e *Engine) Seed(term uint64) error {
	return e.change("making the first data", func() error {
		if e.currentLog() != nil {
			return errors.New("the log is not empty")
		}
		dir := home.Adopted
		_, err := os.Stat(e.home.Path(dir))
		if errors.Is(err, os.ErrNotExist) {
			dir, err = home.New, e.initialize()
		}
		if err = errors.Join(err, os.RemoveAll(e.home.Path(dir, home.Log))); err != nil {
			return err
		}
		log, err := txlog.Create(e.home.Path(dir, home.Log), e.logOptions(), txlog.History{})
		if err != nil {
			return err
		}
		defer log.Close()
		marker := txlog.Entry{Position: shard.Position{Term: term, Index: 1}}
		if err := errors.Join(log.Append(marker.AppendTo(nil)), disk.SyncTree(e.home.Path(dir))); err != nil {
			return err
		}
		return e.makeCurrent(dir)
	})
}

func (e *Engine) initialize() error {
	if err := errors.Join(os.RemoveAll(e.home.Path(home.New)), os.Mkdir(e.home.Path(home.New), 0o700)); err != nil {
		return err
	}
	return e.opts.Program.Initialize(e.life, e.home.Path(home.New, home.Data), e.opts.Password, e.settings.ForStart())
}

// makeCurrent puts a directory, which is on disk, in the place of the present data. The caller holds changing.
func (e *Engine) makeCurrent(dir string) error {
	if err := pages.Begin(e.note(filepath.Join(dir, home.MarksFile))); err != nil {
		return err
	}
	e.stopSupervision()
	return errors.Join(disk.ReplaceDir(e.home.Path(dir), e.home.Path(home.Current)), e.load())
}

package enginetest

import (
	"errors"
	"io"

	"cellmend/internal/engine"
	"cellmend/internal/shard"
)

// Copy gives an engine, whose turn the caller has, a whole copy of another's data, and returns where that ends.
// onSource runs a function with the other's turn.
func Copy(to, from engine.Engine, onSource func(func() error) error) (end shard.Position, err error) {
	var source engine.CopySource
	if err := errors.Join(to.DiscardCopy(), onSource(func() (err error) { source, err = from.GiveCopy(); return err })); err != nil {
		return end, err
	}
	defer func() { err = errors.Join(err, onSource(func() error { source.Close(); return nil })) }()
	target, err := to.TakeCopy()
	if err != nil {
		return end, err
	}
	defer target.Abort()
	for err == nil || errors.Is(err, engine.ErrNotYet) || errors.Is(err, engine.ErrBarrier) {
		var file engine.CopyFile
		if err = onSource(func() (err error) { file, err = source.Next(); return err }); err == nil {
			err = put(target.Incoming, file)
		}
	}
	if !errors.Is(err, engine.ErrEnd) {
		return end, err
	}
	if end, err = target.Seal(); err != nil {
		return end, err
	}
	return end, target.Finish()
}

func put(into engine.Tree, file engine.CopyFile) error {
	if file.Dir {
		return into.MakeDir(file.Name)
	}
	content := make([]byte, file.Size)
	if _, err := io.ReadFull(io.NewSectionReader(file.Content, 0, file.Size), content); err != nil {
		return err
	}
	return into.WriteAt(file.Name, content, 0)
}

package fileset

import (
	"os"
	"path/filepath"

	"cellmend/internal/engine"
)

// OrIn returns a reader that looks in another data directory for what d lacks. The files have the path sub there. If dataDir is empty, it returns d.
func (d *Dir) OrIn(dataDir, sub string) engine.TreeReader {
	if dataDir == "" {
		return d
	}
	return either{d, &Dir{Sched: d.Sched, Open: func() (*os.Root, error) { return os.OpenRoot(filepath.Join(dataDir, sub)) }}}
}

type either struct{ first, second engine.TreeReader }

// ReadAt implements engine.TreeReader.
func (e either) ReadAt(name string, into []byte, offset int64) int {
	if n := e.first.ReadAt(name, into, offset); n > 0 {
		return n
	}
	return e.second.ReadAt(name, into, offset)
}

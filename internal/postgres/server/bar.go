package server

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
)

// A promotion overwrites pages that no log can bring back, so only the guard's may go ahead. Its first lasting step is to make the new timeline's
// segment, as a draft that is named after the startup process. With a directory in that place the server exits instead, and its data is a standby's still.
const draftPrefix = "pg_wal/xlogtemp."

// bar is the state of one server's directory.
type bar struct {
	mu sync.Mutex
	// settled says that it has been made, or never may be.
	settled bool
}

// BarPromotion makes a promotion fail unless Promote asks for it. It does nothing until Recovery has found the startup process, and is not for use during that call.
func (p *Process) BarPromotion() error {
	p.bar.mu.Lock()
	defer p.bar.mu.Unlock()
	if p.bar.settled || p.startup == 0 {
		return nil
	}
	p.bar.settled = true
	return p.home.MakeData(filepath.Join(p.data, fmt.Sprint(draftPrefix, p.startup)))
}

// AllowPromotion undoes BarPromotion for good. A primary's recovery needs that too, since it may make a segment as it ends.
func (p *Process) AllowPromotion() error {
	p.bar.mu.Lock()
	defer p.bar.mu.Unlock()
	p.bar.settled = true
	return p.home.RemoveBars(p.data)
}

// RemoveBars undoes BarPromotion. A later process with the same id could make no segment.
func (d *Dir) RemoveBars(data string) error {
	names, err := fs.Glob(d.FS(), filepath.Join(data, draftPrefix+"*"))
	for _, name := range names {
		// A file is the draft of a WAL receiver, which may be writing it.
		if info, gone := d.Lstat(name); gone == nil && info.IsDir() {
			err = errors.Join(err, d.RemoveAll(name))
		}
	}
	return err
}

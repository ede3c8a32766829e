package server

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// spillDir has the temporary files of statements. A parallel one's are in a directory of its leader's.
const spillDir = "base/pgsql_tmp"

// Spills returns how many bytes of temporary files each of the server's processes has, by its ID.
func (d *Dir) Spills(data string) map[int]uint64 {
	bytes := map[int]uint64{}
	// Files come and go meanwhile, so errors are passed over.
	_ = fs.WalkDir(os.DirFS(d.Path(filepath.Join(data, spillDir))), ".", func(name string, entry fs.DirEntry, _ error) error {
		var owner int
		if _, err := fmt.Sscanf(name, "pgsql_tmp%d.", &owner); err == nil {
			if info, err := entry.Info(); err == nil {
				bytes[owner] += uint64(info.Size())
			}
		}
		return nil
	})
	return bytes
}

// CancelStatement does what pg_cancel_backend does, with no session. It reports whether the process is one of the server's that serve clients.
func (p *Process) CancelStatement(backend int) bool {
	_, serving := p.children()
	return slices.Contains(serving, backend) && p.signal(backend, syscall.SIGINT)
}

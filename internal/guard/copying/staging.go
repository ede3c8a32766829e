package copying

import (
	"fmt"
	"path"
	"path/filepath"

	"cellmend/internal/engine"
)

// staging brings the directory that takes a copy to the content of the copy's list. Its methods yield.
type staging struct {
	incoming engine.Tree
	present  engine.TreeReader
	// listed has the size of each file so far, and isDir for each directory.
	listed map[string]int64
}

const isDir = -1

func sizeOf(file engine.CopyFile) int64 {
	if file.Dir {
		return isDir
	}
	return file.Size
}

// expect takes the next entry of the list. It makes one that has no blocks.
func (s *staging) expect(file engine.CopyFile) error {
	if _, twice := s.listed[file.Name]; twice || !filepath.IsLocal(file.Name) || path.Clean(file.Name) != file.Name || file.Size < 0 {
		return fmt.Errorf("the copy can't have the file %q", file.Name)
	}
	switch s.listed[file.Name] = sizeOf(file); {
	case file.Dir:
		return s.incoming.MakeDir(file.Name)
	case file.Size == 0:
		return s.incoming.WriteAt(file.Name, nil, 0)
	}
	return nil
}

// load fills the extents with the replica's best guess at them. It reports whether it has any,
// and for each extent whether the incoming file has just those bytes already.
func (s *staging) load(extents []extent) (inPlace []bool, found bool) {
	inPlace = make([]bool, len(extents))
	lengths := make([]int, len(extents))
	for i, e := range extents {
		n := s.incoming.ReadAt(e.file.Name, e.data, e.offset)
		// An interrupted copy leaves holes, since its runs end in any order.
		if allZeros(e.data[:n]) {
			n = 0
		}
		if inPlace[i] = n == len(e.data); n == 0 && s.present != nil {
			n = s.present.ReadAt(e.file.Name, e.data, e.offset)
		}
		lengths[i], found = n, found || n > 0
	}
	for i, e := range extents {
		if found {
			clear(e.data[lengths[i]:])
			clear(e.padding)
		}
	}
	return inPlace, found
}

// store writes the extents, whose blocks are of these kinds, but for those that were in place and have not changed.
func (s *staging) store(extents []extent, inPlace []bool, kinds []byte) error {
	for i, e := range extents {
		blocks := (len(e.data) + len(e.padding)) / blockBytes
		if !inPlace[i] || count(kinds[:blocks], sameBlock) < blocks {
			if err := s.incoming.WriteAt(e.file.Name, e.data, e.offset); err != nil {
				return err
			}
		}
		kinds = kinds[blocks:]
	}
	return nil
}

// conclude removes all that an earlier copy left and this one lacks, and checks that every listed file is there.
func (s *staging) conclude(advanced func()) error {
	found, err := s.prune(".", advanced)
	if err == nil && found != len(s.listed) {
		err = fmt.Errorf("%d of the copy's %d files were removed as it arrived", len(s.listed)-found, len(s.listed))
	}
	return err
}

func (s *staging) prune(dir string, advanced func()) (found int, err error) {
	files, err := s.incoming.List(dir)
	if err != nil {
		return 0, err
	}
	for _, file := range files {
		size, listed := s.listed[file.Name]
		within := 0
		switch advanced(); {
		case !listed:
			err = s.incoming.Remove(file.Name)
		case file.Dir != (size == isDir) || sizeOf(file) < size:
			err = fmt.Errorf("the copy's %s was changed as it arrived", file.Name)
		case file.Dir:
			within, err = s.prune(file.Name, advanced)
		case file.Size > size:
			err = s.incoming.Truncate(file.Name, size)
		}
		if err != nil {
			return 0, err
		}
		if listed {
			found += 1 + within
		}
	}
	return found, nil
}

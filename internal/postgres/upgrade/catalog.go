package upgrade

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/klauspost/compress/zstd"

	"cellmend/api"
	"cellmend/internal/postgres/rebuild"
)

// Two runs of pg_upgrade make different catalogs, so only one member runs it. What that member sends is here called the catalog:
// a compressed tar of all the new cluster's files but those which pg_upgrade has linked to the old cluster's. Each other member has
// those already, since it has replayed the same log to the same end. PostgreSQL's manual upgrades standbys in the same way, by rsync.

const (
	catalogFile = "catalog"
	// linkedFile is the last in the tar. It has a line for each relation that is left out.
	linkedFile = "cellmend_linked"
	pieceSize  = 512 << 10
)

// relationFile matches the files that pg_upgrade links. Its group is the name of the relation's first.
var relationFile = regexp.MustCompile(`^(base/\d+/\d+)(?:_fsm|_vm)?(?:\.\d+)?$`)

// eachEntry walks a data directory, and gives the names within it.
func (a *attempt) eachEntry(data string, visit func(name string, info fs.FileInfo) error) error {
	return fs.WalkDir(a.home.FS(), data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == data {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return visit(strings.TrimPrefix(path, data+"/"), info)
	})
}

func (a *attempt) offerCatalog() error {
	a.progress.Begin("packing the new catalog")
	file, err := a.home.OpenFile(catalogFile, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	packed, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	if err := errors.Join(a.pack(tar.NewWriter(packed)), packed.Close()); err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	a.update(func(s *state) { s.catalogBytes, s.catalogWhole = uint64(size), err == nil })
	return err
}

func (a *attempt) pack(out *tar.Writer) error {
	var linked strings.Builder
	add := func(name string, size int64, content io.Reader) error {
		err := out.WriteHeader(&tar.Header{Name: name, Size: size})
		if err == nil {
			_, err = io.Copy(out, content)
		}
		return err
	}
	err := a.eachEntry(resultData, func(name string, info fs.FileInfo) error {
		if info.IsDir() {
			return out.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: name})
		}
		relation := relationFile.FindStringSubmatch(name)
		if old, err := a.home.Stat(filepath.Join(stagedData, name)); relation != nil && err == nil && os.SameFile(old, info) {
			if relation[1] == name {
				linked.WriteString(name + "\n")
			}
			return nil
		}
		file, err := a.home.Open(filepath.Join(resultData, name))
		if err != nil {
			return err
		}
		defer file.Close()
		return add(name, info.Size(), file)
	})
	return errors.Join(err, add(linkedFile, int64(linked.Len()), strings.NewReader(linked.String())), out.Close())
}

// takeCatalog waits for the source's, and adds this replica's own tables to it.
func (a *attempt) takeCatalog(ctx context.Context) error {
	a.progress.Begin("waiting for the new catalog")
	if err := a.home.MakeData(resultData); err != nil {
		return err
	}
	if err := until(ctx, func() (bool, error) { return a.look().catalogWhole, nil }); err != nil {
		return err
	}
	file, err := a.home.Open(catalogFile)
	if err != nil {
		return err
	}
	defer file.Close()
	unpacked, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer unpacked.Close()
	if err := rebuild.Extract(a.home.Dir, unpacked, resultData); err != nil {
		return err
	}
	if err := a.linkTables(); err != nil {
		return err
	}
	return a.carryFiles()
}

func (a *attempt) linkTables() error {
	list := filepath.Join(resultData, linkedFile)
	names, err := a.home.ReadFile(list)
	if err != nil {
		return err
	}
	wanted, found := map[string]bool{}, 0
	for name := range strings.FieldsSeq(string(names)) {
		wanted[name] = true
	}
	err = a.eachEntry(stagedData, func(name string, _ fs.FileInfo) error {
		relation := relationFile.FindStringSubmatch(name)
		if relation == nil || !wanted[relation[1]] {
			return nil
		}
		if relation[1] == name {
			found++
		}
		return a.home.Link(filepath.Join(stagedData, name), filepath.Join(resultData, name))
	})
	if err == nil && found < len(wanted) {
		err = fmt.Errorf("its copy lacks %d of the relations that the primary has", len(wanted)-found)
	}
	return errors.Join(err, a.home.Remove(list))
}

// Piece returns a part of the catalog that this replica has converted in a term. Another member may ask before this one has its order.
func (u *Upgrader) Piece(request *api.CatalogRequest) (*api.CatalogPiece, error) {
	piece := new(api.CatalogPiece)
	err := u.withFiles(request.GetTerm(), func(a *attempt, now state) error {
		from := min(request.GetOffset(), now.catalogBytes)
		if !now.catalogWhole {
			return nil
		}
		file, err := a.home.Open(catalogFile)
		if err != nil {
			return err
		}
		defer file.Close()
		piece.Data, piece.Last = make([]byte, min(pieceSize, now.catalogBytes-from)), from+pieceSize >= now.catalogBytes
		_, err = file.ReadAt(piece.Data, int64(from))
		return err
	})
	if errors.Is(err, errNotStaged) {
		err = nil
	}
	return piece, err
}

// WantedPiece returns where the next piece begins, and whether the attempt that has a term's order lacks any.
func (u *Upgrader) WantedPiece(term uint64) (offset uint64, wanted bool) {
	_ = u.withFiles(term, func(_ *attempt, now state) error { // with no attempt, none is wanted
		offset, wanted = now.catalogBytes, now.staged && !now.order.Source && !now.catalogWhole
		return nil
	})
	return offset, wanted
}

// TakePiece adds a piece to the catalog, unless it has that one already.
func (u *Upgrader) TakePiece(term, offset uint64, piece *api.CatalogPiece) error {
	return u.withFiles(term, func(a *attempt, now state) error {
		if offset != now.catalogBytes || now.catalogWhole {
			return nil
		}
		file, err := a.home.OpenFile(catalogFile, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		n, err := file.WriteAt(piece.GetData(), int64(offset))
		if err = errors.Join(err, file.Close()); err == nil {
			a.update(func(s *state) { s.catalogBytes, s.catalogWhole = offset+uint64(n), piece.GetLast() })
		}
		return err
	})
}

// withFiles calls use for the attempt that has a term's order, whose files stay meanwhile.
func (u *Upgrader) withFiles(term uint64, use func(*attempt, state) error) error {
	u.stepping.Lock()
	defer u.stepping.Unlock()
	a := u.attempt
	if a == nil || !u.copying.Running() || term == 0 || a.look().order.Term != term {
		return errNotStaged
	}
	a.files.Lock()
	defer a.files.Unlock()
	return use(a, a.look())
}

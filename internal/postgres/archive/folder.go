package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/internal/archivecmd"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// A folder at the same path on two machines need not be the same folder, and then a failover would split the archive.
// So the first primary to use a folder puts a marker there, which is an empty file named for the cluster, and says so in
// the mark. From then on a replica archives only into a folder that has the marker.

// markerPrefix begins a marker's name. The cluster's system identifier follows.
const markerPrefix = "cellmend-cluster-"

// renewAfter is the age at which a primary writes its marker anew, so that no rule which deletes old files takes it.
const renewAfter = 10 * time.Minute

var (
	errFolderSilent = errors.New("the WAL archive's folder does not answer")
	errAbsent       = errors.New("the folder has no such file")
)

func (l Log) markerIn(folder string) string {
	return filepath.Join(folder, fmt.Sprint(markerPrefix, l.System))
}

// checkFolder refuses a folder that is not the shard's. A primary makes a new one the shard's, if it is sure to be meant as that.
func (a *Archive) checkFolder(ctx context.Context, folder string, declared bool) error {
	l := a.replica.Log()
	marker := l.markerIn(folder)
	var mark Mark
	var found bool
	a.locked(func() { mark, found = a.mark, a.term.folderFound })
	// A replica's own setting does not show that the archive is to move, unless that has changed while it led.
	isNew := mark.Folder == "" || mark.Folder != folder && (declared || found)
	leads := l.Leading && mark.Kept()
	if isNew && !leads {
		return nil
	}
	err := a.inFolder(ctx, func() error {
		info, err := os.Stat(marker)
		switch {
		case err == nil && leads && time.Since(info.ModTime()) > renewAfter:
			_ = unix.Utimes(marker, nil) // one that another user has made serves as well
			return nil
		case !errors.Is(err, fs.ErrNotExist):
			return err
		case isNew:
			return putMarker(marker)
		}
		return fmt.Errorf("%s is not the folder that the shard has archived to, since it has no file %s: mount the folder that all "+
			"replicas share there. If this is that folder, or the archive is to move here, create that file", folder, filepath.Base(marker))
	})
	if err == nil && leads {
		err = a.inFolder(ctx, func() error { return a.checkSeen(folder) })
	}
	if err == nil && leads {
		a.noteFolder(folder)
	}
	return err
}

// checkRepositorySeen refuses a primary's archiving into a declared repository, if its server has another folder at that path.
func (a *Archive) checkRepositorySeen(ctx context.Context, method archivecmd.Method, declared []string) error {
	plan, _ := backupplan.In(declared) // the backups report a plan that can't be read
	if plan == nil || !plan.InFolder() || !a.replica.Log().Leading || archivecmd.Of(archivecmd.ByName(declared)) != method {
		return nil
	}
	return a.inFolder(ctx, func() error {
		// The shard's own folder is missing before its first backup, and on an empty volume that has been mounted over it.
		for folder := plan.Repository["path"]; ; folder = filepath.Dir(folder) {
			if _, err := os.Stat(folder); !errors.Is(err, fs.ErrNotExist) {
				return a.checkSeen(folder)
			}
		}
	})
}

// walgFolder returns the folder into which a call of WAL-G would archive from this machine, if it has one.
func (a *Archive) walgFolder(ctx context.Context, method archivecmd.Method) (string, error) {
	var folder string
	err := a.inFolder(ctx, func() (err error) {
		folder, err = method.WALGFolder(os.DirFS("/"), a.home.UserHome())
		return err
	})
	if err != nil {
		return "", err
	}
	return folder, nil
}

func putMarker(marker string) error {
	folder := filepath.Dir(marker)
	if others, _ := fs.Glob(os.DirFS(folder), markerPrefix+"*"); len(others) > 0 { // the pattern is sound
		return fmt.Errorf("%s is another cluster's archive, as its file %s shows: give this shard a folder of its own", folder, others[0])
	}
	if err := os.WriteFile(marker, nil, 0o644); err != nil {
		return fmt.Errorf("mount or make the archive's folder, and let the server's user write to it: %w", err)
	}
	return wal.SyncPath(folder)
}

// noteFolder has the mark name a folder in which a primary has found the marker.
func (a *Archive) noteFolder(folder string) {
	l := a.replica.Log()
	a.locked(func() {
		if a.term.folderFound = true; a.mark.Folder != folder {
			a.mark.Folder, a.term.folderAt, a.term.unpublished = folder, l.End, true
		}
	})
}

// complete makes sure of a file that a shell command has been run for, and reports whether the folder has it. Such a command need not sync
// its copy, may refuse or accept half a file that a dead primary has left, and may report success though its copy has failed.
// A file that it has refused, and that the folder lacks, is left to it.
func (a *Archive) complete(ctx context.Context, name string, accepted bool, read func() ([]byte, error)) (stored bool, err error) {
	var method archivecmd.Method
	var spared bool
	if a.locked(func() { method, spared = a.cleared, a.mark.Spared == digest(a.cleared) }); spared {
		return false, a.completeSpared(ctx, method, name, read)
	} else if method.Kind != archivecmd.Copy {
		return false, nil
	}
	content, err := read()
	if err != nil {
		return false, err
	}
	marker := a.replica.Log().markerIn(method.Folder)
	a.locked(func() { a.term.completingSince = time.Now() })
	defer a.locked(func() { a.term.completingSince = time.Time{} })
	err = a.inFolder(ctx, func() error {
		if _, err := os.Lstat(filepath.Join(method.Folder, name)); !accepted && errors.Is(err, fs.ErrNotExist) {
			return errAbsent
		}
		if _, err := os.Stat(marker); err != nil {
			return err
		}
		return Store(method.Folder, name, content)
	})
	if errors.Is(err, errAbsent) {
		return false, nil
	}
	return err == nil, err
}

// inFolder uses the archive's folder with the server's rights.
// A mount that hangs can't be interrupted, so the use is left behind once ctx ends.
func (a *Archive) inFolder(ctx context.Context, use func() error) error {
	select {
	case a.folderTurn <- struct{}{}:
	case <-ctx.Done():
		return errFolderSilent
	}
	result := make(chan error, 1)
	go sched.Apart(func() {
		defer func() { <-a.folderTurn }()
		result <- a.home.AsServer(use)
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errFolderSilent
	}
}

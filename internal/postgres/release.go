package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// Released says what Release left in the data directory.
type Released struct {
	// Untouched says that an adoption was given up before it moved anything.
	Untouched bool
	// Primary says that it starts as one. Term is the last in its log, or 0 if it never had one.
	Primary bool
	Term    uint64
	// Role says that the cluster has the guard's role, which only its primary can drop.
	Role bool
}

// Release moves a stopped replica's data to pgdata, as a plain data directory,
// and leaves the replica empty. It also undoes an adoption that was not finished.
func Release(programs, replicaDir, pgdata string) (Released, error) {
	var released Released
	dir := filepath.Join(replicaDir, homeDir)
	if _, err := os.Stat(dir); err != nil {
		return released, fmt.Errorf("%s holds no PostgreSQL data: %w", replicaDir, err)
	}
	home, err := server.OpenHome(dir, programs)
	if err != nil {
		return released, err
	}
	defer home.Close()
	from := current
	if book, err := readLedger(home, current); err == nil {
		if book.Data != sound {
			return released, errors.New("this replica's data is being rebuilt: make its standby with pg_basebackup instead")
		}
		released = Released{Primary: book.Led, Term: book.Eras[len(book.Eras)-1].Term, Role: true}
	} else if plan, _ := readAdoptionPlan(home); plan == nil || !errors.Is(err, fs.ErrNotExist) {
		return released, fmt.Errorf("%s holds no PostgreSQL data that can be released: %w", replicaDir, err)
	} else if _, err := home.Stat(adoptedData); errors.Is(err, fs.ErrNotExist) {
		return Released{Untouched: true, Role: plan.Secret != "" || plan.HadRole}, home.RemoveAll(adopted)
	} else {
		from, released = adopted, Released{Primary: !plan.Standby, Role: true}
	}
	if _, err := os.Lstat(pgdata); !errors.Is(err, fs.ErrNotExist) {
		return released, fmt.Errorf("%s exists already", pgdata)
	}
	data := filepath.Join(from, dataDir)
	if released.Primary {
		err = home.RemoveAll(filepath.Join(data, standbyFile))
	}
	if err := errors.Join(err, home.Disown(data)); err != nil {
		return released, err
	}
	if err := os.Rename(home.Path(data), pgdata); err != nil {
		return released, errors.Join(fmt.Errorf("the data must stay on the same file system: %w", err), home.Give(data))
	}
	// The log is kept: a standby's may hold commits that its server had not yet been fed.
	return released, errors.Join(wal.SyncPath(filepath.Dir(pgdata)), home.RemoveAll("released"), home.Rename(from, "released"), home.Sync("."))
}

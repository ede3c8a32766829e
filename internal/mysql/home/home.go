package home

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"cellmend/internal/disk"
)

// The names in a home.
const (
	// Current has the replica's data, and Incoming a copy that is to replace that. A shard begins with Adopted, or else with New.
	Current  = "current"
	Incoming = "incoming"
	Adopted  = "adopted"
	New      = "new"
	// Data and Log are within each of those four.
	Data = "data"
	Log  = "log"
	// Filled lies beside Data, and says by being there that the disk has lately been full.
	Filled = "filled"
	// These lie there too. One has what is known of the server's files, and one the prepared transactions that Log no longer has.
	MarksFile = "marks"
	Branches  = "branches"

	CurrentData     = Current + "/" + Data
	CurrentLog      = Current + "/" + Log
	CurrentBranches = Current + "/" + Branches

	// Run has the files of the server's present run, and Outgoing the snapshots that are being copied. Neither outlives the process.
	Run      = "run"
	Outgoing = "outgoing"

	Marks       = Current + "/" + MarksFile
	Author      = Current + "/author"
	Declaration = "declaration"
	Pulse       = "pulse"
	// checkedFile says by being there that no start of the server has begun since the last whose prepared transactions were checked.
	checkedFile = Current + "/checked"
	// damageFile says by being there that the server's files are wrong. Its text is only for a person.
	damageFile = Current + "/damaged"
)

// LeastFree is room for a segment of the log, a binlog and a relay log. A disk with less counts as full.
const LeastFree = 48 << 20

// Dir is the path of a home.
type Dir string

// In returns the home within a replica's data directory.
func In(dataDir string) Dir { return Dir(filepath.Join(dataDir, "mysql")) }

// Path is that of a name in the home.
func (d Dir) Path(names ...string) string { return filepath.Join(string(d), filepath.Join(names...)) }

// Prepare makes the home if there is none, and deletes what an earlier process left unfinished. A copy stays, since the next can use it.
func (d Dir) Prepare() error {
	if err := os.MkdirAll(d.Path(), 0o700); err != nil {
		return err
	}
	return errors.Join(disk.SyncPath(d.Path("..")), os.RemoveAll(d.Path(New)), os.RemoveAll(d.Path(Outgoing)))
}

// Damage returns why the server's files have been marked as wrong, or "".
func (d Dir) Damage() (string, error) {
	why, err := os.ReadFile(d.Path(damageFile))
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	return cmp.Or(string(why), "the server's files were found to be wrong"), err
}

// SetDamage durably marks the server's files as wrong, or with "" as sound.
func (d Dir) SetDamage(why string) (err error) {
	if why == "" {
		err = os.RemoveAll(d.Path(damageFile))
	} else {
		err = os.WriteFile(d.Path(damageFile), []byte(why), 0o600)
	}
	return errors.Join(err, disk.SyncPath(d.Path(Current)))
}

// TakeChecked durably ends the effect of SetChecked, and reports whether that had one.
func (d Dir) TakeChecked() (bool, error) {
	err := os.Remove(d.Path(checkedFile))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, errors.Join(err, disk.SyncPath(d.Path(Current)))
}

// SetChecked notes that the server has every prepared transaction that it should have.
func (d Dir) SetChecked() error { return os.WriteFile(d.Path(checkedFile), nil, 0o600) }

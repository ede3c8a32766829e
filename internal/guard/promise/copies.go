package promise

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/shard"
)

// A replica's promise directory belongs to its host and outlives its data. The
// replica and the host each write a file of their own there, so neither waits
// for the other. The host makes both when it places the replica, so one that is
// missing has been lost.
const (
	replicaPromiseFile = "replica.promise"
	hostPromiseFile    = "host.promise"
)

// ErrTokenLost means that no copy is known to hold the highest token that was
// accepted for a replica, which must then never run again (rule 1).
var ErrTokenLost = errors.New("its token is lost")

// Read returns the higher of what a replica and its host have made
// durable, with the replica's latest boot id. If neither has written anything
// the promise is empty, with no identity.
func Read(fs disk.FS, promiseDir string) (*api.Promise, error) {
	own, err := readPromiseFile(fs, filepath.Join(promiseDir, replicaPromiseFile))
	if err != nil {
		return nil, err
	}
	hosts, err := readPromiseFile(fs, filepath.Join(promiseDir, hostPromiseFile))
	if err != nil {
		return nil, err
	}
	return Merge(own, hosts), nil
}

// CheckFiles refuses a promise directory that no longer has both of its files.
func CheckFiles(fs disk.FS, promiseDir string) error {
	for _, name := range []string{replicaPromiseFile, hostPromiseFile} {
		if _, err := readMadeFile(fs, filepath.Join(promiseDir, name)); err != nil {
			return err
		}
	}
	return nil
}

// ReadHosts returns what WriteHosts stored, or ErrTokenLost.
func ReadHosts(fs disk.FS, promiseDir string) (*api.Promise, error) {
	return readMadeFile(fs, filepath.Join(promiseDir, hostPromiseFile))
}

// WriteHosts durably stores a promise that the host accepted for a replica.
func WriteHosts(fs disk.FS, promiseDir string, promise *api.Promise) error {
	return writePromiseFile(fs, filepath.Join(promiseDir, hostPromiseFile), promise)
}

// Copies says where a replica keeps its token, for itself and for its host.
type Copies struct {
	Data, Host, Witness              disk.FS
	DataDir, PromiseDir, WitnessPath string
}

// Read returns the latest promise that the replica itself has made, or
// ErrTokenLost. Unless intact is set it comes from the data directory, and must
// be restored before the replica starts.
func (c Copies) Read() (promise *api.Promise, intact bool, err error) {
	// The witness is read first, since it is written last.
	value, err := readIfSound(c.Witness, c.WitnessPath)
	if err != nil {
		return nil, false, err
	}
	last := decodeWitness(value)
	current := func(p *api.Promise) bool { return p != nil && shard.CompareTokens(p.GetToken(), last.token()) >= 0 }
	path := filepath.Join(c.PromiseDir, replicaPromiseFile)
	own, lost := readMadeFile(c.Host, path)
	if current(own) || lost != nil && !errors.Is(lost, ErrTokenLost) {
		return own, own != nil, lost
	}
	if value, err = readIfSound(c.Data, filepath.Join(c.DataDir, stateFile)); err != nil {
		return nil, false, err
	}
	state, _ := decodeState(value)
	// A data directory may be an old one. But a proven replica answers only once its
	// witness has the token. And a crash may come before the last of a save's writes.
	if current(state.GetPromise()) && (last.proven || own != nil) {
		return state.GetPromise(), false, nil
	}
	behind := fmt.Errorf("%w: %s is behind the token %s that was accepted", ErrTokenLost, path, shard.FormatToken(last.token()))
	return nil, false, cmp.Or(lost, behind)
}

// Restore writes the replica's own file. The replica must not be running.
func (c Copies) Restore(promise *api.Promise) error {
	return writePromiseFile(c.Host, filepath.Join(c.PromiseDir, replicaPromiseFile), promise)
}

// Create makes the promise files that a replica lacks only because it has never
// needed them. It leaves missing any that may have been lost.
func (c Copies) Create(identity *api.Identity) error {
	ownPath, hostPath := filepath.Join(c.PromiseDir, replicaPromiseFile), filepath.Join(c.PromiseDir, hostPromiseFile)
	if ran, err := c.ran(); ran || err != nil {
		return err
	}
	for _, path := range []string{hostPath, ownPath} {
		var err error
		if disk.Exists(c.Host, path) {
			err = c.Host.SyncDir(c.PromiseDir) // its maker may have been killed first
		} else {
			err = writePromiseFile(c.Host, path, &api.Promise{Identity: identity})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ran reports whether the replica may have run.
func (c Copies) ran() (bool, error) {
	hosts, err := readPromiseFile(c.Host, filepath.Join(c.PromiseDir, hostPromiseFile))
	if disk.IsShortage(err) { // any other failure is for a reader to report
		return false, err
	}
	value, err := readIfSound(c.Witness, c.WitnessPath)
	witnessed := disk.Exists(c.Witness, c.WitnessPath) && decodeWitness(value) != placed
	return hosts.GetBootId() != 0 || disk.Exists(c.Data, filepath.Join(c.DataDir, stateFile)) || witnessed, err
}

func writePromiseFile(fs disk.FS, path string, promise *api.Promise) error {
	if err := fs.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	slot, _, err := disk.OpenSlot(fs, path)
	if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	return errors.Join(put((*disk.Slot).Store, slot, promise), slot.Close())
}

// readIfSound returns nil for a file that can't be read, which proves nothing. It fails
// if the process is only short of what a read takes, since the file may then prove much.
func readIfSound(fs disk.FS, path string) ([]byte, error) {
	value, err := disk.ReadSlot(fs, path)
	if disk.IsShortage(err) {
		return nil, err
	}
	return value, nil
}

// readMadeFile reads a promise file that is known to have been made. An error that
// says nothing of the file's content, such as too many open files, is not a loss.
func readMadeFile(fs disk.FS, path string) (*api.Promise, error) {
	promise, err := readPromiseFile(fs, path)
	switch {
	case err == nil && promise.GetIdentity() == nil:
		return nil, fmt.Errorf("%w: %s is missing", ErrTokenLost, path)
	case disk.IsDamage(err), errors.Is(err, syscall.EACCES):
		return nil, fmt.Errorf("%w: %w", ErrTokenLost, err)
	}
	return promise, err
}

func readPromiseFile(fs disk.FS, path string) (*api.Promise, error) {
	value, err := disk.ReadSlot(fs, path)
	if err != nil {
		return nil, err
	}
	promise := new(api.Promise)
	if err := promise.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("%s: %w: %w", path, disk.ErrCorrupt, err)
	}
	return promise, nil
}

// Merge returns the higher token and the newer record of two promises, under
// the boot id of the first.
func Merge(own, other *api.Promise) *api.Promise {
	merged := &api.Promise{
		Identity: own.GetIdentity(),
		Token:    own.GetToken(),
		Record:   shard.Newer(own.GetRecord(), other.GetRecord()),
		BootId:   own.GetBootId(),
	}
	if merged.Identity == nil {
		merged.Identity = other.GetIdentity()
	}
	if shard.CompareTokens(other.GetToken(), own.GetToken()) > 0 {
		merged.Token = other.GetToken()
	}
	return merged
}

// slotWrite is one of the ways to replace a slot's value.
type slotWrite func(*disk.Slot, []byte) error

func put(write slotWrite, slot *disk.Slot, value interface{ MarshalVT() ([]byte, error) }) error {
	encoded, err := value.MarshalVT()
	if err != nil {
		return err
	}
	return write(slot, encoded)
}

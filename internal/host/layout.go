package host

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/placement"
)

// Layout says where a host keeps its replicas.
type Layout struct {
	Data string
	// Witness must outlive a process but not the machine: a tmpfs.
	Witness string
}

func (l Layout) replicas() string { return filepath.Join(l.Data, "replicas") }

// Retired holds the data of retired replicas, until an operator removes it.
func (l Layout) Retired() string { return filepath.Join(l.Data, "retired") }

// abandonedMark comes before the time in the name of data that has writes which a promoted site lacks.
const abandonedMark = "abandoned-"

// AbandonedPrefix begins the path of each such directory of a replica.
func (l Layout) AbandonedPrefix(id string) string {
	return filepath.Join(l.Retired(), id+"-"+abandonedMark)
}

// Dir holds all of a replica but its witness.
func (l Layout) Dir(id string) string { return filepath.Join(l.replicas(), id) }

// DataDir is a replica's data directory.
func (l Layout) DataDir(id string) string { return filepath.Join(l.Dir(id), "data") }

// PromiseDir holds a replica's tokens and its audit trail.
func (l Layout) PromiseDir(id string) string { return filepath.Join(l.Dir(id), "promise") }

// WitnessPath is a replica's witness.
func (l Layout) WitnessPath(id string) string { return filepath.Join(l.Witness, id) }

// LaunchFile is written before each start, and stays after a retirement.
func (l Layout) LaunchFile(id string) string { return filepath.Join(l.Dir(id), "launch.json") }

// LogFile takes a replica's log and output.
func (l Layout) LogFile(id string) string { return filepath.Join(l.Dir(id), "log") }

// retiredLost marks the name of a replica that was retired with no token.
func (l Layout) retiredLost(id string) string { return filepath.Join(l.Dir(id), "lost") }

// PlacementFile holds a replica's Registration from its placing to its retirement.
func (l Layout) PlacementFile(id string) string { return filepath.Join(l.Dir(id), placement.File) }

// ordersFile holds the copy of an operator's orders that the agents have given the host.
func (l Layout) ordersFile() string { return filepath.Join(l.Data, "orders") }

// upgraded exists once every placed replica has been given its promise files.
func (l Layout) upgraded() string { return filepath.Join(l.Data, "upgraded") }

// Names lists every replica that has a directory, retired ones too.
func (l Layout) Names(fsys disk.FS) ([]string, error) {
	ids, err := fsys.List(l.replicas())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return ids, err
}

// Forgot returns a test of whether a replica has left no trace on the disk, as that is now.
func (l Layout) Forgot(fsys disk.FS) (func(id string) bool, error) {
	ids, err := l.Names(fsys)
	return func(id string) bool { return !slices.Contains(ids, id) }, err
}

// Placed lists a host's replicas from its disk, by name. It leaves out one whose
// placement is corrupt, which agents then replace, so that the others still run.
func Placed(fsys disk.FS, l Layout) ([]*api.Registration, error) {
	ids, err := l.Names(fsys)
	if err != nil {
		return nil, err
	}
	var placed []*api.Registration
	for _, id := range ids {
		replica, err := Placement(fsys, l, id)
		if err != nil && !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, syscall.ENOTDIR) {
			return nil, err
		}
		if replica != nil {
			placed = append(placed, replica)
		}
	}
	return placed, nil
}

// Placement reads one replica from a host's disk, or nil if it is not placed there.
func Placement(fsys disk.FS, l Layout, id string) (*api.Registration, error) {
	replica, err := placement.Read(fsys, l.PlacementFile(id))
	if replica != nil && replica.GetMember().GetId() != id {
		return nil, fmt.Errorf("%s does not describe %s: %w", l.PlacementFile(id), id, disk.ErrCorrupt)
	}
	return replica, err
}

func storePlacement(fsys disk.FS, l Layout, replica *api.Registration) error {
	id := replica.GetMember().GetId()
	value, err := replica.MarshalVT()
	if err != nil {
		return err
	}
	if err := storeSlot(fsys, l.PlacementFile(id), value); err != nil {
		return err
	}
	return errors.Join(fsys.SyncDir(l.replicas()), fsys.SyncDir(l.Data))
}

func storeSlot(fsys disk.FS, path string, value []byte) error {
	slot, _, err := disk.OpenSlot(fsys, path)
	if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	return errors.Join(slot.Store(value), slot.Close())
}

// removePlacement durably forgets that a replica is placed.
func removePlacement(fsys disk.FS, l Layout, id string) error {
	if err := fsys.Remove(l.PlacementFile(id)); err != nil {
		return err
	}
	if err := fsys.SyncDir(l.Dir(id)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// keepData moves a replica's data out of use.
func keepData(fsys disk.FS, l Layout, id, suffix string) error {
	if err := fsys.MkdirAll(l.Retired()); err != nil {
		return err
	}
	err := fsys.Rename(l.DataDir(id), filepath.Join(l.Retired(), id+"-"+suffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := fsys.SyncDir(l.Dir(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(fsys.SyncDir(l.Retired()), fsys.SyncDir(l.Data))
}

// setAside keeps a replica's data, and then forgets its placement.
func setAside(fsys disk.FS, l Layout, id, suffix string) error {
	if err := keepData(fsys, l, id, suffix); err != nil {
		return err
	}
	if err := fsys.Remove(l.WitnessPath(id)); err != nil {
		return err
	}
	return removePlacement(fsys, l, id)
}

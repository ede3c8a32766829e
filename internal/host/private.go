package host

import (
	"errors"
	"os"
	"path/filepath"

	"cellmend/api"
	"cellmend/internal/disk"
)

// Private lists the paths that hold replicas' data or declared secrets.
func (l Layout) Private() []string { return []string{l.replicas(), l.Retired(), l.ordersFile()} }

// InUse reports whether a host has run in this layout, on the real disk.
func (l Layout) InUse() bool {
	_, missing := os.Stat(l.upgraded())
	return missing == nil
}

// Neighbours returns the layout of each other host whose directory is beside this one's on the real disk.
func (l Layout) Neighbours() (all []Layout) {
	entries, _ := os.ReadDir(filepath.Dir(l.Data)) // a directory that can't be listed shows none
	for _, entry := range entries {
		other := Layout{Data: filepath.Join(filepath.Dir(l.Data), entry.Name())}
		if other.InUse() && !sameFile(other.Data, l.Data) {
			all = append(all, other)
		}
	}
	return all
}

// StatOrders describes the file of the host's copy of the orders, on the real disk. Each new copy is a new file.
func (l Layout) StatOrders() (os.FileInfo, error) { return os.Stat(l.ordersFile()) }

// KeptSpecs returns the specs in the host's copy of the orders.
func (l Layout) KeptSpecs(fsys disk.FS) ([]*api.Spec, error) {
	value, err := disk.ReadWhole(fsys, l.ordersFile())
	signed, orders := new(api.Signed), new(api.Orders)
	if err = errors.Join(err, signed.UnmarshalVT(value)); err == nil {
		err = orders.UnmarshalVT(signed.GetBody())
	}
	return orders.GetSpecs(), err
}

func sameFile(a, b string) bool {
	x, _ := os.Stat(a) // a file that is missing is the same as no other
	y, _ := os.Stat(b)
	return os.SameFile(x, y)
}

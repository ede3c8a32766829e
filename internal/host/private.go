package host

import (
	"os"
	"path/filepath"
)

// Private lists the paths that hold replicas' data or declared secrets.
func (l Layout) Private() []string { return []string{l.replicas(), l.Retired(), l.ordersFile()} }

// WithNeighbours returns this layout, and that of each other host whose directory is beside it on the real disk.
func (l Layout) WithNeighbours() []Layout {
	all := []Layout{l}
	entries, _ := os.ReadDir(filepath.Dir(l.Data)) // a directory that can't be listed shows none
	for _, entry := range entries {
		other := Layout{Data: filepath.Join(filepath.Dir(l.Data), entry.Name())}
		if _, missing := os.Stat(other.upgraded()); missing == nil && !sameFile(other.Data, l.Data) {
			all = append(all, other)
		}
	}
	return all
}

func sameFile(a, b string) bool {
	x, _ := os.Stat(a) // a file that is missing is the same as no other
	y, _ := os.Stat(b)
	return os.SameFile(x, y)
}

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"cellmend/internal/config"
	"cellmend/internal/disk"
	"cellmend/internal/host"
	"cellmend/internal/pki"
	"cellmend/internal/postgres/enclosure"
	"cellmend/internal/postgres/foreign"
	"cellmend/internal/replica"
	"cellmend/internal/sched"
)

// plannerOf hides from a replica's server all that belongs to its host or to other shards.
func plannerOf(launch replica.Launch, hostDir string, given []string, optional bool) enclosure.Planner {
	layout := host.Layout{Data: hostDir, Witness: filepath.Dir(launch.WitnessPath)}
	// A host's own directories are writable too, but hold no archive.
	searched := slices.DeleteFunc(foreign.WritableMounts(), func(place string) bool { return place == enclosure.Resolved(hostDir) })
	finder := foreign.Finder{Shard: launch.Identity.GetShard(), Given: given, Archive: foreign.UsualArchive, Searched: append(searched, foreign.UsualCredentials)}
	specs := &keptSpecs{layout: layout, finder: finder, declared: finder.Read(nil)}
	return enclosure.Planner{
		Local:    func() enclosure.Walls { return secretsOf(launch).Join(dataOf(layout)) },
		Shared:   func() enclosure.Walls { return specs.current().Walls() },
		Optional: optional,
	}
}

// keptSpecs decodes each of a host's copies of the orders once. It keeps to the last one that it could read.
type keptSpecs struct {
	layout host.Layout
	finder foreign.Finder

	mu       sync.Mutex
	file     os.FileInfo
	declared foreign.Declared
}

func (k *keptSpecs) current() foreign.Declared {
	k.mu.Lock()
	defer k.mu.Unlock()
	if file, err := k.layout.StatOrders(); err == nil && (!os.SameFile(file, k.file) || !file.ModTime().Equal(k.file.ModTime())) {
		turns := sched.NewReal()
		_ = turns.Enter(func() { // nothing stops it
			if specs, err := k.layout.KeptSpecs(disk.NewOS(turns)); err == nil {
				k.file, k.declared = file, k.finder.Read(specs)
			}
		})
	}
	return k.declared
}

// secretsOf hides the fleet's secrets. The operator's own files stay in view, and so does ca.crt, which a subscription may name.
func secretsOf(launch replica.Launch) (walls enclosure.Walls) {
	passwords := []string{launch.PasswordFile, config.VerifierFile(launch.PasswordFile), config.SHA2File(launch.PasswordFile)}
	holders := pki.Holders(launch.Certs)
	files, _ := os.ReadDir(launch.Certs) // what is not listed stays hidden
	walls.HideIn(enclosure.Resolved(launch.Certs), files, func(file os.DirEntry) bool {
		path := filepath.Join(launch.Certs, file.Name())
		return path == pki.Paths(launch.Certs, "ca").Key || slices.Contains(passwords, path) ||
			slices.Contains(holders, strings.TrimSuffix(file.Name(), filepath.Ext(path)))
	})
	walls.Hidden = append(walls.Hidden, passwords...)
	// An archive command may run ssh, which takes an included file only from root or its own user. Distributions include these.
	walls.Copied = []string{"/etc/ssh/ssh_config.d", "/etc/crypto-policies/back-ends"}
	return walls
}

// dataOf hides the data of a host, and of any host beside it.
func dataOf(layout host.Layout) (walls enclosure.Walls) {
	walls.Hidden = layout.Private()
	if !layout.InUse() {
		return walls // the replica was started by hand, in directories that may hold anything
	}
	// Whole directories are covered, since a host replaces its files by renames, which would take a cover off each.
	for _, dir := range []string{layout.Data, layout.Witness} {
		entries, _ := os.ReadDir(dir) // as above
		walls.HideIn(enclosure.Resolved(dir), entries, func(entry os.DirEntry) bool {
			return !entry.IsDir() || slices.Contains(layout.Private(), filepath.Join(dir, entry.Name()))
		})
	}
	for _, neighbour := range layout.Neighbours() {
		walls.Hidden = append(append(walls.Hidden, neighbour.Data), neighbour.Private()...)
	}
	return walls
}

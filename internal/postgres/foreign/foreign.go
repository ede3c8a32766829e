// Package foreign finds where other shards keep their archives, backups and credentials, so that a server can be kept from them.
//
// A host knows the declarations of only its own shards, and a shared folder holds those of the whole fleet. So most are found by their
// names, as in /mnt/archive/s0002 or s0002.conf, in the places where archives can be. Nothing that a superuser can set makes a path visible.
package foreign

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"cellmend/api"
	"cellmend/internal/archivecmd"
	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/enclosure"
)

const (
	// UsualArchive is the folder that the shipped unit lets a host write to.
	UsualArchive = "/mnt/archive"
	// UsualCredentials is where the manual puts the secrets of repositories.
	UsualCredentials = "/etc/cellmend-backup"
	// searchDepth reaches pgBackRest's own layout in a group's folder, as in payments/backup/s0002.
	searchDepth = 3
	// A search reads no more than maxEntries of a folder, which may be a whole archive, and enters no more than maxFolders below each place.
	maxEntries, maxFolders = 512, 64
)

// shardName matches in the name of a file that belongs to a shard.
var shardName = regexp.MustCompile(`(?:^|[^a-zA-Z0-9])(s[0-9]{4,})(?:$|[^a-zA-Z0-9])`)

// ownerOf returns the shard that a file is named for, if any.
func ownerOf(name string) string {
	if match := shardName.FindStringSubmatch(name); match != nil {
		return match[1]
	}
	return ""
}

// Finder looks on behalf of one shard's replica.
type Finder struct {
	Shard string
	// Given are the settings of the replica's command line, each name=value.
	Given []string
	// Archive is where the shards' folders go unless they are declared to be elsewhere. Searched are other places that may have some.
	Archive  string
	Searched []string
}

// Walls hides what belongs to other shards, given the specs of the host's.
func (f Finder) Walls(specs []*api.Spec) enclosure.Walls { return f.Read(specs).Walls() }

// Declared is what Walls takes from the specs. It grows with the host's shards, and changes only with them.
type Declared struct {
	finder               Finder
	parents, own, others []string
	// ownCommand says that the shard may write straight into the Archive.
	ownCommand bool
}

// Read is the part of Walls that looks at no file.
func (f Finder) Read(specs []*api.Spec) Declared {
	// A parent has a folder or a file for each shard. It is covered even while it has none, so that no later one is ever in view.
	// The other paths are not named for their shards.
	var parents, own, others []string
	settings := f.Given
	for _, spec := range specs {
		for _, declaration := range []*api.Declaration{spec.GetDeclaration(), spec.GetTrial()} {
			whole, named := pathsIn(declaration.GetSettings())
			for _, path := range slices.Concat(whole, named) {
				if parent := parentOf(spec.GetShard(), path); parent != "" {
					parents = append(parents, parent)
				} else if spec.GetShard() == f.Shard {
					own = append(own, path)
				} else if slices.Contains(whole, path) {
					others = append(others, path)
				}
			}
			if spec.GetShard() == f.Shard {
				settings = slices.Concat(settings, declaration.GetSettings())
			}
		}
	}
	values := archivecmd.ByName(settings)
	ownCommand := archivecmd.Trusted(values) || archivecmd.Of(values).Text != "" && values[backupplan.Setting] == ""
	return Declared{f, parents, own, others, ownCommand}
}

// Walls is the rest of Finder.Walls.
func (d Declared) Walls() (walls enclosure.Walls) {
	f, parents := d.finder, d.parents
	if !d.ownCommand && f.leavesArchiveToShards() {
		parents = append(slices.Clip(parents), f.Archive)
	}
	parents, own := resolved(parents), resolved(d.own)
	for _, path := range resolved(d.others) {
		if !slices.ContainsFunc(slices.Concat(own, parents), func(needed string) bool { return enclosure.Within(needed, path) }) {
			walls.Hidden = append(walls.Hidden, path)
		}
	}
	for _, place := range resolved(slices.Concat(parents, f.Searched, []string{f.Archive})) {
		f.search(&walls, place, slices.Contains(parents, place), own)
	}
	return walls
}

// resolved returns each path once.
func resolved(paths []string) []string {
	paths = slices.Compact(slices.Sorted(slices.Values(paths)))
	for i, path := range paths {
		paths[i] = enclosure.Resolved(filepath.Clean(path))
	}
	return paths
}

// leavesArchiveToShards reports whether no file has been written straight into the Archive.
func (f Finder) leavesArchiveToShards() bool {
	entries, err := firstEntries(f.Archive)
	return err == nil && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Type().IsRegular() })
}

// pathsIn returns the paths that some settings give over to a shard's archive and credentials, and any others that its archive_command names.
func pathsIn(settings []string) (whole, named []string) {
	method := archivecmd.Of(archivecmd.ByName(settings))
	if plan, _ := backupplan.In(settings); plan != nil { // the backups report a plan that can't be read
		if whole = []string{plan.Credentials}; plan.InFolder() {
			whole = append(whole, plan.Repository["path"])
		}
	} else {
		whole, named = []string{method.Folder}, method.NamedPaths()
	}
	return slices.DeleteFunc(whole, func(path string) bool { return path == "" }), named
}

// parentOf returns the part of a path that comes before the last name of the shard's, or nothing if it has none.
func parentOf(shard, path string) string {
	for path = filepath.Clean(path); path != filepath.Dir(path); path = filepath.Dir(path) {
		if ownerOf(filepath.Base(path)) == shard {
			return filepath.Dir(path)
		}
	}
	return ""
}

// search hides the other shards' entries in a place, and in the folders below it. The shard's own folders stay writable.
func (f Finder) search(walls *enclosure.Walls, place string, isParent bool, own []string) {
	isForeign := func(entry os.DirEntry) bool {
		owner := ownerOf(entry.Name())
		return owner != "" && owner != f.Shard
	}
	level, entered := []string{place}, 0
	for range searchDepth {
		var below []string
		for _, dir := range level {
			entries, err := firstEntries(dir)
			if dir != place && isSpool(dir, entries) {
				continue
			}
			if slices.Contains(own, dir) {
				walls.HideEach(dir, entries, isForeign)
			} else if err == nil && (isParent && dir == place || slices.ContainsFunc(entries, isForeign)) {
				// With no list of what to show, a cover would hide the shard's own folder too.
				if entries, err = os.ReadDir(dir); err == nil {
					// HideIn shows only so many, so the shard's own come first.
					slices.SortStableFunc(entries, func(a, b os.DirEntry) int { return len(ownerOf(b.Name())) - len(ownerOf(a.Name())) })
					walls.HideIn(dir, entries, isForeign)
				}
			}
			for _, entry := range entries {
				if entry.IsDir() && ownerOf(entry.Name()) == "" && entered < maxFolders {
					below, entered = append(below, filepath.Join(dir, entry.Name())), entered+1
				}
			}
		}
		level = below
	}
}

// isSpool reports whether a folder is where pgBackRest notes what it has archived in the background, in archive/STANZA/out. That holds no data.
// It must stay writable, since pgBackRest makes a shard's folder there only when the machine first has that shard's primary.
func isSpool(dir string, entries []os.DirEntry) bool {
	return filepath.Base(dir) == "archive" && len(entries) > 0 && !slices.ContainsFunc(entries, func(stanza os.DirEntry) bool {
		queues, err := firstEntries(filepath.Join(dir, stanza.Name()))
		return err != nil || len(queues) != 1 || queues[0].Name() != "out"
	})
}

func firstEntries(dir string) ([]os.DirEntry, error) {
	// The flag keeps a pipe from blocking the call.
	file, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := file.ReadDir(maxEntries)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	slices.SortFunc(entries, func(a, b os.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	return entries, err
}

// systemMount matches the writable mounts that hold no archive.
var systemMount = regexp.MustCompile(`^/(proc|sys|dev|run|tmp)(/|$)`)

// WritableMounts returns the places that a host's unit lets it write to, where any shard's archive must therefore be.
// It returns none unless the root is read-only, as the shipped unit makes it.
func WritableMounts() (places []string) {
	mounts, _ := procfs.GetMounts() // without them, only the declared and the usual places are searched
	writable := map[string]bool{}
	for _, mount := range mounts {
		_, writable[mount.MountPoint] = mount.Options["rw"] // the last at a path is the one in view
	}
	if writable["/"] {
		return nil
	}
	for place, is := range writable {
		if is && !systemMount.MatchString(place) {
			places = append(places, place)
		}
	}
	return places
}

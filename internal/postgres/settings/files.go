package settings

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
)

// asideSuffix marks an operator's file while a copy has its name. No include_dir reads a file that ends so.
const asideSuffix = ".cellmend-aside"

// files has the content of the operator's configuration files, by their names within the data directory. It is never modified.
type files map[string][]byte

func (f files) equal(other files) bool { return maps.EqualFunc(f, other, bytes.Equal) }

// allAtTop reports whether none is in a subdirectory, where no event tells of an edit.
func (f files) allAtTop() bool {
	for name := range f {
		if filepath.Dir(name) != "." {
			return false
		}
	}
	return true
}

// copies is the content of the server.CopiesFile.
type copies struct {
	// Started has the files that a server last started with. Loaded has the latest ones since then that a reload would take,
	// if there are any. A start may still fail on those, since only a start loads a library or takes memory.
	Started files `json:"started"`
	Loaded  files `json:"loaded,omitempty"`
	// Libraries is that server's answer to server.LibrariesQuery, if it gave one. It covers the declared settings too.
	Libraries []string `json:"libraries,omitempty"`
}

func (k *Keeper) inData(name string) string { return filepath.Join(k.opts.Data, name) }

// readFiles follows the includes that stay within the data directory. It leaves out a file that can't be read.
func (k *Keeper) readFiles() files {
	found := files{}
	var follow func(name string)
	follow = func(name string) {
		if _, seen := found[name]; seen || !filepath.IsLocal(name) {
			return
		}
		content, err := k.home.ReadFile(k.inData(name))
		if err != nil {
			return
		}
		found[name] = content
		for _, include := range server.Includes(content) {
			for _, included := range k.includedBy(name, include) {
				follow(included)
			}
		}
	}
	follow(server.MainFile)
	follow(server.OverridesFile)
	return found
}

func (k *Keeper) includedBy(file string, include server.Include) (names []string) {
	if filepath.IsAbs(include.Name) {
		return nil
	}
	target := filepath.Join(filepath.Dir(file), include.Name)
	if include.Kind != "include_dir" {
		return []string{target}
	}
	paths, _ := fs.Glob(k.home.FS(), filepath.Join(k.inData(target), server.IncludedInDir)) // a name that is no pattern has no files
	for _, path := range paths {
		names = append(names, filepath.Join(target, filepath.Base(path)))
	}
	return names
}

// unchanged reports whether each of some files still has its content. That is much less work than readFiles.
func (k *Keeper) unchanged(known files) bool {
	for name, content := range known {
		if now, _ := k.home.ReadFile(k.inData(name)); !bytes.Equal(now, content) {
			return false
		}
	}
	return true
}

// readCopies returns none if they can't be read. The next start that succeeds makes them again.
func (k *Keeper) readCopies() (kept copies) {
	if content, err := k.home.ReadFile(k.inData(server.CopiesFile)); err == nil && sealed.Decode(server.CopiesFile, content, &kept) == nil {
		return kept
	}
	// Version 0.3 kept only the overrides that need a restart.
	var proven struct {
		Overrides map[string]string `json:"overrides"`
	}
	if content, err := k.home.ReadFile(k.inData(server.ProvenFile)); err != nil || json.Unmarshal(content, &proven) != nil {
		return copies{}
	}
	kept = copies{Started: k.readFiles()}
	kept.Started[server.OverridesFile] = server.OverrideLines(proven.Overrides)
	return kept
}

func (k *Keeper) writeCopies(kept copies) error {
	if err := k.home.PutIfChanged(k.inData(server.CopiesFile), string(sealed.Encode(kept))); err != nil {
		return err
	}
	return k.home.RemoveAll(k.inData(server.ProvenFile))
}

// substitute puts copies in the place of the operator's files, until putBack. The caller holds writing.
func (k *Keeper) substitute(good files) error {
	replace := func(name string) error {
		path := k.inData(name)
		if own, err := k.home.ReadFile(path); !filepath.IsLocal(name) || err == nil && bytes.Equal(own, good[name]) {
			return nil
		}
		// A copy stays in the place of a file that has been lost.
		if err := k.home.Rename(path, path+asideSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return k.home.Put(path, good[name])
	}
	for name := range good {
		if err := replace(name); err != nil {
			return err
		}
	}
	// A file that is newer than the copies is read as an empty one.
	for name := range k.readFiles() {
		if err := replace(name); err != nil {
			return err
		}
	}
	return nil
}

// putBack undoes substitute, even one that a crash has cut short. The caller holds writing.
func (k *Keeper) putBack() (err error) {
	kept := k.readCopies()
	dirs := []string{"."}
	for _, set := range []files{kept.Started, kept.Loaded, k.readFiles()} {
		for name, content := range set {
			dirs = append(dirs, filepath.Dir(name))
			for _, include := range server.Includes(content) {
				dirs = append(dirs, filepath.Join(filepath.Dir(name), include.Name))
			}
		}
	}
	slices.Sort(dirs)
	for _, dir := range slices.Compact(dirs) {
		asides, _ := fs.Glob(k.home.FS(), filepath.Join(k.inData(dir), "*"+asideSuffix)) // a name that is no pattern has no files
		for _, aside := range asides {
			err = errors.Join(err, k.home.Rename(aside, aside[:len(aside)-len(asideSuffix)]), k.home.Sync(filepath.Dir(aside)))
		}
	}
	return err
}

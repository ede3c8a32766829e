package server

import (
	"errors"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// dropTargets turns into comments the recovery targets that a restore has left in data's configuration. The guard's
// own server ignores them, but they would end the restore of any later backup early, and a released standby's replay.
func (d *Dir) dropTargets(data string) error {
	return errors.Join(d.dropTargetsIn(filepath.Join(data, OverridesFile), 0), d.dropTargetsIn(filepath.Join(data, MainFile), 0))
}

// dropTargetsIn does so in one file, and in those that it includes from within the data.
func (d *Dir) dropTargetsIn(path string, depth int) (err error) {
	content, _ := d.ReadFile(path) // it may be missing, or a link to a file that no backup has
	var found bool
	eachOverride(content, func(name string, offset int) {
		if strings.HasPrefix(name, "recovery_target") {
			content[offset], found = '#', true
		}
	})
	if found {
		err = d.Put(path, content)
	}
	for _, include := range Includes(content) {
		if filepath.IsAbs(include.Name) || depth >= MaxIncludeDepth {
			continue
		}
		for _, file := range d.includedFiles(filepath.Join(filepath.Dir(path), include.Name), include.Kind) {
			err = errors.Join(err, d.dropTargetsIn(file, depth+1))
		}
	}
	return err
}

func (d *Dir) includedFiles(target, kind string) (files []string) {
	if kind != "include_dir" {
		return []string{target}
	}
	entries, _ := fs.ReadDir(d.FS(), target) // the server reports a directory that it can't read
	for _, entry := range entries {
		if read, _ := filepath.Match(IncludedInDir, entry.Name()); read {
			files = append(files, filepath.Join(target, entry.Name()))
		}
	}
	return files
}

// HasTarget reports whether the text of a configuration file would end a restore before the end of the archive.
func HasTarget(text []byte) bool {
	line := regexp.MustCompile(`(?mi)^[ \t]*recovery_target(?:_lsn|_name|_time|_timeline|_xid)?\b[ \t]*=?[ \t]*'?([^'\s#]*)`)
	return slices.ContainsFunc(line.FindAllSubmatch(text, -1), func(match [][]byte) bool { return len(match[1]) > 0 && string(match[1]) != "latest" })
}

package archivecmd

import (
	"errors"
	"io/fs"
	"path"
	"regexp"
	"strings"
)

// WAL-G stores a file in any folder that it is given, so its folder needs the marker that shows it to be shared.
// pgBackRest refuses a folder in which no stanza was made, and Barman's archivers write to none.

var (
	// walgStorage matches a setting that names a storage, as a variable, a flag or a key of any of WAL-G's formats.
	// Its groups are the kind of storage, and the path if that is a folder.
	walgStorage = regexp.MustCompile(`(?i)wal[ge][_-]([a-z0-9]+)[_-]prefix["'\s:=]+(?:file://localhost)?(/[^"'\s,}]*)?`)
	walgConfig  = regexp.MustCompile(`(?:--config[ =]+|WALG_CONFIG_PATH=)/(\S+)`)
	envdir      = regexp.MustCompile(`envdir +/(\S+)`)
	commentLine = regexp.MustCompile(`(?m)^\s*#.*`)
)

// RunsWALG reports whether the method is one call of WAL-G.
func (m Method) RunsWALG() bool {
	return m.Kind == Tool && oneCall.FindStringSubmatch(m.Text)[3] == "wal-g"
}

// WALGFolder returns the folder that a call of WAL-G is set to archive into, or nothing if it has any other storage.
// It reads the command's files from a machine's root, for a user with that home.
func (m Method) WALGFolder(root fs.FS, home string) (folder string, err error) {
	settings, err := walgSettings(unquote(m.Text), root, home)
	for _, storage := range walgStorage.FindAllStringSubmatch(settings, -1) {
		if !strings.EqualFold(storage[1], "file") {
			return "", nil
		}
		if folder == "" && isFolder(storage[2]) {
			folder = path.Clean(storage[2])
		}
	}
	return folder, err
}

// walgSettings joins the command, the variables of its envdir and its configuration file, of which an earlier one outranks a later.
func walgSettings(command string, root fs.FS, home string) (settings string, err error) {
	var files []string
	if dir := envdir.FindStringSubmatch(command); dir != nil {
		files, _ = fs.Glob(root, path.Join(dir[1], "WAL[GE]_*_PREFIX")) // without its directory, the command fails by itself
	}
	if named := walgConfig.FindStringSubmatch(command); named != nil {
		files = append(files, path.Clean(named[1]))
	} else {
		usual, _ := fs.Glob(root, path.Join(".", home, ".walg.*")) // it need have none
		files = append(files, usual...)
	}
	settings = command
	for _, file := range files {
		content, err := fs.ReadFile(root, file)
		// WAL-G runs with the same rights, so it can't use such a file either.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return "", err
		}
		if len(content) > 0 {
			settings += "\n" + path.Base(file) + "=" + commentLine.ReplaceAllString(string(content), "")
		}
	}
	return settings, nil
}

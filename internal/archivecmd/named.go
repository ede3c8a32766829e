package archivecmd

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// maxScript is the size of the largest file that is taken for a script.
const maxScript = 64 << 10

// NamedFolders returns each folder that a command or its scripts name at all. An Unknown one may archive into any of them, or into none.
func (m Method) NamedFolders() (folders []string) {
	paths := shellPaths(m.Text)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() <= maxScript {
			script, _ := os.ReadFile(path) // the command says what is wrong with it
			paths = append(paths, shellPaths(string(script))...)
		}
	}
	for _, path := range paths {
		if strings.ContainsAny(filepath.Base(path), "$%") {
			path = filepath.Dir(path)
		}
		if info, err := os.Stat(path); err == nil && info.IsDir() && !slices.Contains(folders, path) {
			folders = append(folders, path)
		}
	}
	return folders
}

// NamedPaths returns the whole paths in a command's own text.
func (m Method) NamedPaths() []string { return shellPaths(m.Text) }

// shellPaths returns the whole paths among the words of a command or a script, also by way of its own variables. Any other variable becomes a $.
func shellPaths(text string) (paths []string) {
	variables := map[string]string{}
	for word := range strings.FieldsFuncSeq(unquote(text), func(r rune) bool { return strings.ContainsRune(" \t\n;&|<>()", r) }) {
		word = os.Expand(word, func(name string) string {
			if value, set := variables[name]; set {
				return value
			}
			return "$"
		})
		if name, value, assigns := strings.Cut(word, "="); assigns {
			variables[name], word = value, value
		}
		if filepath.IsAbs(word) {
			paths = append(paths, word)
		}
	}
	return paths
}

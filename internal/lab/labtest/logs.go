package labtest

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// KeepingLogs returns the directory that it is given, for a lab. If the test fails, the logs there are copied to
// the test's artifacts before the directory goes. `go test -artifacts` keeps those.
func KeepingLogs(t testing.TB, dir string) string {
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || entry.Name() != "log" && filepath.Ext(name) != ".log" {
				return err
			}
			text, err := os.ReadFile(filepath.Join(dir, name))
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(t.ArtifactDir(), strings.ReplaceAll(name, "/", "_")), text, 0o644)
		})
		if err != nil {
			t.Log("some of the lab's logs were not kept:", err)
		}
	})
	return dir
}

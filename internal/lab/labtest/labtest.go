// Package labtest builds the project's programs, for tests that start a lab.
package labtest

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"cellmend/internal/need"
)

// Programs builds cellmend, cellmend-lab and simdb into a directory that lasts as long as t.
// It takes some seconds, so a package does it once, in the parent of its subtests.
func Programs(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("it starts real processes")
	}
	need.Lab.Require(t, nil)
	dir := t.TempDir()
	// With no flag that changes compilation, it reuses the packages that go test has just built.
	build := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-w", "-o", dir, "cellmend/cmd/cellmend", "cellmend/cmd/cellmend-lab", "cellmend/cmd/simdb")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	noteSources(t)
	return dir
}

// noteSources lists the programs' directories. The test cache keys a result on
// what the test itself looked at, and would not see a change to the programs.
func noteSources(t testing.TB) {
	dirs, err := exec.CommandContext(t.Context(), "go", "list", "-f", "{{.Dir}}", "cellmend/...").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	for dir := range strings.Lines(string(dirs)) {
		if _, err := os.ReadDir(strings.TrimSuffix(dir, "\n")); err != nil {
			t.Fatal(err)
		}
	}
}

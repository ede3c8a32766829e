package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeScript(t *testing.T, path, text string) {
	must(t, os.MkdirAll(filepath.Dir(path), 0o755))
	must(t, os.WriteFile(path, []byte("#!/bin/sh\n"+text+"\n"), 0o755))
}

// installAsDebian has servers of the versions 15 and 16, and a client of 17, which is what pg_config names.
func installAsDebian(t *testing.T) (root string) {
	root = t.TempDir()
	must(t, os.Chmod(filepath.Dir(root), 0o755))
	for _, version := range []int{15, 16} {
		writeScript(t, fmt.Sprintf("%s/%d/bin/postgres", root, version), fmt.Sprintf("echo 'postgres (PostgreSQL) %d.1'", version))
		writeScript(t, fmt.Sprintf("%s/%d/bin/pg_controldata", root, version), fmt.Sprintf("echo 'Read by: %d'", version))
	}
	writeScript(t, root+"/path/pg_config", "echo "+root+"/17/bin")
	t.Setenv("PATH", root+"/path")
	return root
}

func homeWithData(t *testing.T, dir, programs, version string) *Home {
	home, err := OpenHome(dir, programs)
	must(t, err)
	t.Cleanup(func() { must(t, home.Close()) })
	must(t, home.MakeData("data"))
	must(t, home.Put("data/PG_VERSION", []byte(version+"\n")))
	return home
}

func TestDataIsRunByTheProgramsOfItsVersionWhateverElseIsInstalled(t *testing.T) {
	root := installAsDebian(t)
	if dir, err := FindPrograms(); dir != root+"/16/bin" {
		t.Errorf("a new cluster would be made from %q: %v", dir, err)
	}
	home := homeWithData(t, root+"/replica/data/home", "", "15")
	if field, err := home.controlFields(t.Context(), "data"); field["Read by"] != "15" {
		t.Errorf("its control file gave %v, with %v", field, err)
	}
	if err := home.UseVersion(t.Context(), 17); err == nil || !strings.Contains(err.Error(), "--bin-dir") {
		t.Errorf("a version with no server gave %v", err)
	}
}

func TestProgramsThatAnOperatorNamedAreNotReplaced(t *testing.T) {
	root := installAsDebian(t)
	home := homeWithData(t, root+"/replica/data/home", root+"/16/bin", "15")
	if err := home.checkPrograms(t.Context(), "data"); err == nil || !strings.Contains(err.Error(), "are of 16") {
		t.Errorf("they gave %v", err)
	}
}

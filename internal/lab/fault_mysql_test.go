package lab

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALabIsRefusedAtOnceIfItsMySQLIsUnfit(t *testing.T) {
	programs := t.TempDir()
	for _, name := range []string{"mysqld", "cellmend-mysql"} {
		if err := os.WriteFile(filepath.Join(programs, name), []byte("#!/bin/sh\necho mysqld Ver 8.0.1\n"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("PATH", programs)
	topology, _ := Uniform(3, 1, 3)
	topology.Engine = MySQL
	options := Options{Dir: t.TempDir(), Programs: programs, Topology: topology}
	if err := options.complete(); err == nil || !strings.Contains(err.Error(), "only MySQL 8.4 and 9") {
		t.Fatal(err)
	}
}

package server

import (
	"io"
	"os/exec"
	"slices"
	"testing"

	"cellmend/internal/need"
)

func TestPlainSettingsAreReadAsTheServerReadsThem(t *testing.T) {
	t.Parallel()
	programs, err := FindPrograms()
	need.Postgres.Require(t, err)
	home, err := OpenHome(t.TempDir(), programs)
	must(t, err)
	defer home.Close()
	must(t, home.Init(t.Context(), "data", "password", NewSecret()))
	made, err := home.ReadFile("data/" + MainFile)
	must(t, err)
	must(t, home.Put("data/more.conf", []byte("max_connections = 31\n")))
	for name, test := range map[string]struct {
		main, overrides string
		declared        []string
		unclear         int
	}{
		"a new cluster":       {main: string(made)},
		"no settings at all":  {},
		"the last one counts": {main: "max_connections = 20 # few\r\nwal_level=logical", declared: []string{"max_connections=30", "max_wal_senders=7"}, overrides: "max_wal_senders = '8'\n"},
		"other spellings":     {main: "MAX_CONNECTIONS = 20\nmax_wal_senders 7\nmax_worker_processes = 010\nwal_level = hot_standby\narchive_library'x'\n", unclear: 5},
		"another file":        {main: "max_connections = 20\ninclude 'more.conf'\n", declared: []string{"max_wal_senders=7"}, unclear: 7},
	} {
		must(t, home.Put("data/"+MainFile, []byte(test.main)))
		must(t, home.Put("data/"+OverridesFile, []byte(test.overrides)))
		must(t, home.configure("data", test.declared))
		values, unclear := home.readPlainSettings("data")
		if len(unclear) != test.unclear {
			t.Errorf("%s: these are left to the server: %v", name, unclear)
		}
		for setting, value := range values {
			if said, err := home.configured(t.Context(), "data", setting); said != value || err != nil || slices.Contains(unclear, setting) {
				t.Errorf("%s: %s was read as %q, and the server says %q (%v)", name, setting, value, said, err)
			}
		}
	}
}

func TestAHomeIsDesertedOnlyOnceItsLastProcessHasEnded(t *testing.T) {
	dir := t.TempDir()
	earlier, err := openDir(dir)
	must(t, err)
	left := exec.CommandContext(t.Context(), "cat")
	left.ExtraFiles = append(left.ExtraFiles, earlier.dir)
	var input io.Closer
	input, err = left.StdinPipe()
	must(t, err)
	must(t, left.Start())
	must(t, earlier.Close())

	home, err := openDir(dir)
	must(t, err)
	defer home.Close()
	if home.deserted() {
		t.Error("a process of the earlier run went unnoticed")
	}
	must(t, input.Close())
	must(t, left.Wait())
	if !home.deserted() {
		t.Error("it is not deserted, though that has ended")
	}
	if must(t, home.Put(unmarkedPidFile, nil)); home.deserted() {
		t.Error("a server of an older version would go unnoticed")
	}
}

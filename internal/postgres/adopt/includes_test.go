package adopt

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestIncludesThatAnAdoptionWouldBreakAreFound(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		main, text string
		broken     bool
	}{
		{"data/postgresql.conf", "include 'site.conf'\ninclude_dir 'conf.d'\n#include 'ROOT/data/site.conf'", false},
		{"data/postgresql.conf", "include 'ROOT/etc/site.conf'\ninclude_if_exists '../etc/site.conf'\ninclude_if_exists 'ROOT/data/absent.conf'", false},
		{"data/postgresql.conf", "include_if_exists 'ROOT/data/site.conf'", true},
		{"data/postgresql.conf", "  INCLUDE_DIR = 'ROOT/link/conf.d' # through a link\r\n", true},
		{"data/postgresql.conf", "include '../etc/site.conf'", true},
		{"data/postgresql.conf", "include 'nested.conf'", true},
		{"data/other.conf", "", true},
		{"data/postgresql.conf", "include 'ROOT/etc/restored.conf'", true},
		{"data/postgresql.conf", "include 'ROOT/etc/harmless.conf'\nrecovery_target = immediate", false},
		{"etc/postgresql.conf", "include 'restored.conf'", false},
		{"etc/postgresql.conf", "include 'site.conf'\ninclude 'ROOT/data/postgresql.conf'", false},
		{"etc/postgresql.conf", "include '../data/site.conf'", true},
	} {
		root, err := filepath.EvalSymlinks(t.TempDir())
		must(t, err)
		files := map[string]string{"data/postgresql.conf": "", "data/site.conf": "", "data/conf.d/a.conf": "", "data/nested.conf": "include'ROOT/data/site.conf'", "etc/site.conf": ""}
		files["etc/restored.conf"], files["etc/harmless.conf"] = "recovery_target_name = 'x'", "recovery_target_time = ''\nrecovery_target_timeline = 'latest'\nrecovery_target_action = promote"
		files[test.main] = test.text
		for name, text := range files {
			must(t, os.MkdirAll(filepath.Dir(root+"/"+name), 0o700))
			must(t, os.WriteFile(root+"/"+name, []byte(strings.ReplaceAll(text, "ROOT", root)), 0o600))
		}
		must(t, os.Symlink("data", root+"/link"))
		if found := brokenIncludes(root+"/data", root+"/"+test.main); len(found) > 0 != test.broken {
			t.Errorf("%s with %q gave %q", test.main, test.text, found)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

package sessionstate

import (
	"debug/elf"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"cellmend/internal/postgres/server"
)

func TestOnlyAnUnknownLibraryKeepsASession(t *testing.T) {
	for file, want := range map[string]string{
		"/usr/lib/postgresql/15/bin/postgres":               "",
		"/usr/lib/x86_64-linux-gnu/libssl.so.3":             "",
		"/usr/lib/x86_64-linux-gnu/ld-linux-x86-64.so.2":    "",
		"/usr/lib/postgresql/15/lib/postgis-3.so":           "",
		"/usr/lib/postgresql/15/lib/utf8_and_iso8859_1.so":  "",
		"/usr/lib/postgresql/15/lib/plpgsql.so (deleted)":   "",
		"/usr/lib/postgresql/15/lib/plpython3.so (deleted)": "plpython3",
		"/usr/lib/postgresql/15/lib/libpgrouting-3.4.so":    "libpgrouting",
		"/usr/lib/postgresql/15/lib/pg_repack.so":           "pg_repack",
		"/usr/lib/postgresql/15/lib/bits_and_bobs.so":       "bits_and_bobs",
		"/usr/lib64/libc-2.28.so (deleted)":                 "",
		"/opt/pg/lib/libicuuc.so.75.1":                      "",
		"/opt/our own/pg.so":                                "pg",
	} {
		if got := KeepingLibrary([]byte("7f00-7f01 r-xp 00001000 08:01 42    " + file + "\n")); got != want {
			t.Errorf("%s gave %q", file, got)
		}
	}
}

// A library can change a setting, run SQL or hold a session elsewhere only by calling the server or libpq, which its imports show.
func TestNoInstalledLibraryThatLetsASessionMoveCanMakeUpASetting(t *testing.T) {
	reaches := regexp.MustCompile(`^(SetConfigOption|set_config|SetPGVariable|ExecSetVariableStmt|SPI_(exec|cursor_open)|PQconnect)`)
	// This covers the whole list of forgetful libraries, whether they are installed here or not. Each was judged from its source.
	understood := map[string]string{
		"plpgsql":        "a survey reads its functions",
		"pg_trgm":        "it sets only its own setting, which the server lists",
		"amcheck":        "it sets only search_path, and puts that back before it returns",
		"pg_cron":        "its jobs run in other processes",
		"pg_partman_bgw": "it has no function that a session can call, and runs SQL only in its workers",
		"pgaudit":        "it runs only two fixed queries, which list the objects of a DDL command",
		"postgis":        "it runs only statements of its own making, which read spatial_ref_sys or the catalog, or create a table",
	}
	programs, err := server.FindPrograms()
	if err != nil {
		t.Skip(err)
	}
	dir, err := exec.CommandContext(t.Context(), filepath.Join(programs, "pg_config"), "--pkglibdir").Output()
	files, _ := filepath.Glob(strings.TrimSpace(string(dir)) + "/*.so") // the pattern is sound
	if err != nil || len(files) == 0 {
		t.Fatalf("the server has no libraries in %q: %v", dir, err)
	}
	for _, file := range files {
		name, _, _ := strings.Cut(strings.TrimSuffix(filepath.Base(file), ".so"), "-") // a version may follow
		if KeepingLibrary([]byte("0-1 r-xp 0 0:0 0 "+file)) != "" || understood[name] != "" {
			continue
		}
		for _, symbol := range importsOf(t, file) {
			if reaches.MatchString(symbol.Name) {
				t.Errorf("%s calls %s: read its source, and either say here why that is safe or take it off the list", file, symbol.Name)
			}
		}
	}
}

func importsOf(t *testing.T, file string) []elf.ImportedSymbol {
	library, err := elf.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	defer library.Close()
	symbols, err := library.ImportedSymbols()
	if err != nil {
		t.Fatal(err)
	}
	return symbols
}

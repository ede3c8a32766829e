package sessionstate

import "testing"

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

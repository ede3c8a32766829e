package sessionstate

import (
	"bytes"
	"path"
	"regexp"
	"strings"
)

// forgetful lists the libraries whose answers depend on nothing that they keep in a backend between transactions, apart from settings
// that the server lists. One that runs SQL which it is given as a value, as tablefunc and pg_repack do, can make any other.
const forgetful = ` plpgsql llvmjit dict_snowball dict_int dict_xsyn unaccent euc2004_sjis2004
 amcheck auth_delay auto_explain autoinc basic_archive bloom btree_gin btree_gist citext cube earthdistance file_fdw fuzzystrmatch
 hstore insert_username _int lo ltree moddatetime pageinspect passwordcheck pg_buffercache pg_freespacemap pg_prewarm
 pg_stat_statements pg_trgm pg_visibility pg_walinspect pgcrypto pgoutput pgrowlocks pgstattuple seg sslinfo
 tcn test_decoding tsm_system_rows tsm_system_time uuid
 pg_cron pg_partman_bgw pg_stat_kcache pg_wait_sampling pgaudit postgis vector wal2json `

var (
	// systemLibrary matches the path of one that the server is linked with. That has a version after its suffix, or is in one of the
	// system's own directories. A module has neither, though its name may begin in the same way.
	systemLibrary = regexp.MustCompile(`/lib[^/]*\.so\.\d[^/]*$|^(?:/usr)?/lib(?:64|/\w+-linux-\w+)?/lib[^/]*$`)
	// conversion matches the name of a module of the server's that converts between encodings.
	conversion = regexp.MustCompile(`^(?:utf8|euc_\w+|latin2?|cyrillic)_and_\w+$`)
)

// Forgetful reports whether a library is known to keep nothing of a session. It takes a name, or a path such as pg_proc has.
func Forgetful(library string) bool {
	name, _, _ := strings.Cut(strings.TrimSuffix(path.Base(library), ".so"), "-")
	return strings.Contains(forgetful, " "+name+" ") || strings.Contains(forgetful, " "+name+"\n")
}

// KeepingLibrary takes a backend's /proc/PID/maps. It names a library there that may keep something of the session, as dblink keeps
// connections and PL/Python variables, or returns "". No query shows what a backend has loaded, or what that holds.
func KeepingLibrary(maps []byte) string {
	for line := range bytes.Lines(maps) {
		at := bytes.IndexByte(line, '/')
		if at < 0 || !bytes.Contains(line[:at], []byte(" r-xp ")) {
			continue
		}
		dir, file := path.Split(string(line[at:]))
		name, _, shared := strings.Cut(file, ".so")
		name, _, _ = strings.Cut(name, "-") // a version may follow
		ofSystem := systemLibrary.MatchString(dir+file) || name == "ld" || strings.HasSuffix(dir, "/gconv/") || strings.Contains(dir, "/ossl-")
		converts := conversion.MatchString(name)
		if shared && !ofSystem && !converts && !Forgetful(name) {
			return name
		}
	}
	return ""
}

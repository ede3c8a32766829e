package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/sealed"
	"cellmend/internal/postgres/server"
)

// hasProven waits until a replica has a copy of the files that its server started with.
func (n *node) hasProven() { n.t.Helper(); n.hasCopied("") }

// hasCopied waits until a replica's copies have overrides that contain a text.
func (n *node) hasCopied(text string) {
	n.t.Helper()
	eventually(n.t, "its settings are recorded", func() bool {
		var copies struct{ Started, Loaded map[string][]byte }
		content, err := n.engine.home.ReadFile(currentData + "/" + server.CopiesFile)
		return err == nil && sealed.Decode("", content, &copies) == nil &&
			strings.Contains(string(copies.Started[server.OverridesFile])+string(copies.Loaded[server.OverridesFile]), text)
	})
}

// fallsBack waits until a standby runs without the library absent, and says so.
func (n *node) fallsBack(primary *node) {
	n.t.Helper()
	n.mendUntil(primary, "it runs, and says what it lacks", func() bool {
		s := n.state()
		return s.Applied > 0 && s.Why(engine.Stopped) == "" && strings.Contains(s.Why(engine.SettingsRejected), `"absent"`) && n.alerts("shared_preload_libraries")
	})
}

func TestStandbyThatDoesNotStartWithANewSettingRunsWithItsLast(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.hasProven()
	b.restartWith(a, "shared_preload_libraries = 'auto_explain'\nmax_files_per_process = '999'")
	eventually(t, "its new settings are recorded", func() bool { return len(b.engine.settings.Fallbacks(nil)) == 0 })
	b.run("alter system set shared_preload_libraries = absent", "alter system set work_mem = '9MB'")
	b.restart(a, func(string) {})
	b.fallsBack(a)
	a.run(insert("one"))
	b.shows("one")
	for name, want := range map[string]string{"shared_preload_libraries": "auto_explain", "max_files_per_process": "999", "work_mem": "9MB"} {
		eventually(t, name+" is "+want, func() bool { return b.run("show "+name) == want })
	}
	if file, err := b.engine.home.Overrides(currentData); err != nil || file["shared_preload_libraries"] != "absent" {
		t.Errorf("its file has %v (%v)", file, err)
	}
	b.run("alter system set work_mem = '8MB'")
	if time.Sleep(2 * time.Second); b.state().Why(engine.SettingsRejected) == "" {
		t.Error("a change of another setting ended its complaint")
	}
	b.run("alter system set shared_preload_libraries = auto_explain")
	eventually(t, "it has no complaint", func() bool {
		return b.state().Why(engine.SettingsRejected) == "" && !b.alerts("shared_preload_libraries")
	})
}

func TestOnlyALibraryThatTheServerRanWithIsPutDownToItsMachine(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	library := b.engine.home.Path("audit.so")
	content, err := os.ReadFile(a.run("select setting from pg_config where name = 'PKGLIBDIR'") + "/auto_explain.so")
	must(t, err)
	must(t, b.engine.home.Put("audit.so", content))
	named := "shared_preload_libraries = '/proc/self/fd/3/audit.so'"
	b.restartWith(a, named)
	b.hasCopied("audit.so")
	stopsFor := func(name string) (hostUnfit string) {
		t.Helper()
		b.mendUntil(a, "it does not start for "+name, func() bool {
			s := b.state()
			hostUnfit = s.Why(engine.HostUnfit)
			return strings.Contains(s.Why(engine.Stopped), name)
		})
		return hostUnfit
	}

	// No copy of the files cures a slip in the fleet file.
	b.declare(1, "shared_preload_libraries=mistyped")
	b.restart(a, func(string) {})
	if why := stopsFor("mistyped"); why != "" {
		t.Errorf("a slip is put down to the machine: %s", why)
	}
	must(t, os.Remove(library))
	b.declare(2, "shared_preload_libraries=/proc/self/fd/3/audit.so")
	if why := stopsFor("audit.so"); !strings.Contains(why, "audit.so") {
		t.Errorf("of the lost library it says %q", why)
	}
	must(t, b.engine.home.Put("audit.so", content))
	b.mendUntil(a, "it runs again", func() bool { s := b.state(); return s.Applied > 0 && s.Why(engine.HostUnfit) == "" })
}

func TestSettingThatIsCorrectedWhileAStartFailsLeavesNoComplaint(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.hasProven()
	// This harmless change makes the files differ from their copies, so there is something to fall back to.
	b.run("alter system set work_mem = '9MB'")
	b.declare(1, "shared_preload_libraries=absent")
	b.restart(a, func(string) {})
	b.mendUntil(a, "it does not start", func() bool { return b.exited() && strings.Contains(b.state().Why(engine.Stopped), "absent") })

	// The engine warns before it falls back, so it is held up between the next failure and that.
	b.warning.Lock()
	resume := sync.OnceFunc(b.warning.Unlock)
	defer resume()
	failures := func() int { return strings.Count(b.serverLog.String(), `could not access file "absent"`) }
	before := failures()
	b.mendUntil(a, "it fails again", func() bool { return failures() > before })
	b.declare(2)
	resume()

	b.mendUntil(a, "it runs", func() bool { s := b.state(); return s.Applied > 0 && s.Why(engine.Stopped) == "" })
	if why := b.state().Why(engine.SettingsRejected); why != "" {
		t.Errorf("it says: %s", why)
	}
	if got := b.run("show work_mem"); got != "9MB" {
		t.Errorf("it runs with %s", got)
	}
}

func TestCopyOfAServerThatHasYetToMeetABadSettingStarts(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.hasProven()
	a.run("alter system set shared_preload_libraries = absent", insert("one"))
	stop()
	b.copyFrom(a)
	replicate(a, b)
	b.fallsBack(a)
	b.shows("one")
}

func TestFailoverKeepsSettingsForTheNextStartThoughThatMayNotTakeThem(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	b.hasProven()
	a.run("alter system set shared_preload_libraries = absent")
	b.noted("absent")
	stop()
	failOver(a, b, 2)
	if got := b.run("select setting from pg_file_settings where name = 'shared_preload_libraries'"); got != "absent" {
		t.Fatalf("its files have %q", got)
	}
	must(t, b.do(b.engine.Yield))
	b.fallsBack(a)
}

func TestPromotionThatRestartsTheServerForItsSlotsFallsBackAtOnce(t *testing.T) {
	t.Parallel()
	a, b, stop := newPairWithSlot(t)
	b.hasProven()
	a.run(insert("one"))
	passesOn(a, b)
	b.run("alter system set shared_preload_libraries = absent")
	stop()
	failOver(a, b, 2)
	b.offers("one")
}

func TestStandbyFallsBackFromASizeOfWALThatOnlyAStartRefuses(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.hasProven()
	b.run("alter system set max_wal_size = 16")
	b.restart(a, func(string) {})
	b.mendUntil(a, "it runs, and says what it lacks", func() bool { return strings.Contains(b.state().Why(engine.SettingsRejected), "max_wal_size") })
	b.run("alter system set max_wal_size = '2GB'")
	eventually(t, "it has no complaint", func() bool { return b.state().Why(engine.SettingsRejected) == "" })
}

func TestStandbyStartsFromTheLastFilesThatLoadedWhicheverHasAWrongLine(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ file, line, named string }{
		"a value":        {server.OverridesFile, "temp_buffers = '8mb'", "temp_buffers in postgresql.auto.conf"},
		"no syntax":      {server.MainFile, "'", "syntax error"},
		"a secret":       {server.MainFile, "app.key = my hunter5", "syntax error"},
		"a new file":     {"conf.d/new.conf", "no_such_setting = 1", "no_such_setting in conf.d/new.conf"},
		"a lost include": {server.MainFile, "include 'nowhere.conf'", "nowhere.conf"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, _ := newPair(t)
			b.hasProven()
			home := b.engine.home
			add := func(file, line string) []byte {
				text, _ := home.ReadFile(currentData + "/" + file) // it may be new
				text = append(text, line+"\n"...)
				must(t, home.Put(currentData+"/"+file, text))
				return text
			}
			must(t, home.MakeData(currentData+"/conf.d"))
			add(server.MainFile, "include_dir 'conf.d'")
			b.run("alter system set work_mem = '9MB'")
			b.hasCopied("9MB")
			wrong := add(test.file, test.line)
			b.restart(a, func(string) {})
			b.mendUntil(a, "it runs, and says why not on its files", func() bool { return b.alerts(test.named) })
			if b.alerts("hunter5") {
				t.Errorf("viewers can read %q", b.state().Alerts)
			}
			a.run(insert("one"))
			if b.shows("one"); b.run("show work_mem") != "9MB" {
				t.Error("it has lost a setting that was made after its last start")
			}
			if now, err := b.engine.home.ReadFile(currentData + "/" + test.file); string(now) != string(wrong) {
				t.Errorf("its file has become %q (%v)", now, err)
			}
		})
	}
}

func TestStandbyFallsBackOnWhatVersion03Recorded(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.hasProven()
	b.restart(a, func(data string) {
		must(t, errors.Join(os.Remove(filepath.Join(data, server.CopiesFile)),
			os.WriteFile(filepath.Join(data, server.ProvenFile), []byte(`{"values":{},"overrides":{"max_files_per_process":"999"}}`), 0o644),
			os.WriteFile(filepath.Join(data, server.OverridesFile), []byte("shared_preload_libraries = 'absent'\n"), 0o600)))
	})
	b.fallsBack(a)
	if got := b.run("show max_files_per_process"); got != "999" {
		t.Errorf("it runs with %s", got)
	}
}

func TestAFileThatACrashLeftAsideIsPutBack(t *testing.T) {
	t.Parallel()
	a, b, _ := newPair(t)
	b.run("alter system set work_mem = '9MB'")
	b.restart(a, func(data string) {
		file := filepath.Join(data, server.OverridesFile)
		must(t, errors.Join(os.Rename(file, file+".cellmend-aside"), os.WriteFile(file, nil, 0o644)))
	})
	if got := b.run("show work_mem"); got != "9MB" {
		t.Errorf("it runs with %s", got)
	}
}

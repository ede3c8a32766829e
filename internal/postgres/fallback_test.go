package postgres

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"cellmend/internal/engine"
)

func (n *node) hasProven() {
	n.t.Helper()
	eventually(n.t, "its settings are recorded", func() bool { _, missing := n.engine.home.Stat(provenFile); return missing == nil })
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
	eventually(t, "its new settings are recorded", func() bool { return b.engine.findFallback(nil) == nil })
	b.run("alter system set shared_preload_libraries = absent", "alter system set work_mem = '9MB'")
	b.restart(a, func(string) {})
	b.fallsBack(a)
	a.run(insert("one"))
	b.shows("one")
	for name, want := range map[string]string{"shared_preload_libraries": "auto_explain", "max_files_per_process": "999", "work_mem": "9MB"} {
		if got := b.run("show " + name); got != want {
			t.Errorf("%s is %s, not %s", name, got, want)
		}
	}
	if file, err := b.engine.home.Overrides(currentData); err != nil || file["shared_preload_libraries"] != "absent" {
		t.Errorf("its file has %v (%v)", file, err)
	}
	b.run("alter system reset shared_preload_libraries")
	eventually(t, "it has no complaint", func() bool {
		return b.state().Why(engine.SettingsRejected) == "" && !b.alerts("shared_preload_libraries")
	})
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

func TestNewSizeOfWALCorrectsNoOtherSetting(t *testing.T) {
	t.Parallel()
	for _, size := range []string{"min_wal_size", "max_wal_size"} {
		back := fallback{
			refused: map[string]string{size: "2GB", "shared_preload_libraries": "absent"},
			why:     errors.New(`could not access file "absent"`),
		}
		if back.corrected(map[string]string{size: "3GB", "shared_preload_libraries": "absent"}) {
			t.Errorf("a new %s ends the report of a missing library", size)
		}
		if !back.corrected(map[string]string{size: "2GB"}) {
			t.Error("resetting the library does not end its report")
		}
	}
}

func TestOnlyAChangeOfWhatStoppedTheStartCorrectsIt(t *testing.T) {
	t.Parallel()
	const libraries, buffers = "shared_preload_libraries", "shared_buffers"
	refused := map[string]string{libraries: "auto_explain, absent", buffers: "1GB"}
	for why, enough := range map[string]string{
		`could not access file "absent"`:     libraries,
		`perhaps by reducing shared_buffers`: buffers,
		`out of memory`:                      "neither",
	} {
		back := fallback{refused: refused, why: errors.New(why)}
		for name := range refused {
			now := maps.Clone(refused)
			if now[name] = "other"; back.corrected(now) != (name == enough) {
				t.Errorf("%s: taken as corrected by a new %s: %v", why, name, name != enough)
			}
		}
		if !back.corrected(nil) {
			t.Errorf("%s: resetting both does not end its report", why)
		}
	}
}

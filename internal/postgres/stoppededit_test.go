package postgres

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnEditOfAStoppedPrimarysSettingsIsInForceWhenItLeadsAgain(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("alter system set archive_timeout = '7min'")
	stop()
	path := filepath.Join(a.engine.home.Name(), overridesFile)
	a.stop()
	file, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, append(file, "work_mem = '9MB'\n"...), 0o600))
	b.lead(2)
	a.start()
	a.copyFrom(b)
	stop = replicate(b, a)
	a.hasReplayed(b)
	stop()
	switchTo(t, b, a, 3)
	if got := a.run("select concat_ws(' ', current_setting('archive_timeout'), current_setting('work_mem'))"); got != "7min 9MB" {
		t.Errorf("it has %s", got)
	}
}

// No answer is held for such a statement if its client has left, so only the watch on the file can find it.
func TestAnAlterSystemOnAPrimaryThatHasStoppedServingDoesNotComeBack(t *testing.T) {
	t.Parallel()
	a, b, stop := newPair(t)
	a.run("alter system set archive_timeout = '7min'")
	stop()
	a.unconfirmed.Store(true)
	eventually(t, "it has stopped serving", func() (stopped bool) {
		a.engine.get(func() { stopped = !a.engine.commits.Serving() })
		return stopped
	})
	a.apart("alter system set work_mem = '9MB'")
	eventually(t, "it knows that no quorum has the value", func() bool {
		stored, _ := a.engine.home.ReadFile("unacknowledged-overrides")
		return strings.Contains(string(stored), "work_mem")
	})
	a.stop()
	a.unconfirmed.Store(false)
	b.lead(2)
	a.start()
	a.copyFrom(b)
	stop = replicate(b, a)
	a.hasReplayed(b)
	stop()
	switchTo(t, b, a, 3)
	if got := a.run("select concat_ws(' ', current_setting('archive_timeout'), current_setting('work_mem'))"); got != "7min 4MB" {
		t.Errorf("it has %s", got)
	}
}

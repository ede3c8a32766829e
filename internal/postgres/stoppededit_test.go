package postgres

import (
	"os"
	"path/filepath"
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

package postgres

import (
	"slices"
	"testing"

	"cellmend/api"
)

func TestOnlyASettingThatARestartWouldChangeAwaitsOne(t *testing.T) {
	t.Parallel()
	a, _, _ := newPair(t)
	const main = currentData + "/postgresql.conf"
	text, err := a.engine.home.ReadFile(main)
	must(t, err)
	must(t, a.engine.home.Put(main, append(text, "listen_addresses = '*'\n"...)))
	// A reload is only a signal, so a slow server may be looked at before it has acted on that.
	var revision uint64
	eventually(t, "it reports the setting that the server knows to wait", func() bool {
		revision++
		must(t, a.do(func() error {
			return a.engine.Features().Declarer.Declare(&api.Declaration{Revision: revision, Settings: []string{"archive_library=basic_archive", "max_files_per_process=999", "work_mem=8MB"}})
		}))
		eventually(t, "it has checked", func() bool { return a.engine.Features().Declarer.Declared().GetChecked() })
		return slices.Contains(a.engine.Features().Declarer.Declared().GetAwaitsRestart(), "max_files_per_process")
	})
	if got := a.engine.Features().Declarer.Declared(); !slices.Equal(got.GetAwaitsRestart(), []string{"archive_library", "max_files_per_process"}) || len(got.GetObjections()) > 0 {
		t.Errorf("it reports %v", got)
	}
}

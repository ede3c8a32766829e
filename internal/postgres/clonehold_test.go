package postgres

import (
	"testing"

	"cellmend/internal/engine"
	"cellmend/internal/postgres/server"
)

func TestCopyAfterOneThatACloneSpoiledIsSpared(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"primary", "standby"} {
		t.Run(from, func(t *testing.T) {
			t.Parallel()
			a, b, _ := newPairWithTemplate(t)
			source := map[string]*node{"primary": a, "standby": b}[from]
			duringCopy := func(work func()) {
				given, err := source.giveCopy()
				must(t, err)
				defer given.close()
				must(t, given.read(func(_ engine.CopyFile, content []byte) bool { return len(content) == 0 }))
				work()
				must(t, given.read(dropAll))
			}
			const clone = "create database march template shop strategy file_copy"
			duringCopy(a.cloneAndEmpty)
			duringCopy(func() {
				if _, err := server.Row(t.Context(), a.connect(), clone); err == nil {
					t.Error("the template was cloned during the next copy too")
				}
			})
			a.run(clone)
		})
	}
}

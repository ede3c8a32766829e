package archive

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"cellmend/internal/postgres/server"
)

// emptyReplica has no log.
type emptyReplica struct{ Replica }

func (emptyReplica) Log() Log { return Log{} }

func newArchive(t *testing.T) *Archive {
	home, err := server.OpenHome(t.TempDir(), "")
	must(t, err)
	t.Cleanup(func() { must(t, home.Close()) })
	return New(emptyReplica{}, home, "data", nil, slog.New(slog.DiscardHandler))
}

func TestFileThatTheArchiveKeepsRefusingIsKeptUntilItIsTaken(t *testing.T) {
	a := newArchive(t)
	r, file := &arrears{a: a}, &owed{name: "00000002.history", inherited: true}
	must(t, a.home.MkdirAll(a.Queue.path(""), 0o700))
	must(t, a.home.Put(a.Queue.path(file.name), []byte("history")))
	for range 10 * maxRefusals {
		must(t, r.refuse(file))
	}
	for range maxRefusals - 1 {
		if file.safe() {
			t.Fatalf("it was set aside after %d other files", r.taken)
		}
		r.taken++
		must(t, r.refuse(file))
	}
	must(t, a.home.RemoveAll(a.Queue.Data))
	must(t, r.tidyAside())
	content, err := r.content(Log{}, file)
	if !file.safe() || file.archived || string(content) != "history" {
		t.Fatalf("it is %+v, and its copy has %q: %v", file, content, err)
	}
	if len(r.aside) != 1 || len(a.AsideAlerts()) != 1 {
		t.Fatalf("%d files are set aside, and the alerts are %q", len(r.aside), a.AsideAlerts())
	}
	file.archived = true
	must(t, r.tidyAside())
	if left := a.Aside.Names(); len(left)+len(r.aside) > 0 {
		t.Fatalf("the archive has taken it, and %v is left", left)
	}
}

func TestRefusedFilesGoBackOneAtATimeAndTheNextPrimaryKnowsWhich(t *testing.T) {
	files := []*owed{{refusals: 1}, {archived: true}, {refusals: 2}, {}}
	known := outcomesOf(files)
	for i := range files {
		files[i] = &owed{name: fmt.Sprint(i), segment: 1, inherited: true}
		known.recall(files[i], uint64(i))
	}
	a := &arrears{lastRefused: &owed{refused: time.Now()}}
	offer := func(want string) {
		t.Helper()
		var got string
		for _, file := range a.due(files) {
			got, file.offered = got+file.name, true
		}
		if got != want {
			t.Fatalf("the files %q were offered, not %q", got, want)
		}
	}
	offer("3")
	offer("")
	files[3].offered, files[3].archived = false, true
	offer("2")
	offer("")
	// With the server's own segments waiting, the next try comes only after some of those.
	must(t, a.refuse(files[2]))
	files = append(files, &owed{segment: 1, offered: true})
	offer("")
	a.taken += takenPerRetry
	offer("0")
}

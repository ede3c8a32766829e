package integrity

import (
	"slices"
	"testing"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

type heard server.Rewritten

func (h heard) TakeRewritten() server.Rewritten { return server.Rewritten(h) }

func TestATurnSurveysOnlyWhatCanHaveChangedUnlessThatIsUnknown(t *testing.T) {
	files := func(numbers ...uint32) (files []wal.File) {
		for _, number := range numbers {
			files = append(files, wal.File{Number: number})
		}
		return files
	}
	const unlogged = 9
	every := files(1, 2, 3, 4)
	list := func() []wal.File { return slices.Clone(every) }
	for name, c := range map[string]struct {
		heard                    heard
		logged, unfinished, want []wal.File
		settled                  wal.LSN
		outdated                 bool
	}{
		"nothing has happened":       {},
		"some files were written":    {heard: heard{Files: map[wal.File]bool{{Number: 2}: true, {Number: unlogged}: true}}, want: files(2)},
		"the log has changed some":   {logged: files(1, 3), unfinished: files(3), want: files(1, 3)},
		"the last turn left one":     {unfinished: files(4), want: files(4)},
		"some writes were not heard": {heard: heard{Any: true}, want: every},
		"a checkpoint has ended":     {settled: 8, want: every},
		"a sweep is due":             {outdated: true, want: every},
	} {
		l := &shortlist{changes: heard{}}
		if first, all := l.take(list, nil, 0); !all || !slices.Equal(first, every) {
			t.Fatalf("the first turn surveys only %v", first)
		}
		l.changes, l.unfinished, l.outdated = c.heard, c.unfinished, c.outdated
		got, all := l.take(list, c.logged, c.settled)
		slices.SortFunc(got, func(a, b wal.File) int { return int(a.Number) - int(b.Number) })
		if !slices.Equal(got, c.want) || all != (len(c.want) == len(every)) {
			t.Errorf("when %s, it surveys %v (all: %t), and not %v", name, got, all, c.want)
		}
	}
}

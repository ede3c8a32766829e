package integrity

import (
	"maps"
	"slices"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
)

// shortlist chooses the files that a routine turn of the scrubber surveys. Even a new cluster has 900, and a survey of all of them
// costs as much as ten writes, so a turn looks only at those whose state can have changed. It looks at all whenever that is not known.
// A copy never goes by this list. See journal/write-cost-engine.md.
type shortlist struct {
	changes interface{ TakeRewritten() server.Rewritten }
	// listed has every file whose pages are read, as of the last full survey. The extents had then got as far as settled.
	listed  map[wal.File]bool
	settled wal.LSN
	// outdated asks for a full survey, for the changes that no event tells of.
	outdated bool
	// unfinished has the files that the last turn left unread or in doubt.
	unfinished []wal.File
}

// take returns the files to survey, and whether they are all that there are. The log has changed those in logged since the checkpoint,
// and the extents have followed it up to settled.
func (l *shortlist) take(list func() []wal.File, logged []wal.File, settled wal.LSN) (files []wal.File, all bool) {
	rewritten := l.changes.TakeRewritten()
	if l.listed == nil || l.outdated || rewritten.Any || settled != l.settled {
		files = list()
		l.listed, l.settled, l.outdated = make(map[wal.File]bool, len(files)), settled, false
		for _, file := range files {
			l.listed[file] = true
		}
		return files, true
	}
	chosen := map[wal.File]bool{}
	for _, file := range slices.AppendSeq(slices.Concat(logged, l.unfinished), maps.Keys(rewritten.Files)) {
		if l.listed[file] {
			chosen[file] = true
		}
	}
	return slices.Collect(maps.Keys(chosen)), false
}

package wal

// Stride is how many transaction IDs one record vouches for. A record that is the first of its
// stride counts as a draw, as one that moves a sequence does, and a promotion passes over the rest.
const Stride = 1024

// Drawing tells which of a run of records are draws: those that a client may rely on though no commit has waited for them.
// That is every record that is not known to be harmless. Its zero value is ready.
type Drawing struct {
	// next is the first ID of the stride after the latest, once begun is set.
	next    uint32
	begun   bool
	changes changes
}

// StrideEnd returns the first ID after the latest stride, if any record has had an ID.
func (d *Drawing) StrideEnd() (id uint32, known bool) { return d.next, d.begun }

func (d *Drawing) draws(r *record, c cursor) bool {
	id := r.transaction()
	opens := id != 0 && (!d.begun || int32(id-d.next) >= 0) // IDs wrap around
	if opens {
		d.next, d.begun = id-id%Stride+Stride, true
	}
	return opens || !r.harmless(c)
}

// Last returns the end of the last draw, or 0, and the commits, among the next whole records, which begin at the boundary at.
func (d *Drawing) Last(s SegmentSize, records []byte, at LSN) (drawn LSN, commits Commits) {
	for end := at; ; {
		r, err := s.outline(records[end-at:], end)
		if err != nil {
			return drawn, commits
		}
		drawn, commits = d.take(&r, cursor{size: s, data: records[end-at:], at: end}, drawn, commits)
		end = r.end
	}
}

// take brings the last draw and the commits up to date with the next record.
func (d *Drawing) take(r *record, c cursor, drawn LSN, commits Commits) (LSN, Commits) {
	if d.draws(r, c) {
		drawn = r.end
	}
	if commit, is := d.changes.commit(r, c); is {
		commits = commits.With(commit)
	}
	return drawn, commits
}

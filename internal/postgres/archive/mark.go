package archive

import "cellmend/internal/postgres/wal"

// Mark says that the archive has every segment before Segment, and every history file up to Timeline.
// A primary sends it with its log, and every replica keeps the log from there on, so that the next
// primary can archive the rest. It is zero if the shard has no archive.
type Mark struct {
	Segment  wal.LSN `json:"segment"`
	Timeline uint32  `json:"timeline"`
	// Segments and Histories tell of the files that come next. Without them, one file that holds the mark
	// back would have each later primary offer all the others again, and wait while each was refused.
	Segments  outcomes `json:"segments,omitzero"`
	Histories outcomes `json:"histories,omitzero"`
	// Aside names the newest of the segments that the archive has refused and the primary has set aside, which the mark may
	// have passed. Cleared names those that are lately no longer set aside. Both have spaces between the names.
	Aside   string `json:"aside,omitzero"`
	Cleared string `json:"cleared,omitzero"`
	// Ending says that the primary is set to archive no more after its next start.
	Ending bool `json:"ending,omitzero"`
	// Folder is where a primary last found or put the shard's marker file.
	Folder string `json:"folder,omitzero"`
	// Repository stands for the declared repository in which a primary last found the shard's cluster.
	Repository string `json:"repository,omitzero"`
	// Forks are the timelines of the latest promotions that may have given up acknowledged writes, newest first, and then zeros.
	Forks [8]uint32 `json:"forks,omitzero"`
	// Checked is false in a mark from version 0.3, which ran any command. Spared is the digest
	// of the command that was then in use, which goes on running so that an upgrade stops no archive.
	Checked bool   `json:"checked,omitzero"`
	Spared  string `json:"spared,omitzero"`
}

// Kept reports whether the shard has an archive.
func (m Mark) Kept() bool { return m != Mark{} }

// PlacedAs returns the mark with a newer one's word on where the archive is, and with no more of its progress than it must have.
func (m Mark) PlacedAs(newer Mark) Mark {
	if !newer.Kept() || m.Folder == newer.Folder && m.Repository == newer.Repository {
		return m
	}
	if !m.Kept() {
		m = Mark{Segment: newer.Segment, Timeline: newer.Timeline, Forks: newer.Forks, Checked: newer.Checked, Spared: newer.Spared}
	}
	m.Folder, m.Repository = newer.Folder, newer.Repository
	return m
}

// Bound lowers an address to before the first that the archive may lack, since that segment's check needs the end of the one before.
func (m Mark) Bound(at wal.LSN) wal.LSN {
	if m.Kept() {
		return min(at, max(m.Segment, 1)-1)
	}
	return at
}

// outcomes has a bit for each of 64 files in a row, the first file's lowest. Nothing is known of later ones.
type outcomes struct {
	Archived uint64 `json:"archived,omitzero"`
	Refused  uint64 `json:"refused,omitzero"`
}

func outcomesOf(files []*owed) (o outcomes) {
	for i, file := range files {
		if file.archived {
			o.Archived |= 1 << i
		} else if file.refusals > 0 {
			o.Refused |= 1 << i
		}
	}
	return o
}

// recall tells the file at that place in the row what an earlier primary found.
func (o outcomes) recall(file *owed, place uint64) {
	file.archived, file.refusals = o.Archived>>place&1 == 1, int(o.Refused>>place&1)
}

package restore

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"cellmend/internal/postgres/wal"
)

const (
	// madeComment begins Made.Comment.
	madeComment = "# cellmend-restore-1 "
	// maxMade bounds the restores that are remembered.
	maxMade = 64
)

// Made is a restore that has been made. An upgrade begins a new history in the same way, and so counts as one.
type Made struct {
	// To is its point, and At when it was made, in microseconds of Unix time.
	To int64 `json:"to"`
	At int64 `json:"at"`
	// Term is that of the restored log, and Timeline the number that a promotion in that term takes.
	Term     uint64 `json:"term"`
	Timeline uint32 `json:"timeline"`
	// Left is the last timeline of the history that it ended.
	Left uint32 `json:"left"`
	// FormerSystem identifies the cluster of that history, if it was another. It is after an upgrade, and after the way back from one.
	FormerSystem uint64 `json:"former_system,omitempty"`
	// Upgrade is zero unless it was one. It then has no point.
	Upgrade Upgrade `json:"upgrade,omitzero"`
}

// Upgrade says what a major upgrade has converted.
type Upgrade struct {
	// From and To are major versions.
	From int `json:"from"`
	To   int `json:"to"`
	// The old log ended at OldEnd, and the new one took its first write at Begin.
	OldEnd wal.LSN `json:"old_end"`
	Begin  wal.LSN `json:"begin"`
}

// LastUpgrade returns the upgrade that made the present cluster, or zero if none did.
func LastUpgrade(made []Made) Made {
	for _, m := range slices.Backward(made) {
		if m.Upgrade != (Upgrade{}) {
			return m
		} else if m.FormerSystem != 0 {
			break
		}
	}
	return Made{}
}

// FormerSystems identifies the clusters that the shard has had before its present one, oldest first.
func FormerSystems(made []Made) (systems []uint64) {
	for _, m := range made {
		if m.FormerSystem != 0 {
			systems = append(systems, m.FormerSystem)
		}
	}
	return systems
}

// Last returns the latest of some restores, or zero.
func Last(made []Made) Made {
	if len(made) == 0 {
		return Made{}
	}
	return made[len(made)-1]
}

// Comment is a line for the history file of each timeline that descends from the restore. The archive has such a file before
// any WAL of its timeline. So a shard that loses every disk before its next backup still learns of the restore.
func (m Made) Comment() string {
	encoded, _ := json.Marshal(m) // of plain fields
	return madeComment + string(encoded) + "\n"
}

// Lineage is what a new history must know of the ones before it.
type Lineage struct {
	// Timeline is the number that belongs to Term. Each later term has the next.
	Term     uint64 `json:"term"`
	Timeline uint32 `json:"timeline"`
	// Archived is the highest timeline of which the archive has a file, if that has been looked for.
	Archived uint32 `json:"archived,omitempty"`
	// Restores are oldest first.
	Restores []Made `json:"restores,omitempty"`
	// Forks are the timelines of the latest promotions that may have given up acknowledged writes: those of a site, or under a waiver.
	Forks []uint32 `json:"forks,omitempty"`
}

// Encode gives the lineage as it travels.
func (l Lineage) Encode() []byte {
	encoded, _ := json.Marshal(l) // of plain fields
	return encoded
}

// DecodeLineage undoes Encode.
func DecodeLineage(encoded []byte) (l Lineage, err error) {
	if err = json.Unmarshal(encoded, &l); err != nil {
		err = fmt.Errorf("reading a lineage: %w", err)
	}
	return l, err
}

// With returns the restores, and one more.
func (l Lineage) With(next Made) []Made {
	return append(slices.Clone(l.Restores[max(0, len(l.Restores)+1-maxMade):]), next)
}

// withArchived adds the restores that only the archive knows of. It has the history files of some timelines, which are in order.
func (l Lineage) withArchived(timelines []uint32, history func(uint32) (string, error)) (Lineage, error) {
	for _, timeline := range timelines {
		if l.Archived = max(l.Archived, timeline); timeline <= l.Timeline {
			continue
		}
		text, err := history(timeline)
		if err != nil {
			return l, err
		}
		for line := range strings.Lines(text) {
			var made Made
			if encoded, found := strings.CutPrefix(line, madeComment); !found {
				continue
			} else if err := json.Unmarshal([]byte(encoded), &made); err != nil {
				return l, fmt.Errorf("the history of timeline %d: %w", timeline, err)
			}
			if made.Term > l.Term {
				l.Restores, l.Term, l.Timeline = l.With(made), made.Term, made.Timeline
			}
		}
	}
	return l, nil
}

// Branch is a timeline, from where it left its parent.
type Branch struct {
	Timeline uint32  `json:"timeline"`
	Begin    wal.LSN `json:"begin"`
}

// descent is a timeline's ancestors, oldest first, and then itself.
type descent []Branch

// parseDescent reads a timeline's history file.
func parseDescent(timeline uint32, history string) (descent, error) {
	var line descent
	var begin wal.LSN
	for text := range strings.Lines(history) {
		if text = strings.TrimSpace(text); text == "" || text[0] == '#' {
			continue
		}
		var parent, high, low uint32
		if _, err := fmt.Sscanf(text, "%d %X/%X", &parent, &high, &low); err != nil {
			return nil, fmt.Errorf("the history of timeline %d has the line %q: %w", timeline, text, err)
		}
		line, begin = append(line, Branch{parent, begin}), wal.LSN(high)<<32|wal.LSN(low)
	}
	return append(line, Branch{timeline, begin}), nil
}

// at returns the timeline of the byte at an address.
func (d descent) at(address wal.LSN) (timeline uint32) {
	for _, branch := range d {
		if branch.Begin <= address {
			timeline = branch.Timeline
		}
	}
	return timeline
}

// between returns the branches that have a byte from one address up to another. The first is cut to begin at the first address.
func (d descent) between(from, to wal.LSN) []Branch {
	branches := []Branch{{d.at(from), from}}
	for _, branch := range d {
		if from < branch.Begin && branch.Begin < to {
			branches = append(branches, branch)
		}
	}
	return branches
}

// parting returns where a replica's own line, which has got to a later timeline, leaves this one. It is beyond any address if there is no such place.
func (d descent) parting(own descent) wal.LSN {
	at := wal.LSN(math.MaxUint64)
	if own.at(at) <= d.at(at) {
		return at
	}
	for _, branch := range slices.Concat(own, d) {
		if branch.Begin >= own[0].Begin && own.at(branch.Begin) != d.at(branch.Begin) {
			at = min(at, branch.Begin)
		}
	}
	return at
}

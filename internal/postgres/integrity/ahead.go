package integrity

import (
	"fmt"

	"cellmend/internal/postgres/server"
)

// NoteAhead takes the pages of a stopped server that reflect records which its log lacks. Replay would never undo those.
// The catalog is asked about each file, since a relation that was still being built has such pages by right.
func (c *Checker) NoteAhead(pages []server.PageAhead) error {
	return c.Amend(func(l *Losses) { l.add(lossesAhead(pages)...) })
}

// DoubtAhead says what NoteAhead would hold against the data of a replica that is not running, or returns "".
func DoubtAhead(pages []server.PageAhead) string {
	return Losses{Files: lossesAhead(pages)}.whyStopped()
}

func lossesAhead(pages []server.PageAhead) (found []Loss) {
	for i, page := range pages {
		if i == 0 || page.File != pages[i-1].File {
			found = append(found, Loss{File: page.File, What: fmt.Sprintf("block %d is ahead of the log, in the file %s", page.Block, page.Name)})
		}
	}
	return found
}

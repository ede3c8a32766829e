package daemon

import (
	"errors"
	"io/fs"
	"os"

	"cellmend/internal/slotfile"
)

// oldServerData is where, in its data directory, a PostgreSQL replica has its server's.
const oldServerData = "postgres/current/data"

// oldSlots names the lasting logical slots of a replica, which does not report them itself if it runs 0.2 or is dead. Another engine's has none.
func oldSlots(dataDir string) ([]string, error) {
	states, _, err := slotfile.Logical[[]byte](os.DirFS(dataDir), oldServerData)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slotfile.Names(states), err
}

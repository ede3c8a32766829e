package node

import (
	"os"
	"time"
)

// The time of hotFile is when the replica was last hot. It is apart from the Seat, which a running replica's node may be writing.
func hotFile(witnessPath string) string { return witnessPath + ".hot" }

// NoteHot has a replica run alone if it starts soon. A failure only leaves it in a node.
func NoteHot(witnessPath string) { _ = os.WriteFile(hotFile(witnessPath), []byte("\n"), 0o600) }

// WasHot reports whether a replica has been hot as lately as strikes count.
func WasHot(witnessPath string) bool {
	noted, err := os.Stat(hotFile(witnessPath))
	return err == nil && time.Since(noted.ModTime()) < strikesLast
}

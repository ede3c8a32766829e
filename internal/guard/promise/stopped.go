package promise

import (
	"path/filepath"

	"cellmend/internal/disk"
	"cellmend/internal/shard"
)

// Reached tells a tool how far a stopped replica's log had got, and whether the replica is known to have lost data. It writes nothing.
// The position is zero if no witness is left, as after a reboot.
func (c Copies) Reached() (position shard.Position, lost bool) {
	// A file that can't be read says nothing.
	value, _ := disk.ReadSlot(c.Witness, c.WitnessPath)
	last := decodeWitness(value)
	value, _ = disk.ReadSlot(c.Data, filepath.Join(c.DataDir, stateFile))
	state, _ := decodeState(value)
	return last.position, last.lost || state.GetLostData()
}

// Proven reports whether a stopped replica's witness says that it was proven. Otherwise its disk may be an older copy.
func (c Copies) Proven() bool {
	value, _ := disk.ReadSlot(c.Witness, c.WitnessPath) // a file that can't be read proves nothing
	return decodeWitness(value).proven
}

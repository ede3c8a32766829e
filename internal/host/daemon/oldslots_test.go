package daemon

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestHostFindsOnlyTheLogicalSlotsInAReplicasFiles(t *testing.T) {
	data := t.TempDir()
	if slots, err := oldSlots(data); slots != nil || err != nil {
		t.Errorf("with no server, it finds %v (%v)", slots, err)
	}
	for name, database := range map[string]uint32{"cdc": 5, "physical": 0} {
		state, dir := make([]byte, 200), filepath.Join(data, "postgres/current/data/pg_replslot", name)
		binary.NativeEndian.PutUint32(state, 0x1051CA1)
		copy(state[16:], name)
		binary.NativeEndian.PutUint32(state[80:], database)
		binary.NativeEndian.PutUint32(state[4:], crc32.Checksum(state[8:], crc32.MakeTable(crc32.Castagnoli)))
		if err := os.MkdirAll(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(dir, "state"), state, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if slots, err := oldSlots(data); !slices.Equal(slots, []string{"cdc"}) || err != nil {
		t.Errorf("it finds %v (%v)", slots, err)
	}
}

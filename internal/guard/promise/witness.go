package promise

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// witnessState is what a witness says: how far the disk had got.
type witnessState struct {
	term, seq    uint64
	position     shard.Position
	proven, lost bool
	// unbroken is set from a replica's placement until it is proven, or may have forgotten something.
	unbroken bool
}

const (
	witnessSize = 4*8 + 1
	provenBit   = 1
	lostBit     = 2
	unbrokenBit = 4
)

// placed is a witness as the host begins it. A first run adds that its log is empty.
var placed = witnessState{unbroken: true}

func (t witnessState) token() *api.Token { return &api.Token{Term: t.term, Seq: t.seq} }

func (t witnessState) appendTo(b []byte) []byte {
	for _, field := range [...]uint64{t.term, t.seq, t.position.Term, t.position.Index} {
		b = binary.LittleEndian.AppendUint64(b, field)
	}
	var flags byte
	if t.proven {
		flags |= provenBit
	}
	if t.lost {
		flags |= lostBit
	}
	if t.unbroken {
		flags |= unbrokenBit
	}
	return append(b, flags)
}

// decodeWitness gives the zero state, which proves nothing, for anything
// that appendTo did not write.
func decodeWitness(b []byte) witnessState {
	if len(b) != witnessSize || b[witnessSize-1]&^unbrokenBit > lostBit {
		return witnessState{}
	}
	le, flags := binary.LittleEndian, b[witnessSize-1]
	return witnessState{
		term:     le.Uint64(b),
		seq:      le.Uint64(b[8:]),
		position: shard.Position{Term: le.Uint64(b[16:]), Index: le.Uint64(b[24:])},
		proven:   flags == provenBit,
		lost:     flags&lostBit != 0,
		unbroken: flags&unbrokenBit != 0,
	}
}

// witness is the file that lets a restarted process trust its disk.
type witness struct {
	slot    *disk.Slot
	kept    witnessState
	writing bool
	written sched.Signal
	buf     []byte
	// cutTo, while a cut is under way, is where the log will end.
	cutTo *shard.Position
}

func (w *witness) open(c Copies) (witnessState, error) {
	if err := c.Witness.MkdirAll(filepath.Dir(c.WitnessPath)); err != nil {
		return witnessState{}, err
	}
	slot, value, err := disk.OpenSlot(c.Witness, c.WitnessPath)
	if err != nil && !errors.Is(err, disk.ErrCorrupt) {
		return witnessState{}, err
	}
	w.slot, w.kept = slot, decodeWitness(value)
	return w.kept, nil
}

// BeginWitness gives a replica that has just been placed its first witness, unless one of its name has run here.
func (c Copies) BeginWitness() error {
	if ran, err := c.ran(); ran || err != nil {
		return err
	}
	var w witness
	if _, err := w.open(c); err != nil {
		return err
	}
	return errors.Join(w.slot.Write(placed.appendTo(nil)), w.slot.Close())
}

// wantedWitness is what the witness should say now.
func (k *Keeper) wantedWitness() witnessState {
	onDisk := k.files.inData
	token := onDisk.GetPromise().GetToken()
	t := witnessState{term: token.GetTerm(), seq: token.GetSeq(), lost: k.lost, proven: k.proven && !onDisk.GetLostData()}
	t.unbroken = k.unbroken
	switch {
	case k.damaged:
	case k.witness.cutTo != nil:
		t.position = *k.witness.cutTo
	default:
		t.position = k.owner.Durable()
	}
	return t
}

// UpdateWitness returns once the witness is no older than the call.
func (k *Keeper) UpdateWitness() error {
	w := &k.witness
	for w.writing {
		k.Sched.Wait(&w.written, sched.Forever)
	}
	t := k.wantedWitness()
	if t == w.kept {
		return nil
	}
	w.writing, w.buf = true, t.appendTo(w.buf[:0])
	err := w.slot.Write(w.buf)
	w.writing = false
	w.written.Broadcast()
	if err != nil {
		return fmt.Errorf("writing the witness: %w", err)
	}
	w.kept = t
	k.owner.Witnessed(t.position)
	return nil
}

// Position is the end of the log as others are told it.
func (k *Keeper) Position() shard.Position {
	if k.damaged {
		return shard.Position{}
	}
	return k.witness.kept.position
}

// Witnessed is the position that the witness has, whatever has become of the data.
func (k *Keeper) Witnessed() shard.Position { return k.witness.kept.position }

// Cut runs a cut of the log. It lowers the witness first, or a crash between the two would look like lost data.
func (k *Keeper) Cut(to shard.Position, cut func() error) error {
	k.witness.cutTo = &to
	err := k.UpdateWitness()
	if err == nil {
		err = cut()
	}
	k.witness.cutTo = nil
	return errors.Join(err, k.UpdateWitness())
}

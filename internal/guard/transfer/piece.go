package transfer

import "cellmend/api"

// Divisible is a piece of a copy's stream, which may go in parts as a long entry does.
type Divisible struct{ divisible }

// Divide returns one with this data.
func Divide(data []byte) Divisible { return Divisible{divisible{data: data}} }

// Piece returns the part that an asker wants, and reports whether that ends the piece.
func (d *Divisible) Piece(want *api.Want) (piece *api.Piece, ends bool) {
	data, part := d.part(want)
	return &api.Piece{Data: data, Part: part}, final(data, part)
}

// Awaiting counts the time of a call to a copy's source as a wait for data.
func (r *Receiver) Awaiting(call func()) {
	r.awaitSource(1)
	defer r.awaitSource(-1)
	call()
}

// NoteReceived counts bytes of a copy that have just come.
func (r *Receiver) NoteReceived(bytes int) {
	r.received, r.receivedAt = r.received+uint64(bytes), r.Sched.Now()
}

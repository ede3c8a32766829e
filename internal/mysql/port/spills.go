package port

import (
	"bytes"
	"slices"

	"cellmend/internal/child"
	"cellmend/internal/mysql/wire"
)

// interruption is the whole of error 1317.
const interruption = "\xff\x25\x05#70100Query execution was interrupted"

// explainSpill takes some of the server's answer. If that ends a statement which was interrupted for its temporary files,
// it gives the error of a full disk instead, as a plain server would have a moment later.
func (s *session) explainSpill(p []byte) []byte {
	const errTableFull = 1114
	at := len(p) - len(interruption) - wire.HeaderBytes
	if at < 0 || !bytes.HasSuffix(p, []byte(interruption)) || !s.tracker.Idle() || !s.service.backend.SpilledTooMuch(s.id) {
		return p
	}
	full := wire.Reply(wire.Failure(errTableFull, "HY000", "The table is full: "+child.SpillMessage))
	full[wire.HeaderBytes-1] = p[at+wire.HeaderBytes-1]
	return slices.Concat(p[:at], full)
}

package port

import "cellmend/internal/readgate"

// needs works out what a server's messages need of the primary's term, from their kinds and their commands' tags.
//
// Only these are provisional: a BEGIN, and inside a transaction block a SET or a SAVEPOINT.
// None of them holds until the block's end, which is never provisional. Rows, empty results, counts of rows and errors
// are reads. Whatever may tell of the commit of a write is a commit, as is any command that is not known to be a read.
type needs struct {
	// highest is that of the messages since it was last taken.
	highest readgate.Need
	// inBlock says that the session is known to be inside a transaction block.
	inBlock bool
	// wrote says that a command which may write has run since the session was last idle.
	wrote bool
	// prepared says that a statement was parsed or bound, and has not run since. That alone tells of the catalog.
	prepared bool
}

// take returns the need of the messages since the last call.
func (n *needs) take() readgate.Need {
	if n.prepared {
		n.raise(readgate.Read)
	}
	need := n.highest
	n.highest, n.prepared = readgate.Provisional, false
	return need
}

func (n *needs) raise(need readgate.Need) { n.highest = max(n.highest, need) }

// message takes the next part of a message's body. A whole tag goes to complete too.
func (n *needs) message(kind byte, body []byte, last bool) {
	const parsed, bound, closed, noData, ready, tag, notice, callResult = '1', '2', '3', 'n', 'Z', 'C', 'N', 'V'
	switch kind {
	case closed:
	case parsed, bound, noData:
		n.prepared = true
	case ready:
		if len(body) > 0 {
			n.ready(body[0])
		}
	case tag:
		if !last {
			n.raise(readgate.Commit)
		}
	case notice: // A procedure can commit, and then say so in a notice.
		n.raise(readgate.Commit)
	case callResult:
		n.write()
	default:
		n.raise(readgate.Read)
	}
}

func (n *needs) ready(status byte) {
	const idle, inBlock = 'I', 'T'
	switch {
	case status == idle && n.wrote:
		n.raise(readgate.Commit)
	case status != inBlock || n.prepared:
		n.raise(readgate.Read)
	}
	n.inBlock = status != idle
	n.wrote = n.wrote && n.inBlock
}

// complete takes a command's tag, without its counts.
func (n *needs) complete(command []byte) {
	n.prepared = false
	switch string(command) {
	case "BEGIN", "START TRANSACTION":
		n.inBlock = true
	case "SET", "SAVEPOINT":
		if !n.inBlock {
			n.raise(readgate.Read)
		}
	case "COMMIT", "ROLLBACK": // After AND CHAIN or TO SAVEPOINT, the next ReadyForQuery shows the block again.
		if n.inBlock = false; n.wrote && string(command) == "COMMIT" {
			n.raise(readgate.Commit)
		}
		n.raise(readgate.Read)
	case "PREPARE TRANSACTION":
		n.inBlock = false
		n.write()
	case "SELECT", "FETCH", "MOVE", "SHOW", "RESET", "RELEASE", "DECLARE CURSOR", "CLOSE CURSOR", "CLOSE CURSOR ALL",
		"PREPARE", "DEALLOCATE", "DEALLOCATE ALL", "DISCARD ALL":
		n.raise(readgate.Read)
	default:
		n.write()
	}
}

func (n *needs) write() {
	if n.wrote = true; n.inBlock {
		n.raise(readgate.Read)
	} else {
		n.raise(readgate.Commit)
	}
}

package front

import (
	"encoding/binary"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// AdminShutdown is the SQLSTATE with which a server ends a session for no fault of the client's.
const AdminShutdown = "57P01"

// maxWaiting is how much of a session's requests is read while they are held. Up to there, the end of
// a client that has given up is noticed, so that its request does not run afterwards.
const maxWaiting = 64 << 10

// farewell is the last message to a session that can't go on.
func farewell(why string) []byte {
	message, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: AdminShutdown, Message: why}).Encode(nil)
	return message
}

// A port and a gateway that moves sessions speak to each other in asides: messages of a kind that PostgreSQL does not have,
// and that no client or server sees. The first byte of the body is the subject.
const (
	// AsideKind begins each.
	AsideKind = '~'
	// ticketAside gives the gateway what the session needs to log in at another replica.
	ticketAside = 't'
	// holdAside has the gateway hold the session once it is between transactions, and releaseAside undoes that.
	// The gateway sends a holdAside back when it has done so. Each has the number of the port's hold.
	holdAside, releaseAside = 'h', 'r'
	// libraryAside asks the port for a library in the session's backend that keeps it from moving. The answer names one, or none.
	libraryAside = 'l'
	// codeAside comes before that answer if functions or views have changed since the session's login, and lists those commits.
	codeAside = 'c'
)

func aside(subject byte, body ...byte) []byte {
	return append(append(binary.BigEndian.AppendUint32([]byte{AsideKind}, uint32(4+1+len(body))), subject), body...)
}

// between reports whether the server has answered all that it was sent, and is in no transaction.
func between(requests *pipeline, answers *framer) bool {
	return answers.transaction.outside && answers.have == 0 && requests.answered(answers.readies)
}

// reach is how far a session may go on.
type reach int

const (
	anyTransaction reach = iota
	openTransaction
	openRequest
)

// givable returns how many bytes at the start of p the server may have now. A pipeline goes on one request at a time, which is
// a Query or all up to a Sync. A server can't be made to drop those that it has: to cancel one lets the next run, even outside the
// transaction that was meant for it, and to end the backend may catch it amid a commit. ahead.go has the exception.
func givable(p []byte, requests pipeline, answers *framer, within reach) int {
	const commands = "QFPBDEC"
	for rest := p; len(rest) > 0; {
		if requests.have == 0 && !requests.unsynced && !requests.awaitsData() {
			answered := requests.answered(answers.readies)
			command := strings.IndexByte(commands, rest[0]) >= 0
			reached := within == openRequest || within == openTransaction && answers.transaction.outside
			if answered && reached || command && !answered {
				return len(p) - len(rest)
			}
		}
		ahead := requests.frames
		_, after, _ := ahead.next(rest)
		requests.take(rest[:len(rest)-len(after)])
		rest = after
	}
	return len(p)
}

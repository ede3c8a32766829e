package pgwire

import "encoding/binary"

// A port and a gateway that moves sessions speak to each other in asides: messages of a kind that PostgreSQL does not have,
// and that no client or server sees. The first byte of the body is the subject.
const (
	// AsideKind begins each.
	AsideKind = '~'
	// TicketAside gives the gateway what the session needs to log in at another replica.
	TicketAside = 't'
	// HoldAside has the gateway hold the session once it is between transactions. The gateway sends it back when it has done so.
	HoldAside = 'h'
	// ReleaseAside undoes a HoldAside. Both have the number of the port's hold.
	ReleaseAside = 'r'
	// LibraryAside asks the port for a library in the session's backend that keeps it from moving. The answer names one, or none.
	LibraryAside = 'l'
	// CodeAside comes before that answer if functions or views have changed since the session's login, and lists those commits.
	CodeAside = 'c'
	// StampAside follows a login with a password, and has the sessionstate.Stamp of the catalogs.
	StampAside = 'm'
)

// Aside returns the message with that subject and body.
func Aside(subject byte, body ...byte) []byte {
	return append(append(binary.BigEndian.AppendUint32([]byte{AsideKind}, uint32(4+1+len(body))), subject), body...)
}

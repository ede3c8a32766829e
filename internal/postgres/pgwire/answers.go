package pgwire

// Unasked reports whether a server may send a kind of message to an idle session: a notification, a notice or a changed setting.
func Unasked(kind byte) bool { return kind == 'A' || kind == 'N' || kind == 'S' }

// Answers follows a server's messages far enough to tell whether its session is in a transaction.
type Answers struct {
	Frames
	// Readies counts the ReadyForQuery messages.
	Readies int
	// Outside says that the last of them was outside any transaction.
	Outside bool
	// Idle says so too, and that only unasked messages have come since. Whoever passes on a request clears it.
	Idle bool
	// Demanded says that a step of a login has come.
	Demanded bool
}

// Next is that of Frames, and follows the part of a message that it returns.
func (a *Answers) Next(p []byte) (body, rest []byte, known bool) {
	if body, rest, known = a.Frames.Next(p); known && !Unasked(a.Kind()) {
		a.Demanded = a.Demanded || a.Kind() == 'R'
		ready := a.Kind() == 'Z' && len(body) > 0
		if a.Idle = ready && body[0] == 'I'; ready {
			a.Readies, a.Outside = a.Readies+1, a.Idle
		}
	}
	return body, rest, known
}

// Take follows the server's next bytes.
func (a *Answers) Take(p []byte) {
	for len(p) > 0 {
		_, p, _ = a.Next(p)
	}
}

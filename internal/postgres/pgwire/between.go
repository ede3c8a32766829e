package pgwire

import "strings"

// MaxWaiting is how much of a session's requests is read while they are held. Up to there, the end of
// a client that has given up is noticed, so that its request does not run afterwards.
const MaxWaiting = 64 << 10

// BetweenTransactions reports whether the server has answered all that it was sent, and is in no transaction.
func BetweenTransactions(requests *Pipeline, answers *Answers) bool {
	return answers.Outside && answers.have == 0 && requests.Answered(answers.Readies)
}

// Reach is how far a session may go on.
type Reach int

// A session may go on for ever, to the end of its open transaction, or to the end of its open request.
const (
	AnyTransaction Reach = iota
	OpenTransaction
	OpenRequest
)

// Givable returns how many bytes at the start of p the server may have now. A pipeline goes on one request at a time, which is
// a Query or all up to a Sync. A server can't be made to drop those that it has: to cancel one lets the next run, even outside the
// transaction that was meant for it, and to end the backend may catch it amid a commit. The port makes an exception for reads.
func Givable(p []byte, requests Pipeline, answers *Answers, within Reach) int {
	const commands = "QFPBDEC"
	for rest := p; len(rest) > 0; {
		if requests.have == 0 && !requests.unsynced && !requests.AwaitsData() {
			answered := requests.Answered(answers.Readies)
			command := strings.IndexByte(commands, rest[0]) >= 0
			reached := within == OpenRequest || within == OpenTransaction && answers.Outside
			if answered && reached || command && !answered {
				return len(p) - len(rest)
			}
		}
		ahead := requests.Frames
		_, after, _ := ahead.Next(rest)
		requests.Take(rest[:len(rest)-len(after)])
		rest = after
	}
	return len(p)
}

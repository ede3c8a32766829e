package server

import (
	"regexp"
	"strings"
	"syscall"
	"time"
)

// A server's checkpointer and background writer close all of their files after each restartpoint. An opening that ends before Openers
// has seen its descriptor would count as a stranger's, and its whole segment would have to be read again.

// restartpointEndPath matches the last directory that a restartpoint lists. The checkpointer still has its files open then.
var restartpointEndPath = regexp.MustCompile(`^(pg_subtrans)\x00`)

// wakeWriterAfter is ample for the rest of a restartpoint.
const wakeWriterAfter = 50 * time.Millisecond

// answerRestartpoint holds the checkpointer until its descriptors have been seen.
//
// The background writer closes its files at the end of its next round. If it is asleep, that round comes only with pages to write, and it
// would close their files as soon as it had opened them. So it is woken now, when the restartpoint has left it nothing to write.
func (g *syscallGate) answerRestartpoint(n notification, openers *Openers) {
	openers.matchOthers()
	g.answer(n, true)
	time.Sleep(wakeWriterAfter)
	for _, m := range openers.process.staff() {
		if strings.HasSuffix(m.title, " background writer") && !strings.Contains(m.title, "[local]") {
			openers.process.signal(m.PID, syscall.SIGUSR1) // the signal only sets its latch
		}
	}
}

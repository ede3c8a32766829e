package member

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"go.uber.org/zap/zapcore"
)

// ErrOldDisk means that a member's log lacks entries that it had acknowledged, as after a restore of its disk.
var ErrOldDisk = errors.New("this member's data is older than what it had told the others")

// shortLog is raised when the leader counts on entries that this member no longer has. Raft has no way to say so but a panic.
type shortLog alarm

// OnWrite implements zapcore.CheckWriteHook. It ends raft's goroutine, so that the member answers nothing more.
func (s shortLog) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	if !strings.HasSuffix(entry.Message, "Was the raft log corrupted, truncated, or lost?") {
		panic(entry.Message)
	}
	alarm(s).raise()
	runtime.Goexit()
}

// setAside leaves the member with no data, so that its next start gives up an identity that may have voted.
func (m *member) setAside(why error) error {
	kept := fmt.Sprintf("%s.old-%d", m.dir(), time.Now().Unix())
	if err := os.Rename(m.dir(), kept); err != nil {
		return fmt.Errorf("%w. Move it away, and start the member again: %w", why, err)
	}
	return fmt.Errorf("%w, and is now in %s. At its next start it joins as a new member", why, kept)
}

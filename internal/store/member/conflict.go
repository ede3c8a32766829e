package member

import (
	"fmt"
	"sync/atomic"

	"go.uber.org/zap/zapcore"
)

// conflict finds out whether the leader has another entry in the place of one that this member has applied.
// Raft says so only in its debug log, which slows every request, so that is read only while the member is stuck.
type conflict struct {
	// applied is the member's index while it is stuck, and otherwise 0.
	applied atomic.Uint64
	found   atomic.Bool
}

func (c *conflict) forget() {
	c.applied.Store(0)
	c.found.Store(false)
}

// Enabled implements zapcore.Core.
func (c *conflict) Enabled(level zapcore.Level) bool {
	return level == zapcore.DebugLevel && c.applied.Load() > 0
}

// Check implements zapcore.Core.
func (c *conflict) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	var id, term, index uint64
	if c.Enabled(entry.Level) && entry.LoggerName == "raft" {
		_, err := fmt.Sscanf(entry.Message, "%x [logterm: %d, index: %d] rejected MsgApp", &id, &term, &index)
		if err == nil && index <= c.applied.Load() {
			c.found.Store(true)
		}
	}
	return checked
}

// With implements zapcore.Core.
func (c *conflict) With([]zapcore.Field) zapcore.Core { return c }

// Write implements zapcore.Core.
func (*conflict) Write(zapcore.Entry, []zapcore.Field) error { return nil }

// Sync implements zapcore.Core.
func (*conflict) Sync() error { return nil }

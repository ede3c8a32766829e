package proxy

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// Contain does some of one session's work. It logs a panic and returns it as an error, so that a bug ends only that session.
func Contain(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a session has met a bug, and is ended", "panic", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("the session has met a bug: %v", cause)
		}
	}()
	return work()
}

// Contained returns the body of a session's goroutine, which calls end after a panic in its work.
func Contained(work, end func()) func() {
	return func() {
		if Contain(func() error { work(); return nil }) != nil {
			end()
		}
	}
}

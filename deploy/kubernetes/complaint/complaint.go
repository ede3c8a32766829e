// Package complaint keeps a loop that tries again and again from logging one error at each try.
package complaint

import "log/slog"

// Last remembers the latest error under each message. Its zero value is ready, for one goroutine.
type Last struct{ said map[string]string }

// Log logs an error unless it is the same as the last one under that message. A nil error is a success, which forgets the last one.
func (l *Last) Log(message string, err error) {
	switch {
	case err == nil:
		delete(l.said, message)
	case l.said[message] != err.Error():
		if l.said == nil {
			l.said = map[string]string{}
		}
		l.said[message] = err.Error()
		slog.Warn(message, "error", err)
	}
}

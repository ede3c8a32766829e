package postgres

import (
	"context"
	"errors"
	"time"
)

const (
	// recopyFile holds a recopy. It outlasts the process, which agents restart when mending keeps failing.
	recopyFile = "recopied"
	// If new data does not help, the next copy waits this long, and each after it twice as long.
	firstRecopyPause, maxRecopyPause = 10 * time.Second, 6 * time.Hour
)

// recopy is the last try at replacing the data of a server that does not start.
type recopy struct {
	At    time.Time     `json:"at"`
	Pause time.Duration `json:"pause"`
}

// replaceSuspect replaces the data of a server that does not start, unless that was tried
// lately. The data may not be the cause, so it stays in use unless a copy succeeds.
func (e *Engine) replaceSuspect(ctx context.Context, source string) {
	var last recopy
	if content, err := e.home.ReadFile(recopyFile); err == nil {
		_ = unseal(recopyFile, content, &last) // a damaged one only costs a copy
	}
	if time.Since(last.At).Abs() < last.Pause {
		return
	}
	how, err := e.rebuildFrom(ctx, source)
	pause := max(last.Pause, retryPause(last.Pause))
	if err == nil {
		e.opts.Log.Info("replaced the data of a server that does not start", "source", source)
		pause = min(max(2*last.Pause, firstRecopyPause), maxRecopyPause)
	}
	if how != "" {
		err = errors.Join(err, e.home.Put(recopyFile, seal(recopy{time.Now(), pause})))
	}
	if err != nil {
		e.opts.Log.Warn("replacing the data of a server that does not start failed", "source", source, "error", err)
	}
}

// forgetRecopy is for a server that has run steadily.
func (e *Engine) forgetRecopy() {
	if err := e.home.RemoveAll(recopyFile); err != nil {
		e.opts.Log.Warn("the next replacement of the server's data may be delayed", "error", err)
	}
}

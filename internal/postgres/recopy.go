package postgres

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// recopyFile holds a recopy. It outlasts the process, which agents restart when mending keeps failing.
const recopyFile = "recopied"

// recopy is the last try at replacing damaged data.
type recopy struct {
	At    time.Time     `json:"at"`
	Pause time.Duration `json:"pause"`
}

func (e *Engine) lastRecopy() (last recopy, due bool) {
	if content, err := e.home.ReadFile(recopyFile); err == nil {
		_ = unseal(recopyFile, content, &last) // a damaged one only costs a copy
	}
	return last, time.Since(last.At).Abs() >= last.Pause
}

// offerReplacement has a standby that runs on damaged data stopped for a copy, if its primary
// has better. It reports whether it got as far as asking.
func (e *Engine) offerReplacement(ctx context.Context) (asked bool) {
	var source string
	e.get(func() { source = e.wanted.GetSource() })
	if _, due := e.lastRecopy(); source == "" || !due {
		return false
	}
	err := e.withPrimary(ctx, source, e.look(), func(conninfo string, conn *pgconn.PgConn) error {
		asked = true
		return e.vet(ctx, conninfo, conn)
	})
	if err != nil && asked {
		e.opts.Log.Warn("damaged data is kept, since the primary's may be no better", "source", source, "error", err)
	}
	e.set(func() { e.health.replaceable = err == nil })
	return asked
}

// replaceDamaged replaces the data of a stopped server, unless that was tried lately. It stays in use unless a copy succeeds.
func (e *Engine) replaceDamaged(ctx context.Context, source string) {
	last, due := e.lastRecopy()
	if !due {
		return
	}
	e.announce(func() { e.health.copying = true })
	defer e.announce(func() { e.health.copying = false })
	how, err := e.rebuildFrom(ctx, source)
	pause := max(last.Pause, retryPause(last.Pause))
	if err == nil {
		e.opts.Log.Info("replaced the server's damaged data", "source", source)
		pause = min(max(2*last.Pause, firstRecopyPause), maxRecopyPause)
	}
	if how != "" {
		err = errors.Join(err, e.home.Put(recopyFile, seal(recopy{time.Now(), pause})))
	}
	if err != nil {
		e.opts.Log.Warn("replacing the server's damaged data failed", "source", source, "error", err)
	}
}

// forgetRecopy is for a server that has run steadily, on sound data.
func (e *Engine) forgetRecopy() {
	if err := e.home.RemoveAll(recopyFile); err != nil {
		e.opts.Log.Warn("the next replacement of the server's data may be delayed", "error", err)
	}
}

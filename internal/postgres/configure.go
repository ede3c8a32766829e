package postgres

import (
	"context"
	"errors"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/api"
	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/supervisor"
	"cellmend/internal/sched"
)

const (
	configureTimeout = 2 * time.Second
	// maxRelayFailures is about two seconds' worth.
	maxRelayFailures = 40
)

// actualSettings is what was last configured, overlaid with whatever the server says
// is otherwise. The caller holds mu.
func (e *Engine) actualSettings() *api.Settings {
	s := &e.server
	if !e.drifted() {
		return e.wanted
	}
	settings := e.wanted.CloneVT()
	if s.fault != "" {
		settings.Drifted = append(settings.Drifted, string(s.fault))
		settings.ReadOnly = settings.ReadOnly && s.fault != supervisor.PromotedByHand
		return settings
	}
	if e.restart == restarting {
		settings.Drifted = append(settings.Drifted, restartingDrift)
	}
	if s.relayFailures > maxRelayFailures {
		settings.Drifted = append(settings.Drifted, "the server refuses its guard's replication connection")
	}
	if e.leading {
		settings.ReadOnly = s.ReadOnly
		return settings
	}
	settings.Apply = !s.Paused
	if s.Conninfo != server.Conninfo {
		settings.Source = sourceOf(s.Conninfo)
		settings.Drifted = append(settings.Drifted, "primary_conninfo")
	}
	if s.ReadOnly {
		settings.Drifted = append(settings.Drifted, "default_transaction_read_only")
	}
	return settings
}

// drifted reports whether the server differs from what was configured. The caller holds mu.
func (e *Engine) drifted() bool {
	s := &e.server
	standbyDrifted := !e.leading && (s.Paused == e.wanted.GetApply() || s.Conninfo != server.Conninfo)
	return s.fault != "" || e.restart == restarting || s.relayFailures > maxRelayFailures || s.Up && (s.ReadOnly || standbyDrifted)
}

// sourceOf returns the address in a primary_conninfo, and never its password.
func sourceOf(conninfo string) string {
	config, err := pgconn.ParseConfig(conninfo)
	if conninfo == "" || err != nil {
		return ""
	}
	return net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port)))
}

// Configure implements engine.Engine. A standby refuses writes whatever is set.
func (e *Engine) Configure(settings *api.Settings) error {
	var drifted, locked bool
	e.set(func() {
		e.wanted = settings.CloneVT()
		e.wanted.Drifted = nil
		drifted, locked = e.drifted(), e.files.Findings().Locked != nil
	})
	if locked {
		if err := e.outside(func() error { return e.home.RestoreModes(currentData) }); err != nil {
			e.opts.Log.Warn("the server's files can't be made its own again", "error", err)
		}
	}
	if !drifted {
		return nil
	}
	return e.change("putting the server's settings right", func() error {
		var s serverState
		var led bool
		e.set(func() {
			// A server that has led is started again only by Yield.
			if s, led = e.server, e.ledger != nil && e.ledger.Led; !led {
				e.server.fault = ""
			}
		})
		if s.fault != "" && led {
			return errors.New(string(s.fault))
		}
		if !s.Up {
			return nil
		}
		return corrector{e}.putRight(s, settings.GetApply())
	})
}

// corrector puts right the settings of a server that runs.
type corrector struct{ e *Engine }

// correct changes what a reading says is wrong, and reloads the rest.
func (c corrector) correct(ctx context.Context, s serverState, apply bool) error {
	err := errors.Join(c.e.home.ResetOverrides(currentData), s.process.Reload())
	if err != nil || s.Paused != apply {
		return err
	}
	statement := "select pg_wal_replay_pause()"
	if apply {
		statement = "select pg_wal_replay_resume()"
	}
	_, err = c.e.session.Row(ctx, statement)
	return err
}

// putRight corrects until a probe agrees, since a reload is only a signal, and
// a second fault may have come after the probe that found the first.
func (c corrector) putRight(s serverState, apply bool) error {
	e := c.e
	ctx, cancel := context.WithTimeout(e.life, configureTimeout)
	defer cancel()
	for corrected := (time.Time{}); ; {
		if time.Since(corrected) > supervisor.ProbeEvery {
			if err := c.correct(ctx, s, apply); err != nil {
				return err
			}
			corrected = time.Now()
		}
		began, right := time.Now(), false
		s.watcher.ProbeNow()
		err := e.awaitServer(ctx, func() bool {
			right, s.Reading = !e.drifted(), e.server.Reading
			return right || s.Asked.After(began)
		})
		if err != nil || right {
			return err
		}
		sched.Rest(ctx, promotePoll)
	}
}

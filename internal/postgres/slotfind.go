package postgres

import (
	"context"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cellmend/internal/postgres/server"
	"cellmend/internal/sched"
)

const (
	// findEvery is how often a follower asks a primary of 0.2 for its slots.
	findEvery = time.Second
	findQuery = "select string_agg(slot_name, ' ' order by slot_name) from pg_replication_slots where slot_type = 'logical' and not temporary"
)

// FindPrimarySlots implements guard.SlotFinder. Such a primary passes no slot on, so a planned move must wait until it has none.
func (e *Engine) FindPrimarySlots(wanted bool) {
	e.get(func() { e.slots.finding = wanted })
	if wanted {
		select {
		case e.slots.findNow <- struct{}{}:
		default:
		}
	}
}

// keepFindingSlots reports the primary's slots for as long as that is wanted.
func (e *Engine) keepFindingSlots(ctx context.Context) {
	for reported := ""; ; {
		select {
		case <-e.slots.findNow:
		case <-ctx.Done():
			return
		}
		for rest := time.Duration(0); sched.Rest(ctx, rest); {
			var v view
			var source string
			var finding bool
			if e.get(func() { v, source, finding = e.view(), e.wanted.GetSource(), e.slots.finding && !e.leading }); !finding {
				break
			}
			// A rebuild needs the tunnel.
			if rest = probeEvery; source == "" || v.ledger == nil || v.Data != sound {
				continue
			}
			rest = findEvery
			found, err := e.slotsAt(ctx, source, v)
			e.announce(func() {
				if e.slots.sought = true; err == nil {
					e.slots.found = found
				}
			})
			if err != nil && ctx.Err() == nil && err.Error() != reported {
				reported = err.Error()
				e.opts.Log.Warn("the primary's logical slots can't be listed, so a planned move may lose them", "error", err)
			}
		}
		e.announce(func() { e.slots.found = nil })
	}
}

// slotsAt returns nil only with an error.
func (e *Engine) slotsAt(ctx context.Context, source string, v view) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err = e.withPrimary(ctx, source, v, func(_ string, conn *pgconn.PgConn) error {
		row, err := server.Row(ctx, conn, findQuery)
		if err == nil {
			names = append([]string{}, strings.Fields(row[0])...)
		}
		return err
	})
	return names, err
}

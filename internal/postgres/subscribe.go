package postgres

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/sched"
)

// A subscription's workers commit as its row in pg_subscription says, whatever the server's settings, and by
// default that is asynchronously. Readers would see rows that have no write quorum. The publisher never hears of
// such rows, whatever the setting: see clearOutward.
//
// A new row is hidden until the relay acknowledges its commit. So the guard first locks the catalog of
// replication origins, which every worker reads as it starts, and unlocks it once it has put the row right.
const (
	subscriptionsFile = "pg_relation_filenode(6100)"
	holdWorkers       = "begin read write; set local lock_timeout = 200; lock table pg_replication_origin"
)

// subscriptions is how one run of a primary's server stands with them.
type subscriptions struct {
	// writers belongs to the relay.
	writers wal.Writers
	// The rest is under mu. held says that a session holds the workers back, until the transactions in awaited show.
	held    bool
	awaited []uint32
}

// guardSubscriptions takes a primary's records, which begin at the boundary at, before they can be acknowledged.
func (e *Engine) guardSubscriptions(records []byte, at wal.LSN) {
	var subs *subscriptions
	var file uint32
	var size wal.SegmentSize
	if e.get(func() { subs, file, size = e.server.subscriptions, e.server.subscriptionsFile, e.ledger.SegmentSize }); subs == nil {
		return
	}
	committed := subs.writers.Committed(size, records, at, file)
	if len(committed) == 0 {
		return
	}
	var held bool
	if e.get(func() { held, subs.held, subs.awaited = subs.held, true, append(subs.awaited, committed...) }); held {
		return
	}
	ctx, cancel := context.WithTimeout(e.life, probeTimeout)
	defer cancel()
	session := e.home.NewSession()
	if _, err := session.Row(ctx, holdWorkers); err != nil {
		e.opts.Log.Warn("a new subscription may commit asynchronously until the next audit", "error", err)
		session.Close()
		e.get(func() { subs.held, subs.awaited = false, nil })
		return
	}
	go e.releaseWorkers(session, subs) // it ends with the server
}

// releaseWorkers puts the rows right once the awaited transactions show, and ends the session that holds the workers.
func (e *Engine) releaseWorkers(session *server.Session, subs *subscriptions) {
	defer session.Close()
	var err error
	for done := 0; ; {
		var awaited []uint32
		var held bool
		e.get(func() {
			awaited = subs.awaited
			if held = err == nil && len(awaited) > done; !held {
				subs.held, subs.awaited = false, nil
			}
		})
		if !held {
			break
		}
		// Another session commits the change, so that a transaction which ends meanwhile still finds the workers held.
		if err = awaitShown(e.life, session, awaited[done:]); err == nil {
			// The workers stay held for as long as a lock of the user's is in the way.
			for err = e.makeSubscriptionsSynchronous(e.life); server.Blocked(err) && sched.Rest(e.life, probeEvery); {
				err = e.makeSubscriptionsSynchronous(e.life)
			}
		}
		done = len(awaited)
	}
	if err != nil {
		e.opts.Log.Warn("a new subscription may commit asynchronously until the next audit", "error", err)
	}
}

// awaitShown waits until other sessions can see what the transactions did. That takes a write quorum.
func awaitShown(ctx context.Context, session *server.Session, transactions []uint32) error {
	var ids []string
	for _, id := range transactions {
		// The WAL has only an id's low half. The whole is within 2^31 of the session's own.
		ids = append(ids, fmt.Sprintf("own + ((%d - own + 2147483648) & 4294967295) - 2147483648", id))
	}
	running := "select count(*) from (select pg_current_xact_id()::text::bigint own) n, unnest(array[" + strings.Join(ids, ", ") +
		"]) id where pg_xact_status(id::text::xid8) = 'in progress'"
	for pause := time.Millisecond; ; pause = min(2*pause, probeEvery) {
		row, err := session.Row(ctx, running)
		if err != nil || row[0] == "0" {
			return err
		}
		if !sched.Rest(ctx, pause) {
			return ctx.Err()
		}
	}
}

func (e *Engine) makeSubscriptionsSynchronous(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	row, err := e.session.Row(ctx, server.SynchronousSubscriptions)
	if err == nil && row[0] != "" {
		e.opts.Log.Info("subscriptions were given synchronous_commit=on, so that a failover loses none of their rows", "subscriptions", row[0])
	}
	return err
}

func parseFile(text string) (uint32, error) {
	file, err := strconv.ParseUint(text, 10, 32)
	return uint32(file), err
}

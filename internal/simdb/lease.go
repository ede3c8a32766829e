package simdb

import (
	"time"

	"cellmend/internal/sched"
)

// lease lets a primary under `reads: lease` answer reads without asking its followers. Only reads renew it, so an idle shard pays nothing.
type lease struct {
	// asked is when the latest was asked for, and length is zero if there is none.
	asked    time.Time
	length   time.Duration
	renewing bool
}

// confirmRead yields until it is sure that no later term had been committed at the call.
func (db *DB) confirmRead(timeout time.Duration) error {
	if db.lead == nil || !db.gate.ReadsOnLease() {
		return db.gate.ConfirmRead(timeout)
	}
	l := &db.lead.lease
	age := sched.Passed(l.asked, db.s.Now())
	if age >= l.length {
		return db.renew(l, timeout)
	}
	if age >= l.length/2 && !l.renewing {
		l.renewing = true
		db.s.Go(func() {
			_ = db.renew(l, l.length) // the first read after the lease's end tries again, and reports
			l.renewing = false
		})
	}
	return nil
}

func (db *DB) renew(l *lease, timeout time.Duration) error {
	asked := db.s.Now()
	err := db.gate.ConfirmRead(timeout)
	if err == nil {
		l.asked, l.length = asked, db.gate.Lease()
	}
	return err
}

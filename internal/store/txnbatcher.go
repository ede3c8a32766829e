package store

import (
	"cmp"
	"errors"
	"slices"

	"cellmend/internal/sched"
)

// class orders the jobs that wait.
type class uint8

const (
	// finishing is commits and releases, which others may be waiting behind.
	finishing class = iota
	urgent
	elective
	// riding jobs get no request of their own until they have waited a while.
	riding
	classes
)

// job is one nested transaction, on one shard's or replica's keys.
type job struct {
	name string
	// mark is the one that txn was built for, or nil if any will do.
	mark *storeIdentity
	txn  *Txn
	// background jobs are tried until they succeed, or their mark or lease has gone.
	background bool
	lease      *lease
	// sent is set once it has been in a request, and then is called when it is done.
	sent bool
	then func()
	// undo is the release to run if this job's outcome is unknown.
	undo *job
	// again, if set, prepares it to be sent again after an unknown outcome, and
	// reports whether it should be. doubt is then the failure that left it unknown.
	again func(*job) bool
	doubt error

	done     bool
	result   Result
	err      error
	finished sched.Signal
}

// txnBatcher keeps a few requests in flight, and packs the jobs that wait into
// them. A job that finds a request free goes at once, and alone. Jobs of one
// name never overlap.
type txnBatcher struct {
	link   *link
	size   int
	idle   int
	queues [classes][]*job
	busy   map[string]bool
	// taken has each lock that was taken, until its key is known to be gone.
	taken map[string]*lock
	// timing is set while a coroutine waits to send the riding jobs off.
	timing bool
}

func newTxnBatcher(l *link, inFlight, size int) *txnBatcher {
	return &txnBatcher{link: l, size: size, idle: inFlight, busy: map[string]bool{}, taken: map[string]*lock{}}
}

// do runs a job. It fails at once, or as soon as it can, if the store is not up.
func (p *txnBatcher) do(c class, j *job) (Result, error) {
	if !p.link.up() {
		return Result{}, p.link.refusal()
	}
	p.add(c, j)
	sched.Until(p.link.s, &j.finished, sched.Forever, func() bool { return j.done })
	return j.result, j.err
}

func (p *txnBatcher) add(c class, j *job) {
	p.queues[c] = append(p.queues[c], j)
	p.start()
}

// ride queues a background job for the next request.
func (p *txnBatcher) ride(j *job) {
	p.queues[riding] = append(p.queues[riding], j)
	if !p.timing {
		p.timing = true
		p.link.s.Go(func() {
			p.link.s.Sleep(p.link.pace.Store().Ride())
			p.timing = false
			p.flush()
		})
	}
}

// flush lets the riding jobs start a request, behind all others.
func (p *txnBatcher) flush() {
	if len(p.queues[riding]) > 0 {
		p.queues[elective], p.queues[riding] = append(p.queues[elective], p.queues[riding]...), nil
		p.start()
	}
}

func (p *txnBatcher) start() {
	if p.idle > 0 && p.link.up() {
		p.idle--
		p.link.s.Go(p.work)
	}
}

// linkChanged resumes the background jobs, or refuses everything else.
func (p *txnBatcher) linkChanged() {
	if p.link.up() {
		p.start()
		return
	}
	for c := range p.queues {
		p.queues[c] = slices.DeleteFunc(p.queues[c], func(j *job) bool {
			if !j.background {
				j.finish(Result{}, p.link.refusal())
			}
			return !j.background
		})
	}
}

func (j *job) finish(result Result, err error) {
	j.done, j.result, j.err = true, result, err
	j.finished.Broadcast()
	if j.then != nil {
		j.then()
	}
}

func (p *txnBatcher) work() {
	for p.link.up() {
		batch := p.take()
		if len(batch) == 0 {
			break
		}
		if len(batch) == p.size {
			p.start()
		}
		p.send(batch)
	}
	p.idle++
}

func (p *txnBatcher) take() []*job {
	var batch []*job
	for c, queue := range p.queues {
		if class(c) == riding && len(batch) == 0 {
			break
		}
		var skipped []*job
		for len(queue) > 0 && len(batch) < p.size {
			j := queue[0]
			queue[0], queue = nil, queue[1:]
			switch {
			case j.done:
			case j.mark != nil && j.mark != p.link.mark || j.lease != nil && j.lease.ended:
				j.finish(Result{}, p.link.refusal())
			case p.busy[j.name]:
				skipped = append(skipped, j)
			default:
				p.busy[j.name], j.sent = true, true
				batch = append(batch, j)
			}
		}
		if len(skipped) > 0 {
			queue = append(skipped, queue...)
		}
		p.queues[c] = queue
	}
	return batch
}

// send runs a batch. After an unknown outcome it sends what callers wait for again,
// without waiting for the store to count as up. A probe, a clean-up and a fresh start
// would take three round trips more, which a slow store may not have between two blips.
func (p *txnBatcher) send(batch []*job) {
	l, m := p.link, p.link.mark
	for end := l.s.Now().Add(l.pace.Store().Resend()); len(batch) > 0; {
		ops := make([]Op, len(batch))
		for i, j := range batch {
			ops[i] = Nest(j.txn)
		}
		sent := l.s.Now()
		result, err := l.do(m, &Txn{Then: ops})
		if err == nil {
			for i, j := range batch {
				delete(p.busy, j.name)
				j.finish(result.Results[i], nil)
			}
			return
		}
		unknown := !errors.Is(err, errNotSent)
		worthAgain := unknown && !errors.Is(err, ErrReadOnly) && !errors.Is(err, ErrNoLease)
		if worthAgain && !errors.Is(err, ErrMoved) {
			l.s.Sleep(max(0, l.pace.retry-l.s.Now().Sub(sent)))
		}
		worthAgain = worthAgain && l.mark == m && !l.left && l.s.Now().Before(end)
		batch = slices.DeleteFunc(batch, func(j *job) bool {
			if unknown {
				j.doubt = err
			}
			if worthAgain && j.again != nil && j.again(j) {
				return false
			}
			p.giveUp(j, err)
			return true
		})
	}
}

// giveUp ends a job whose request failed, or queues it again if nobody waits for it.
func (p *txnBatcher) giveUp(j *job, err error) {
	delete(p.busy, j.name)
	if j.background {
		p.first(j)
		return
	}
	p.cleanUp(j)
	j.finish(Result{}, cmp.Or(j.doubt, err))
}

// cleanUp queues a job's undo, if one of its requests may yet arrive.
func (p *txnBatcher) cleanUp(j *job) {
	if j.doubt != nil && j.undo != nil {
		p.first(j.undo)
	}
}

func (p *txnBatcher) first(j *job) { p.queues[finishing] = slices.Insert(p.queues[finishing], 0, j) }

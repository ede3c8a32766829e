package drill

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cellmend/api"
	"cellmend/internal/lab"
	"cellmend/internal/lab/check"
	"cellmend/internal/lab/history"
	"cellmend/internal/lab/load"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

const (
	// giveUpAfter is on P1's clock, and far enough past its limit to show a miss.
	giveUpAfter = check.RepairLimit + 5*time.Second
	// stayFor is how long a replica must stay healthy, unless it is hit again.
	stayFor = 500 * time.Millisecond
	// surveyEvery is how often the rest of the shard is asked about a slow repair.
	surveyEvery = 200 * time.Millisecond
	// surveysToPolls is how many times more often a replica itself may be asked.
	surveysToPolls = 50
	// A repair younger than closeWatch is looked at every closeLook once only its write is missing.
	closeWatch = 10 * time.Millisecond
	closeLook  = 100 * time.Microsecond
)

// mark sends writes to a shard until one is acknowledged.
func (r *run) mark(ctx context.Context, shard string) (load.Mark, bool) {
	for {
		attempt, cancel := context.WithTimeout(ctx, writeTimeout)
		mark, err := r.load.Probe(attempt, shard)
		cancel()
		if err == nil || !sched.Rest(ctx, writePause) {
			return mark, err == nil
		}
	}
}

// repairProbe times one replica's repair, and keeps P1's clock for it.
type repairProbe struct {
	*run
	replica lab.Process
	began   time.Time
	record  history.Repair
	// running says that the clock is, and hitAgain that a later fault has a probe of its own.
	running, hitAgain atomic.Bool

	// damagedBoot is a run that lost its data. It may look healthy until it finds that out.
	damagedBoot uint64
	before      *api.Status
	refill      refill
	// subject is the replica, or the one that has been made to replace it.
	subject lab.Process
	direct  load.Direct
	marked  chan struct{}
	mark    load.Mark

	stopped history.Reason
	// since is when the clock last started or stopped, and ran its total before that.
	since time.Time
	ran   time.Duration
	// What the last survey found to stop the clock, and when the subject's
	// settings were first seen right since then.
	found                history.Reason
	surveyed, rightSince time.Time
}

func (k *strike) repairProbe(replica lab.Process, name string) probe {
	return k.newRepairProbe(replica, history.Repair{Fault: k.id, Name: name, Label: k.label}, k.before[replica.Name], k.action.is(losesData), k.onlooker(replica))
}

// onlooker returns the connection over which a probe reads its write back. For a lone wrong setting it
// logs in before the fault, since that takes a good part of the repair's time. The write does not use it.
func (k *strike) onlooker(replica lab.Process) load.Direct {
	direct := k.database.Dial(memberOf(replica), "")
	if k.action.name == doSet && len(k.parts) == 1 {
		ctx, cancel := context.WithTimeout(k.life, surveyEvery/4)
		defer cancel()
		_ = k.load.Greet(ctx, replica.Shard, direct) // the probe connects again if it must
	}
	return direct
}

// newRepairProbe takes the replica's status before the fault, and whether that destroys its data.
func (r *run) newRepairProbe(replica lab.Process, record history.Repair, before *api.Status, damages bool, direct load.Direct) probe {
	stop := context.AfterFunc(r.life, func() { direct.Close() }) // in case the fault never lands
	return func(began time.Time) func() {
		stop()
		record.Replica, record.Began = replica.Name, began.UnixNano()
		p := &repairProbe{run: r, replica: replica, subject: replica, began: began, since: began, surveyed: began, record: record, direct: direct, marked: make(chan struct{})}
		if p.before = before; damages {
			p.damagedBoot = before.GetBootId()
		}
		p.running.Store(true)
		p.setClock(r.conditions.unrepairable(replica), began)
		r.claims.watch(p)
		leave := r.claims.occupy(replica.Shard, damages)
		return func() {
			defer leave()
			p.watch(leave)
		}
	}
}

func (p *repairProbe) watch(leave func()) {
	ctx, cancel := context.WithCancel(p.life)
	p.watching.Add(1)
	defer p.watching.Add(-1)
	go func() {
		defer close(p.marked)
		p.mark, _ = p.run.mark(ctx, p.replica.Shard) // it fails only once the probe is over
	}()
	ended := p.awaitHealth(ctx, leave)
	cancel()
	<-p.marked
	p.direct.Close()
	p.setClock("", ended)
	p.running.Store(false)
	p.record.Ended = ended.UnixNano()
	p.history.Add(history.Event{Repair: &p.record})
}

// awaitHealth returns when the replica became healthy for good, or the probe gave up.
func (p *repairProbe) awaitHealth(ctx context.Context, leave func()) time.Time {
	var status *api.Status
	for ctx.Err() == nil {
		if status == nil || lab.Healthy(status) {
			status = p.ask(ctx, p.subject)
		} else {
			status = p.await(ctx, p.subject, status, max(surveyEvery, p.surveyPause())/4)
		}
		if at, healthy := p.healthy(ctx, status); healthy {
			p.running.Store(false)
			leave()
			if p.record.Healthy = p.stays(ctx, status); p.record.Healthy {
				return at
			}
			p.record.Seen = "a setting went wrong again"
			p.running.Store(true)
		}
		now := time.Now()
		if p.stopped != "" && (p.hitAgain.Load() || p.patience.Err() != nil || p.stopped == history.ObserveOnly && p.timeline.Err() != nil) {
			p.record.Superseded = p.hitAgain.Load()
			return now
		}
		p.judgeClock(ctx, status)
		if status == nil && p.calledOff(ctx) {
			p.record.Healthy = true
			return time.Now()
		}
		if p.stopped == "" && p.ran+time.Since(p.since) > giveUpAfter {
			break
		}
		if status == nil || lab.Healthy(status) {
			sched.Rest(ctx, p.pollPause(status != nil))
		}
	}
	return time.Now()
}

// calledOff reports whether the replica was made during the drill, and has been retired from a shard that is whole without it.
// That becomes of a replacement whose original is sound again before the swap, and it ends the repair as a swap would.
func (p *repairProbe) calledOff(ctx context.Context) bool {
	if _, original := p.roster.byName[p.replica.Name]; original || p.subject.Name != p.replica.Name {
		return false
	}
	replicas, err := p.lab.Processes(ctx, p.replica.Shard)
	return err == nil && !namesOf(replicas)[p.replica.Name] && p.run.survey(ctx, p.replica.Shard).whole()
}

// pollPause grows with the repair's age, and with the number of probes. But a
// replica that answers is about to be done, and thousands of other probes must
// not add more than a tenth to its time.
func (p *repairProbe) pollPause(answers bool) time.Duration {
	age, crowded := time.Since(p.began), p.surveyPause()/surveysToPolls
	if answers {
		crowded = min(crowded, age/10)
	}
	return max(min(age/100, surveyEvery/4), time.Millisecond/2, crowded)
}

// surveyPause keeps all the probes together to about a thousand surveys a
// second, so that thousands of them don't slow what they time. Their answers
// get that much longer too, or the drill's own queues would pass for silence.
func (r *run) surveyPause() time.Duration {
	return time.Duration(r.watching.Load()) * time.Millisecond
}

// healthy reports whether, and since when, the subject has the right settings,
// follows the current primary, and has applied the probe's own write.
func (p *repairProbe) healthy(ctx context.Context, status *api.Status) (time.Time, bool) {
	if !lab.Healthy(status) || status.GetBootId() == p.damagedBoot || len(status.GetSettings().GetDrifted()) > 0 || status.GetServing() && !leadsRight(status) {
		p.record.Seen = describe(status)
		return time.Time{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout+p.surveyPause())
	defer cancel()
	select {
	case <-p.marked:
	case <-time.After(surveyEvery / 4):
		p.record.Seen = "its shard took no write"
		return time.Time{}, false
	}
	if applied, err := p.applied(ctx); !applied {
		p.record.Seen = fmt.Sprintf("it had not applied the probe's write (error: %v)", err)
		return time.Time{}, false
	}
	at, record := time.Now(), status.GetRecord()
	if primary := p.ask(ctx, processOf(p.replica.Shard, shard.Primary(record))); !primary.GetServing() || primary.GetToken().GetTerm() != record.GetTerm() {
		p.record.Seen = "the replica that it follows is not the current primary"
		return time.Time{}, false
	}
	return at, true
}

// applied asks whether the subject has applied the probe's write.
func (p *repairProbe) applied(ctx context.Context) (bool, error) {
	for {
		if applied, err := p.mark.AppliedOn(ctx, p.direct); applied || err != nil || time.Since(p.began) > closeWatch {
			return applied, err
		}
		// The runtime's own timers would round this up to a millisecond.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(closeLook))), nil) // a signal only makes it shorter
	}
}

// stays reports whether nothing but a new fault or a new term undoes the repair.
func (p *repairProbe) stays(ctx context.Context, healthy *api.Status) bool {
	deadline := time.Now().Add(stayFor)
	for status := healthy; !named(healthy) && time.Now().Before(deadline); {
		status = p.await(ctx, p.subject, status, time.Until(deadline)+time.Millisecond)
		if status.GetBootId() != healthy.GetBootId() || status.GetToken().GetTerm() != healthy.GetToken().GetTerm() {
			return true
		}
		if !settingsRight(status) || status.GetSettings().GetSource() != healthy.GetSettings().GetSource() && status.GetUnconfirmed() == "" {
			return p.laterFault(ctx)
		}
	}
	return true
}

// laterFault reports whether a later fault explains what the probe has just seen.
// One that is landing starts its own probe a moment later.
func (p *repairProbe) laterFault(ctx context.Context) bool {
	for p.claims.beingHit(p.replica.Name) && !p.hitAgain.Load() {
		if !sched.Rest(ctx, time.Millisecond) {
			break
		}
	}
	return p.hitAgain.Load()
}

func describe(status *api.Status) string {
	if status == nil {
		return "it did not answer"
	}
	return fmt.Sprintf("token %s, record %s, %v, proven %t, streaming %t, needs a reseed %t, %v, applied %d of %d, unready: %q, unconfirmed: %q", shard.FormatToken(status.GetToken()),
		shard.FormatTerm(status.GetRecord().GetTerm()), status.GetSettings(), status.GetProven(), status.GetStreaming(), status.GetNeedsReseed(),
		status.GetDisk(), status.GetAppliedIndex(), status.GetPosition().GetIndex(), status.GetUnready(), status.GetUnconfirmed())
}

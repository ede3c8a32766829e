package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// errNotSent marks a failure that is known to have changed nothing.
var errNotSent = errors.New("nothing was changed")

// complainEvery is how often the log says why a store is still down.
const complainEvery = 30 * time.Second

// pace is how closely a link follows its store.
type pace struct {
	timing.Policy
	// lease is renewed once it is as old as renew.
	lease, renew time.Duration
	// probe is the time between probes of a store that is up, retry of one that is not.
	probe, retry time.Duration
	// write is how long the store may go without showing that it takes writes. A
	// probe that shows it costs each member a sync. Zero is never to ask.
	write time.Duration
}

func agentPace(t timing.Policy) pace {
	s := t.Store()
	return pace{Policy: t, lease: s.AgentLease(), renew: s.AgentLease() / 4, probe: s.Probe(), retry: s.Redial() * 14 / 15, write: 5 * s.Probe() / 2}
}

func hostPace(t timing.Policy) pace {
	return pace{Policy: t, lease: t.Store().HostLease(), renew: t.Store().HostLease() / 4, probe: 2 * t.Store().Probe(), retry: t.Store().Probe() / 2}
}

// lease is one grant.
type lease struct {
	id LeaseID
	// renewed is when the latest renewal that succeeded was sent.
	renewed time.Time
	ended   bool
}

// link is one process's standing with one store. It verifies the store's mark,
// reopens it if it went backward, keeps a lease, and knows whether it is up.
type link struct {
	// place is that of the agent's region, in its link to the global store.
	place Place

	s     sched.Scheduler
	kv    KV
	log   *slog.Logger
	owner owner
	pace  pace
	// presence, if it has a key, is kept in the store under the lease.
	presence Op
	// kept holds while the store has this host's latest write. If it does not, the host enrols again.
	kept []Cond
	// used reports whether a store with no mark is known to have had one, and the
	// highest epoch of any term known. It is nil for a cell's store.
	used func() (bool, uint64)
	// reader is set for an agent's own cell.
	reader *holdReader
	// guest is set for a host, which may mark an empty store, but leaves reopening to agents.
	guest bool
	// onChange is called when up, answers or mark has changed. It must not yield.
	onChange func()

	// mark is the one last verified. It is nil while the store must not be used.
	mark *storeIdentity
	// seen is this process's memory of the store, told its cell's, and attested the latest that a host has kept.
	seen, told, attested memory
	// reported is the store that an agent of another region uses, if that is ahead of this one.
	reported memory
	// spoiled is the id of a mark under which the store was found to have gone
	// backward, and floor an epoch that the evidence showed.
	spoiled string
	floor   uint64
	// disowned is the id of a mark under which the store was found to be another fleet's.
	disowned    string
	whyDisowned error
	// home is where this process has the global store.
	home home
	// fleet reaches every cell's store. It is set for an agent's global store.
	fleet *Admin

	lease   *lease
	present bool
	left    bool
	// enrolments counts the times that the presence key has been written.
	enrolments uint64

	// answers is set while the store can be read, and problem is nil while it is up.
	answers bool
	problem error
	probed  bool
	// since is when up last changed, heard when the store last ran a
	// transaction, and wrote when it last took a write.
	since, heard, wrote time.Time
	// complained is when the problem was last logged.
	complained time.Time
	changed    sched.Signal
	hurry      sched.Signal
}

func newLink(s sched.Scheduler, kv KV, o owner, p pace, log *slog.Logger) *link {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	return &link{
		s: s, kv: kv, owner: o, pace: p, log: log.With("store", storeName(o.cell)),
		onChange: func() {}, problem: errors.New("not reached yet"), since: s.Wall(),
	}
}

func storeName(cell string) string {
	if cell == "" {
		return "global"
	}
	return cell
}

func (l *link) up() bool { return l.problem == nil }

func (l *link) prompt() bool { return l.up() && l.s.Now().Sub(l.heard) < l.pace.probe*3/2 }

func (l *link) health() *api.StoreHealth {
	h := &api.StoreHealth{Up: l.up(), SinceUnixMs: l.since.UnixMilli(), Untried: !l.probed}
	if !l.up() {
		h.Problem = l.problem.Error()
	}
	return h
}

// refusal is the error for a call that was not made because the store is not up.
func (l *link) refusal() error {
	if errors.Is(l.problem, ErrReopening) && l.owner.cell == "" {
		return fmt.Errorf("%w: %w", ErrReopening, errNotSent)
	}
	if l.up() {
		return fmt.Errorf("%w: it has just been reopened: %w", ErrUnavailable, errNotSent)
	}
	return fmt.Errorf("%w: %w", unavailable(l.problem), errNotSent)
}

func (l *link) holds(held *lease) bool {
	return !held.ended && l.s.Now().Sub(held.renewed) < l.pace.lease
}

func (l *link) run() {
	for !l.left {
		wasUp, before := l.up(), l.mark
		err := l.round()
		if l.left {
			return
		}
		l.probed = true
		l.report(err, before)
		switch {
		case err == nil:
			l.s.Wait(&l.hurry, l.pace.probe)
		case !wasUp:
			l.s.Sleep(sched.Jitter(l.s, l.pace.retry))
		}
	}
}

// report publishes the store's state, given the mark that was last published.
func (l *link) report(problem error, before *storeIdentity) {
	answers := l.mark != nil && (problem == nil || errors.Is(problem, ErrReadOnly))
	flipped := l.up() != (problem == nil)
	if errors.Is(problem, ErrForeign) && !errors.Is(l.problem, ErrForeign) {
		l.log.Error("refusing the store", "error", problem)
	}
	changed := flipped || answers != l.answers || before != l.mark
	l.problem, l.answers = problem, answers
	if flipped {
		l.since = l.s.Wall()
	}
	if problem == nil && flipped {
		l.log.Info("the store is up")
	} else if problem != nil && (flipped || l.complained.IsZero() || l.s.Now().Sub(l.complained) > complainEvery) {
		l.complained = l.s.Now()
		l.log.Warn("the store is down", "error", problem)
	}
	if changed {
		l.onChange()
	}
	l.changed.Broadcast()
}

func (l *link) round() error {
	// The two go together, so that a store is back one round trip after a blip.
	var checked sched.Signal
	checking := true
	check := func() error {
		defer checked.Broadcast()
		defer func() { checking = false }()
		return l.check()
	}
	// On a slow disk a check can take most of the lease, so renewals go on beside it.
	renew := func() error {
		err := l.renew()
		for err == nil && !sched.Until(l.s, &checked, l.pace.renew/2, func() bool { return !checking }) {
			err = l.renew()
		}
		return err
	}
	steps, failed := []func() error{renew, check}, make([]error, 2)
	eachIndex(l.s, len(steps), func(i int) { failed[i] = steps[i]() })
	if err := cmp.Or(failed...); err != nil {
		return err
	}
	if err := l.enrol(); err != nil {
		return err
	}
	if l.mark == nil {
		return ErrReopening // another coroutine found it out meanwhile
	}
	return nil
}

// check verifies the store, with a write if it is time for one.
func (l *link) check() error {
	err := l.verify(l.pace.write > 0 && (!l.up() || l.s.Now().Sub(l.wrote) > l.pace.write))
	if errors.Is(err, ErrReadOnly) {
		return cmp.Or(l.verify(false), err)
	}
	return err
}

func (l *link) renew() error {
	held, sent := l.lease, l.s.Now()
	if held == nil || held.ended || sent.Sub(held.renewed) < l.pace.renew {
		return nil
	}
	switch err := l.kv.Renew(held.id); {
	case errors.Is(err, ErrNoLease):
		held.ended = true
		l.report(err, l.mark)
	case err != nil:
		return err
	default:
		held.renewed = sent
	}
	return nil
}

// verify probes the store, reading no key unless the mark or a hold has changed.
func (l *link) verify(asWrite bool) error {
	for range 3 {
		memories, asked := l.memories(), l.s.Now()
		found, result, err := l.probe(asWrite)
		if err != nil {
			return err
		}
		revision := result.Revision
		if err := l.owner.check(found); errors.Is(err, ErrForeign) && (!errors.Is(err, ErrLeftBehind) || !l.movingHere(found)) {
			l.adopt(nil)
			return err
		}
		if found != nil && found.id == l.disowned {
			l.adopt(nil)
			return l.whyDisowned
		}
		contradicts := func(m memory) bool { return m.contradicts(found, revision) }
		if l.usable(found) && !slices.ContainsFunc(memories, contradicts) {
			l.adopt(found)
			l.saw(found, revision)
			if l.reader != nil {
				l.reader.learn(found, result, asked)
			}
			return nil
		}
		l.adopt(nil)
		if err := l.reopen(found); err != nil {
			return err
		}
	}
	return ErrReopening
}

// usable reports whether a store is open, and is not known to have gone backward, missed an era or been superseded.
func (l *link) usable(found *storeIdentity) bool {
	return found != nil && !found.awaitsReopening() && found.id != l.spoiled &&
		shard.Era(found.epoch) >= shard.Era(l.highestEpoch()) && !l.superseded(found)
}

func (l *link) memories() []memory { return []memory{l.seen, l.told, l.attested} }

// highestEpoch is the highest that any memory, record or other evidence shows.
func (l *link) highestEpoch() uint64 {
	highest := max(l.seen.epoch, l.told.epoch, l.attested.epoch, l.reported.epoch, l.floor)
	if l.used != nil {
		_, ofRecords := l.used()
		highest = max(highest, ofRecords)
	}
	return highest
}

func (l *link) probe(asWrite bool) (*storeIdentity, Result, error) {
	known, kept := l.mark, l.kept
	txn := &Txn{Then: []Op{Get(markKey)}, AsWrite: asWrite}
	if known != nil {
		txn = &Txn{If: []Cond{Is(markKey, known.value)}, Else: txn.Then, AsWrite: asWrite}
		if l.presence.Key != "" {
			txn.Then = []Op{Nest(&Txn{If: []Cond{Is(l.presence.Key, nil)}})}
		}
		if len(kept) > 0 {
			txn.Then = append(txn.Then, Nest(&Txn{If: kept}))
		}
	}
	if l.reader != nil {
		txn.Then, txn.Else = append(txn.Then, l.reader.read(known)), append(txn.Else, l.reader.read(nil))
	}
	result, err := l.transact(txn)
	if err != nil {
		return nil, result, err
	}
	if known != nil && result.Succeeded {
		if len(result.Results) > 0 && result.Results[0].Succeeded || len(kept) > 0 && !result.Results[1].Succeeded {
			l.present = false
		}
		return known, result, nil
	}
	found, err := decodeMark(result.Results[0].Value())
	if found != nil {
		found.revision = result.Results[0].Pairs[0].Revision
	}
	return found, result, err
}

// adopt changes the mark. The lease goes with the old one, as its locks did.
func (l *link) adopt(m *storeIdentity) {
	before := l.mark
	if m == before {
		return
	}
	l.mark = m
	if l.lease != nil {
		l.lease.ended = true
	}
	if before != nil {
		l.report(ErrReopening, before)
	}
}

func (l *link) saw(m *storeIdentity, revision int64) {
	switch {
	case m != l.mark:
	case l.seen.id != m.id:
		l.seen = memory{id: m.id, epoch: m.epoch, revision: revision, home: l.home}
	default:
		l.seen.revision = max(l.seen.revision, revision)
	}
}

// reopen is rule 6, and also gives a cell's store its first mark.
func (l *link) reopen(found *storeIdentity) error {
	if l.guest && found != nil {
		if found.awaitsReopening() {
			return ErrReopening
		}
		l.seen, l.spoiled = memory{}, "" // it takes the store as it is now, and registers again
		return nil
	}
	if l.superseded(found) {
		return l.close(found)
	}
	used := found != nil || l.seen.id != "" || l.told.id != ""
	if l.used != nil {
		known, _ := l.used()
		if used = used || known; !used {
			return ErrUninitialised
		}
		if err := l.claimHome(found); err != nil {
			return err
		}
	}
	highest := l.highestEpoch()
	if found != nil {
		highest = max(highest, found.epoch)
	}
	m, err := l.owner.reopen(l.s, l.kv, found, highest, l.place)
	if m != nil && used {
		l.log.Warn("reopened a store that was restored or emptied, or may have lost writes", "epoch", m.epoch)
	}
	return err
}

// enrol makes sure of a lease, and of the presence key under it.
func (l *link) enrol() error {
	if l.lease == nil || l.lease.ended {
		sent := l.s.Now()
		id, err := l.kv.Grant(l.pace.lease)
		if err != nil {
			return err
		}
		l.lease, l.present = &lease{id: id, renewed: sent}, false
	}
	if l.present || l.presence.Key == "" || l.left {
		return nil
	}
	put := l.presence.Under(l.lease.id)
	if l.guest {
		put = unlessHeldByAnother(put)
	}
	result, err := l.do(l.mark, &Txn{Then: []Op{put}})
	if err == nil && l.guest {
		err = heldByAnother(result.Results[0])
	}
	if l.present = err == nil; l.present {
		l.enrolments++
	}
	return err
}

// wentBackward takes evidence that the store has lost writes made under a mark.
func (l *link) wentBackward(m *storeIdentity, epoch uint64) {
	l.floor = max(l.floor, epoch)
	if l.mark != nil && l.mark.id == m.id {
		l.spoiled = m.id
		l.adopt(nil)
		l.hurry.Broadcast()
	}
}

// do runs txn.Then, provided that the store still has the mark. A failure has the store probed at once.
// One that may be this request's alone leaves the verdict to that probe, so that it holds up no other request.
func (l *link) do(m *storeIdentity, txn *Txn) (Result, error) {
	if m == nil || m != l.mark {
		return Result{}, l.refusal()
	}
	seen := l.seen
	txn.If, txn.Impatient = []Cond{Is(markKey, m.value)}, true
	result, err := l.transact(txn)
	switch {
	case errors.Is(err, ErrMoved):
		return Result{}, unavailable(err)
	case passing(err):
		l.hurry.Broadcast()
		return Result{}, unavailable(err)
	case err != nil:
		if errors.Is(err, ErrNoLease) && l.lease != nil {
			l.lease.renewed = time.Time{} // the next round finds out whose
		}
		l.fail(err)
		return Result{}, unavailable(err)
	case !result.Succeeded:
		l.fail(ErrReopening)
		return Result{}, l.refusal()
	case seen.contradicts(m, result.Revision):
		l.wentBackward(m, m.epoch)
		return Result{}, unavailable(ErrReopening)
	}
	l.saw(m, result.Revision)
	return result, nil
}

// passing reports whether a request failed with no word from the store that others will too.
func passing(err error) bool {
	return err != nil && !errors.Is(err, ErrNoLease) && !errors.Is(err, ErrReadOnly)
}

func (l *link) transact(txn *Txn) (Result, error) {
	result, err := l.kv.Txn(txn)
	if err == nil {
		if l.heard = l.s.Now(); txn.Writes() {
			l.wrote = l.heard
		}
	}
	return result, err
}

func (l *link) fail(err error) {
	l.report(err, l.mark)
	l.hurry.Broadcast()
}

// leave ends the lease, so that others need not wait for it to run out.
func (l *link) leave() {
	wasUp := l.up()
	l.left = true
	l.problem, l.answers = errors.New("this process is stopping"), false
	if l.lease != nil {
		l.lease.ended = true
		if wasUp {
			_ = l.kv.Revoke(l.lease.id) // it runs out anyway
		}
	}
}

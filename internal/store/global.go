package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
)

// global implements Global.
type global struct {
	link      *link
	batcher   *txnBatcher
	holder    string
	directory *directory
	admin     *Admin
	external  bool
}

// Health implements Global.
func (g *global) Health() *api.StoreHealth { return g.link.health() }

// Prompt implements Global.
func (g *global) Prompt() bool { return g.link.prompt() }

// Rouse implements Global.
func (g *global) Rouse() {
	if l := g.link; l.s.Now().Sub(l.heard) > l.pace.Turn {
		l.hurry.Broadcast()
	}
}

// Epoch implements Global.
func (g *global) Epoch() uint64 { return g.link.seen.epoch }

// shardState is a shard's keys in the global store, as guessed or as read.
type shardState struct {
	counter uint64
	// record is the record's term, or 0 for none.
	record uint64
	lock   []byte
}

// Reserve implements Global. It compares and swaps: the first try supposes that
// the store agrees with the claim, and one that fails reads what is there.
func (g *global) Reserve(claim Claim) (Reservation, error) {
	known := max(claim.Record.GetTerm(), claim.Promised)
	state := shardState{counter: known, record: claim.Record.GetTerm()}
	m := g.link.mark
	for range maxTries {
		if !g.link.up() || g.link.mark != m {
			return nil, g.link.refusal()
		}
		r, result, err := g.try(claim, state, max(state.counter, known, shard.EpochStart(m.epoch))+1)
		if err != nil {
			return nil, err
		}
		if r != nil {
			return r, nil
		}
		if state, err = g.read(claim.Shard, state, result); err != nil {
			return nil, err
		}
		if err := g.judge(claim, state, m); err != nil {
			return nil, err
		}
		// After a blip the answer can come before the probe's, and what it read is worth keeping.
		sched.Until(g.link.s, &g.link.changed, g.link.pace.Store().Request(), g.link.up)
	}
	return nil, fmt.Errorf("%s: %w", claim.Shard, ErrLocked)
}

// try returns no reservation if the state is not as supposed.
func (g *global) try(claim Claim, state shardState, term uint64) (*reservation, Result, error) {
	r := &reservation{
		lock:   g.batcher.newLock(claim.Shard, g.holder, term, claim.Elective),
		global: g, term: term, old: claim.Record.GetTerm(),
	}
	counter, record := counterPrefix+claim.Shard, recordPrefix+claim.Shard
	sameCounter, sameRecord := ranked(counter, state.counter), ranked(record, state.record)
	raise := Put(counter, encode(term, nil))
	txn := &Txn{
		If:   slices.Concat(sameCounter, sameRecord),
		Then: append(g.readOrders(claim), raise, r.put()),
		Else: []Op{Get(counter), Get(r.key()), Nest(&Txn{If: sameRecord, Else: []Op{Get(record)}})},
	}
	if !claim.Seize {
		txn.If = append(txn.If, Is(r.key(), state.lock))
	}
	if state.record < r.old {
		txn.Then = append(txn.Then, Put(record, encodeMessage(r.old, claim.Record)))
	}
	c := urgent
	if claim.Elective {
		c = elective
	}
	won, result, err := r.take(c, txn, Nest(&Txn{If: sameCounter, Then: []Op{raise}}), func(r Result) bool { return r.Succeeded })
	if !won {
		return nil, result, err
	}
	for _, read := range result.Results {
		for _, p := range read.Pairs {
			g.directory.sides[globalSide].apply(Event{Pair: p})
		}
	}
	return r, result, nil
}

// readOrders reads what an operator may have ordered about a claim, unless the watch has brought it already.
func (g *global) readOrders(claim Claim) []Op {
	reads := []Op{Get(specPrefix + claim.Shard)}
	for _, scope := range claim.Scopes {
		reads = append(reads, Get(holdKey(api.HoldKind_HOLD_KIND_REPAIRS, scope)))
	}
	if side := g.directory.sides[globalSide]; side.current() {
		for i := range reads {
			reads[i].After = side.revision
		}
	}
	return reads
}

// read takes a shard's state from a try that failed.
func (g *global) read(name string, state shardState, result Result) (shardState, error) {
	var err error
	if state.counter, err = decodeRank(counterPrefix+name, result.Results[0].Value()); err != nil {
		return state, err
	}
	state.lock = result.Results[1].Value()
	if same := result.Results[2]; !same.Succeeded {
		state.record, err = g.learn(name, same.Results[0].Value())
	}
	return state, err
}

// learn hands a stored record, if there is one, to the directory, and returns its term.
func (g *global) learn(name string, value []byte) (uint64, error) {
	if value == nil {
		return 0, nil
	}
	record, err := decodeMessage[api.Record](recordPrefix+name, value)
	if err != nil {
		return 0, err
	}
	g.directory.Learn(record)
	return record.GetTerm(), nil
}

// judge returns why a claim must not be tried again on the state that was read.
func (g *global) judge(claim Claim, state shardState, m *storeIdentity) error {
	record := claim.Record.GetTerm()
	known := max(record, claim.Promised)
	forgotRecord := state.record < record && !shard.ReopenedSince(record, m.epoch)
	forgotTerm := known > max(state.counter, shard.EpochStart(m.epoch))
	switch {
	case forgotRecord || forgotTerm:
		g.link.wentBackward(m, shard.Epoch(known))
		return ErrReopening
	case state.record > record:
		return fmt.Errorf("%s: %w", claim.Shard, ErrSuperseded)
	case state.lock == nil || claim.Seize:
		return nil
	}
	_, holder, seizable, err := decodeLock(LockPrefix+claim.Shard, state.lock)
	if err == nil && (claim.Elective || !seizable) {
		return fmt.Errorf("%s: %w: %s", claim.Shard, ErrLocked, holder)
	}
	return err
}

// Registered implements Global.
func (g *global) Registered(name string) ([]*api.Registration, error) {
	return g.RegisteredOutside(name, nil)
}

// RegisteredOutside implements Global.
func (g *global) RegisteredOutside(name string, lost []string) ([]*api.Registration, error) {
	cells := g.directory.cellNames()
	if cells == nil {
		cells = g.admin.cellNames
	}
	cells = slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return slices.Contains(lost, cell) })
	found, failed := make([][]*api.Registration, len(cells)), make([]error, len(cells))
	eachIndex(g.link.s, len(cells), func(i int) {
		found[i], failed[i] = listAll[api.Registration](g.admin, cells[i], replicaPrefix+name+"/")
	})
	// This agent may remember some that an emptied store has not been told of again.
	d := g.directory
	all := append(d.believed(d.shards.peek(name), slices.Concat(found...)), d.Replicas(name)...)
	slices.SortStableFunc(all, compareReplicas)
	all = slices.CompactFunc(all, func(a, b *api.Registration) bool { return compareReplicas(a, b) == 0 })
	unlisted := &Unlisted{cause: unavailable(errors.Join(failed...))}
	for i, err := range failed {
		if err != nil {
			unlisted.Cells = append(unlisted.Cells, cells[i])
		}
	}
	if len(unlisted.Cells) > 0 {
		return all, unlisted
	}
	return all, nil
}

func newestNote(record *api.Record, epoch uint64) Op {
	return Put(newestPrefix+record.GetShard(), encode(epoch, []byte(shard.FormatTerm(record.GetTerm()))))
}

// Vouch implements Global.
func (g *global) Vouch(record *api.Record, epoch uint64) error {
	note := newestNote(record, epoch)
	_, err := g.link.do(g.link.mark, &Txn{Then: []Op{unlessAtLeast(note.Key, epoch+1, note)}})
	return err
}

// Vouched implements Global.
func (g *global) Vouched(record *api.Record, epoch uint64) bool {
	note := newestNote(record, epoch)
	result, err := g.link.do(g.link.mark, &Txn{Then: []Op{Nest(&Txn{If: []Cond{Is(note.Key, note.Value)}})}})
	return err == nil && result.Results[0].Succeeded
}

// Host implements Global.
func (g *global) Host(cell, name string) (*api.Host, error) {
	run, _, err := g.admin.open(cell)
	if err != nil {
		return nil, err
	}
	result, err := run(&Txn{Then: []Op{Get(hostPrefix + name)}})
	if err != nil {
		return nil, err
	}
	value := result.Results[0].Value()
	if value == nil {
		return nil, inStore(cell, fmt.Errorf("it lists no host %s", name))
	}
	return decodeMessage[api.Host](hostPrefix+name, value)
}

func compareReplicas(a, b *api.Registration) int {
	return cmp.Compare(a.GetMember().GetId(), b.GetMember().GetId())
}

// reservation implements Reservation.
type reservation struct {
	*lock
	global *global
	term   uint64
	// old is the term of the record that the store had when the lock was taken.
	old      uint64
	proposed bool
	// sent is set once a commit has been sent and not answered.
	sent bool
}

// Term implements Reservation.
func (r *reservation) Term() uint64 { return r.term }

// Reopened implements Reservation.
func (r *reservation) Reopened() bool { return shard.ReopenedSince(r.old, r.mark.epoch) }

// Confirm implements Reservation.
func (r *reservation) Confirm() error {
	l := r.global.link
	if !l.up() {
		return l.refusal()
	}
	// A request would lengthen the clients' pause, and narrow the risk by less than the fence and the commit take.
	if l.s.Now().Sub(l.heard) < l.pace.Turn/5 {
		return nil
	}
	result, err := l.do(r.mark, &Txn{Then: []Op{Nest(&Txn{If: []Cond{Is(r.key(), r.value)}})}})
	if err == nil && !result.Results[0].Succeeded {
		return ErrLost
	}
	return err
}

// Commit implements Reservation. The commit also drops the lock. After an
// unknown outcome it sends the same transaction again, which either commits or
// reads back a state in which the first can no longer apply.
func (r *reservation) Commit(record *api.Record) error {
	if r.proposed {
		return fmt.Errorf("a record has already been proposed for term %s of %s", shard.FormatTerm(r.term), r.name)
	}
	r.proposed = true
	if record.GetTerm() != r.term || record.GetShard() != r.name {
		return fmt.Errorf("%w: the record is not for term %s of %s", ErrLost, shard.FormatTerm(r.term), r.name)
	}
	l := r.global.link
	deadline := l.s.Now().Add(l.pace.Store().Resend())
	var doubt error
	for {
		sched.Until(l.s, &l.changed, deadline.Sub(l.s.Now()), func() bool { return l.up() || l.mark != r.mark })
		if !l.up() || l.mark != r.mark || !l.s.Now().Before(deadline) || !r.Held() && doubt == nil {
			break
		}
		settled, err := r.propose(record)
		if settled {
			return err
		}
		if !errors.Is(err, errNotSent) {
			doubt = err
		}
		if errors.Is(err, errUnsettled) {
			break
		}
	}
	if doubt != nil {
		return fmt.Errorf("the commit of term %s of %s may or may not have happened: %w", shard.FormatTerm(r.term), r.name, doubt)
	}
	return fmt.Errorf("%w: the lease may have run out, or the store is down", ErrLost)
}

var errUnsettled = errors.New("reading the record back did not settle it")

// propose sends the commit, or only its read-back if the lease may have run out.
// It reports whether that settled the outcome.
func (r *reservation) propose(record *api.Record) (bool, error) {
	key, held := recordPrefix+r.name, r.Held()
	txn := &Txn{Then: []Op{Get(key)}}
	if held {
		stillLocked := []Cond{Is(r.key(), r.value)}
		txn = &Txn{
			If:   slices.Concat(stillLocked, ranked(counterPrefix+r.name, r.term), ranked(key, r.old)),
			Then: []Op{Put(key, encodeMessage(r.term, record)), Delete(r.key())},
			Else: txn.Then,
		}
	}
	j := &job{name: r.name, mark: r.mark, txn: txn, again: func(*job) bool { return r.Held() }}
	result, err := r.batcher.do(finishing, j)
	if r.sent = r.sent || j.doubt != nil; err != nil {
		return false, err
	}
	stored := r.term
	if held && result.Succeeded {
		r.global.directory.Learn(record)
	} else if stored, err = r.global.learn(r.name, result.Results[0].Value()); err != nil {
		return true, err
	}
	switch {
	case stored == r.term:
		r.gone()
		return true, nil
	case !r.sent || held && stored < r.term:
		return true, ErrLost
	default:
		return false, errUnsettled // a later record may have replaced this one, or it may yet arrive
	}
}

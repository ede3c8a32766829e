package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/timing"
)

// registerPack is the most replicas in one request.
const registerPack = 40

// RegistrarOptions are what a host joins its cell's store with.
type RegistrarOptions struct {
	Sched sched.Scheduler
	Fleet string
	Host  *api.Host
	KV    KV
	// Replicas is all that the host has. Any other that the store lists for it is removed, but for an
	// observer of which Forgot is true: nothing else names one, so it stays listed until it is retired.
	Replicas []*api.Registration
	// Forgot, if set, reports whether the host has no trace of a replica, as after the loss of its disk. It must not yield.
	Forgot func(id string) bool
	Log    *slog.Logger
	// Timing is the default if it is zero.
	Timing timing.Policy
}

// Registrar keeps a host, its lease and its replicas in the cell's store, and
// puts them back if the store is restored or emptied.
type Registrar struct {
	link *link
	host *api.Host
	// forgot is nil once the store has been compared.
	forgot func(id string) bool
	// wanted maps "shard/replica" to its value, and dirty holds the names whose
	// value in the store may differ.
	wanted map[string][]byte
	dirty  map[string]bool
	// stored maps the same names to the values in the host's index in the store.
	stored map[string][]byte
	// refused holds the names that another host's entry stood in the way of. They are tried again, since that may be stale.
	refused map[string]bool
	// mark and enrolment are those under which the store was compared with wanted. While a host is
	// not enrolled, an operator can remove it and another machine can take its name, so each time calls for a new look.
	mark      *storeIdentity
	enrolment uint64
	// serial counts this host's writes. Each requires the one before, so a
	// request that arrives late can't undo a later one.
	serial uint64
	// listed is set once the host's own key has been written under mark.
	listed  bool
	writing bool
}

// NewRegistrar starts a Registrar in the background. It does not yield.
func NewRegistrar(o RegistrarOptions) *Registrar {
	l := newLink(o.Sched, o.KV, owner{o.Fleet, o.Host.GetCell()}, hostPace(cmp.Or(o.Timing, timing.Default())), o.Log)
	l.guest, l.presence = true, Put(alivePrefix+o.Host.GetName(), encode(0, []byte(o.Host.GetAddr())))
	r := newRegistrar(l, o.Host)
	r.forgot = o.Forgot
	for _, replica := range o.Replicas {
		r.Put(replica)
	}
	o.Sched.Go(l.run)
	o.Sched.Go(r.run)
	return r
}

func newRegistrar(l *link, host *api.Host) *Registrar {
	return &Registrar{link: l, host: host, wanted: map[string][]byte{}, dirty: map[string]bool{}, stored: map[string][]byte{}, refused: map[string]bool{}}
}

// unlessHeldByAnother writes a host's presence, which is its address, unless a host at another address has
// that name and is alive. A host of 0.2 gives no address.
func unlessHeldByAnother(put Op) Op {
	op := Get(put.Key)
	for _, free := range [][]byte{encode(0, nil), put.Value, nil} {
		op = Nest(&Txn{If: []Cond{Is(put.Key, free)}, Then: []Op{put}, Else: []Op{op}})
	}
	return op
}

// heldByAnother reads the result of unlessHeldByAnother.
func heldByAnother(result Result) error {
	for ; len(result.Results) > 0; result = result.Results[0] {
		if result.Succeeded {
			return nil
		}
	}
	_, addr, err := decode(alivePrefix, result.Value())
	return cmp.Or(err, fmt.Errorf("a host of this name is running at %s: give each machine a name of its own", addr))
}

// Put registers a replica, or changes its entry, in the background.
func (r *Registrar) Put(replica *api.Registration) {
	name := strings.TrimPrefix(replicaKey(replica), replicaPrefix)
	if value := encodeMessage(0, replica); !bytes.Equal(value, r.wanted[name]) {
		r.wanted[name], r.dirty[name] = value, true
		r.link.changed.Broadcast()
	}
}

// Remove unregisters a replica in the background.
func (r *Registrar) Remove(shard, replica string) {
	name := shard + "/" + replica
	delete(r.wanted, name)
	r.dirty[name] = true
	r.link.changed.Broadcast()
}

// Flush waits until the store has every change so far.
func (r *Registrar) Flush(timeout time.Duration) error {
	l := r.link
	if sched.Until(l.s, &l.changed, timeout, func() bool { return !r.pending() && !r.writing }) {
		return nil
	}
	if l.up() {
		return fmt.Errorf("%w: it has not answered in %v", ErrUnavailable, timeout)
	}
	return unavailable(l.problem)
}

// Health does not yield.
func (r *Registrar) Health() *api.StoreHealth { return r.link.health() }

func (r *Registrar) pending() bool {
	return !r.compared() || len(r.dirty) > 0 || !r.listed
}

func (r *Registrar) compared() bool {
	return r.mark != nil && r.mark == r.link.mark && r.enrolment == r.link.enrolments
}

func (r *Registrar) run() {
	l := r.link
	for {
		patience := sched.Forever
		if len(r.refused) > 0 {
			patience = l.pace.probe
		}
		if !sched.Until(l.s, &l.changed, patience, func() bool { return l.up() && r.pending() }) {
			maps.Copy(r.dirty, r.refused)
			continue
		}
		step := r.write
		if !r.compared() {
			step = r.compare
		}
		if err := step(l.mark); err != nil {
			l.log.Debug("registering again", "error", err)
			r.mark = nil
			if !errors.Is(err, ErrMoved) {
				l.s.Sleep(sched.Jitter(l.s, l.pace.retry))
			}
		}
		l.changed.Broadcast()
	}
}

func (r *Registrar) indexPrefix() string { return placedPrefix + r.host.GetName() + "/" }

// compare finds the entries that differ from the host's index in the store.
func (r *Registrar) compare(m *storeIdentity) error {
	run := func(txn *Txn) (Result, error) { return r.link.do(m, txn) }
	key, enrolment := serialPrefix+r.host.GetName(), r.link.enrolments
	result, err := run(&Txn{Then: []Op{Get(key)}})
	if err != nil {
		return err
	}
	if r.serial, err = decodeRank(key, result.Results[0].Value()); err != nil {
		return err
	}
	r.link.kept = nil
	stored := map[string][]byte{}
	if _, err := listPages(Get(r.indexPrefix()).Prefix(), run, func(page []Pair) bool {
		for _, p := range page {
			stored[strings.TrimPrefix(p.Key, r.indexPrefix())] = p.Value
		}
		return true
	}); err != nil {
		return err
	}
	r.keepLostObservers(stored)
	clear(r.dirty)
	for _, names := range []map[string][]byte{stored, r.wanted} {
		for name := range names {
			if !bytes.Equal(stored[name], r.wanted[name]) {
				r.dirty[name] = true
			}
		}
	}
	r.mark, r.enrolment, r.stored, r.listed = m, enrolment, stored, false
	return nil
}

// keepLostObservers takes over the entries of the observers that the host has forgotten.
func (r *Registrar) keepLostObservers(stored map[string][]byte) {
	if r.forgot == nil {
		return
	}
	for name, value := range stored {
		replica, _ := decodeMessage[api.Registration](r.indexPrefix()+name, value) // one that can't be read is removed
		if replica.GetObserver() && r.wanted[name] == nil && !r.dirty[name] && r.forgot(replica.GetMember().GetId()) {
			r.wanted[name] = value
		}
	}
	r.forgot = nil
}

// write sends one batch. The host's own key goes with the last, so that an agent
// that sees it has seen all of the host's replicas.
func (r *Registrar) write(m *storeIdentity) error {
	serial := serialPrefix + r.host.GetName()
	ops := []Op{Put(serial, encode(r.serial+1, nil))}
	names := slices.Sorted(maps.Keys(r.dirty))
	names = names[:min(len(names), registerPack)]
	for _, name := range names {
		ops = append(ops, r.change(name))
	}
	last := len(r.dirty) == 0
	if last && !r.listed {
		ops = append(ops, Put(hostPrefix+r.host.GetName(), encodeMessage(0, r.host)))
	}
	r.writing = true
	result, err := r.link.do(m, &Txn{Then: []Op{Nest(&Txn{If: ranked(serial, r.serial), Then: ops})}})
	r.writing = false
	if err != nil {
		return err
	}
	if !result.Results[0].Succeeded {
		return fmt.Errorf("another write in the name of %s came first", r.host.GetName())
	}
	for i, name := range names {
		r.check(name, result.Results[0].Results[1+i])
	}
	r.serial++
	r.link.kept = []Cond{atLeast(serial, r.serial)}
	r.listed = r.listed || last
	return nil
}

// change brings one replica's entry up to date, unless another host has it. If
// the request fails, the next compare finds out what the store has.
func (r *Registrar) change(name string) Op {
	key, index := replicaPrefix+name, r.indexPrefix()+name
	txn := &Txn{If: []Cond{Is(key, r.stored[name])}, Then: []Op{Delete(key), Delete(index)}, Else: []Op{Delete(index), Get(key)}}
	delete(r.dirty, name)
	delete(r.stored, name)
	if value, ok := r.wanted[name]; ok {
		txn.Then, r.stored[name] = []Op{Put(key, value), Put(index, value)}, value
	}
	return Nest(txn)
}

// check takes the result of a change.
func (r *Registrar) check(name string, result Result) {
	again := r.refused[name]
	if delete(r.refused, name); result.Succeeded {
		return
	}
	delete(r.stored, name)
	value := result.Results[1].Value()
	holder, _ := decodeMessage[api.Registration](replicaPrefix+name, value) // one that can't be read is not this host's
	switch host := holder.GetMember().GetHost(); {
	case host == r.host.GetName():
		r.stored[name], r.dirty[name] = value, true
	case r.wanted[name] == nil:
	case value == nil:
		r.dirty[name] = true
	default:
		if r.refused[name] = true; !again {
			r.link.log.Warn("another host has registered a replica of this name", "replica", name, "other", host)
		}
	}
}

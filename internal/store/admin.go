package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cellmend/api"
	"cellmend/internal/sched"
	"cellmend/internal/shard"
	"cellmend/internal/timing"
)

// Admin is the operator's use of the stores. It keeps no state, and every call
// refuses a store that is marked for another fleet or cell. Where a call takes a
// cell, "" is the global store.
type Admin struct {
	s         sched.Scheduler
	fleet     string
	global    KV
	cells     map[string]KV
	cellNames []string
	timing    timing.Policy
	home      home
	place     Place
	// members reaches the global store through each of its addresses alone. It is set only for an operator's reopening.
	members []KV
	// ownCell is an agent's own cell's store as it was last opened, or nil.
	ownCell func(*Txn) (Result, error)
}

// NewAdmin returns an Admin. Its calls yield.
func NewAdmin(s sched.Scheduler, fleet string, global KV, cells map[string]KV) *Admin {
	return &Admin{s, fleet, global, cells, slices.Sorted(maps.Keys(cells)), timing.Default(), "", Place{}, nil, nil}
}

func (a *Admin) kv(cell string) (KV, error) {
	if cell == "" {
		return a.global, nil
	}
	if kv, ok := a.cells[cell]; ok {
		return kv, nil
	}
	return nil, fmt.Errorf("the configuration has no cell %q; if it is gone, `cellmend apply` with a configuration that lacks it makes the fleet forget it", cell)
}

func inStore(cell string, err error) error {
	switch {
	case err == nil:
		return nil
	case cell == "":
		return fmt.Errorf("the global store: %w", err)
	}
	return fmt.Errorf("the store of cell %s: %w", cell, err)
}

// open verifies a store's mark, and returns a way to run transactions under it.
func (a *Admin) open(cell string) (func(*Txn) (Result, error), *storeIdentity, error) {
	kv, err := a.kv(cell)
	if err != nil {
		return nil, nil, err
	}
	m, _, err := readMark(kv)
	if err == nil {
		err = owner{a.fleet, cell}.check(m)
	}
	if err != nil {
		return nil, nil, inStore(cell, err)
	}
	return func(txn *Txn) (Result, error) {
		txn.If = []Cond{Is(markKey, m.value)}
		result, err := transact(kv, txn)
		if err == nil && !result.Succeeded {
			err = fmt.Errorf("%w: it has just been reopened", ErrUnavailable)
		}
		return result, inStore(cell, err)
	}, m, nil
}

// list reads every key under some prefixes.
func (a *Admin) list(cell string, prefixes ...string) ([][]Pair, error) {
	run, _, err := a.open(cell)
	if err != nil {
		return nil, err
	}
	all := make([][]Pair, len(prefixes))
	for i, prefix := range prefixes {
		if _, err := listPages(Get(prefix).Prefix(), run, func(page []Pair) bool {
			all[i] = append(all[i], page...)
			return true
		}); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func listAll[T any, M messageOf[T]](a *Admin, cell, prefix string) ([]M, error) {
	pairs, err := a.list(cell, prefix)
	if err != nil {
		return nil, err
	}
	return decodeAll[T, M](pairs[0])
}

// remembered asks the cells whether the fleet has had a global store, and for its
// latest memory. A replica is evidence too: none is placed before the global store
// is marked, and hosts register theirs again whatever the stores have lost. The
// error is that of the cells that did not answer.
func (a *Admin) remembered() (seen bool, latest memory, unanswered error) {
	sched.Each(a.s, a.cellNames, func(cell string) {
		told, used, err := a.memoryIn(cell)
		if err != nil {
			if !errors.Is(err, ErrUninitialised) {
				unanswered = errors.Join(unanswered, err)
			}
			return
		}
		seen = seen || used
		if told.epoch > latest.epoch || told.epoch == latest.epoch && latest.home == "" {
			latest = told
		}
	})
	return seen, latest, unanswered
}

// memoryIn reads one cell's memory of the global store, and whether it has that or any replica.
func (a *Admin) memoryIn(cell string) (told memory, used bool, err error) {
	anyReplica := Get(replicaPrefix).Prefix()
	anyReplica.Limit, anyReplica.KeysOnly = 1, true
	run, _, err := a.open(cell)
	if err != nil {
		return told, false, err
	}
	result, err := run(&Txn{Then: []Op{Get(memoryKey), anyReplica}})
	if err != nil {
		return told, false, err
	}
	stored := result.Results[0].Value()
	if decoded, err := decodeMessage[memory](memoryKey, stored); err == nil {
		told = *decoded
	}
	told.epoch, _ = decodeRank(memoryKey, stored) // it is evidence even if it is damaged
	return told, stored != nil || len(result.Results[1].Pairs) > 0, nil
}

func (a *Admin) otherCells(own string) []string {
	return slices.DeleteFunc(slices.Clone(a.cellNames), func(cell string) bool { return cell == own })
}

// Initialise is Found, and then ListCells.
func (a *Admin) Initialise() error {
	if err := a.Found(); err != nil {
		return err
	}
	return a.ListCells()
}

// Prepare reopens a global store that was restored, or emptied since the fleet used it. It may be repeated.
// It fails with ErrUninitialised if the store is empty, and no cell knows of the fleet.
func (a *Admin) Prepare() error {
	return a.prepare(func(owner) error { return ErrUninitialised })
}

// Found is Prepare, except that it marks such a store as a new fleet's.
func (a *Admin) Found() error {
	return a.prepare(func(o owner) error {
		_, err := o.replaceMark(a.s, a.global, nil, 0)
		return err
	})
}

func (a *Admin) prepare(unknown func(owner) error) error {
	m, _, err := readMark(a.global)
	if err != nil {
		return inStore("", err)
	}
	switch {
	case m == nil:
		o := owner{fleet: a.fleet}
		seen, told, unanswered := a.remembered()
		if err := a.checkHome(nil, told); err != nil {
			return err
		}
		switch {
		case seen:
			_, err = o.reopen(a.s, a.global, nil, max(told.epoch, a.mirroredEpoch()), a.place)
		case unanswered != nil:
			err = fmt.Errorf("it is empty, and only the cells can tell whether it is new: %w", unanswered)
		default:
			err = unknown(o)
		}
		err = inStore("", err)
	case m.id == restoredID:
		_, err = a.Reopen("")
	case m.doubted():
		err = inStore("", errDoubted)
	case a.home != "":
		_, told, _ := a.remembered() // what comes next needs every cell anyway
		err = a.checkHome(m, told)
	}
	return err
}

// Cells names the fleet's cells, or none if they have never been listed.
func (a *Admin) Cells() ([]string, error) {
	lists, err := newest[cellList](a, cellsKey)
	if len(lists) == 0 {
		return nil, err
	}
	return *lists[0], err
}

// ListCells makes the configuration's cells the fleet's.
func (a *Admin) ListCells() error {
	run, _, err := a.open("")
	if err != nil {
		return err
	}
	result, err := run(&Txn{Then: []Op{Get(cellsKey)}})
	if err != nil {
		return err
	}
	rank, body, err := decode(cellsKey, result.Results[0].Value())
	if err != nil || slices.Equal(strings.Fields(string(body)), a.cellNames) {
		return err
	}
	rank, list := a.nextVersion(rank), cellList(a.cellNames)
	_, err = run(&Txn{Then: []Op{unlessAtLeast(cellsKey, rank, Put(cellsKey, encodeMessage(rank, &list)))}})
	return err
}

// nextVersion is above the highest that could be read. The time also puts it
// above one in a store that does not answer, unless clocks are far apart.
func (a *Admin) nextVersion(highest uint64) uint64 {
	return max(highest+1, uint64(max(a.s.Wall().UnixMicro(), 0)))
}

// Reopen drops every lock of a store, and moves it to an epoch above any that
// it or a cell remembers. It is safe at any time. A global store that is empty or
// a copy of the fleet's, and is at a new home, becomes the fleet's.
func (a *Admin) Reopen(cell string) (epoch uint64, err error) {
	kv, err := a.kv(cell)
	if err != nil {
		return 0, err
	}
	var told memory
	var unanswered error
	if cell == "" {
		_, told, unanswered = a.remembered() // except in a move, the clock stands in for a cell that does not answer
	}
	o, highest := owner{a.fleet, cell}, told.epoch
	if cell == "" {
		highest = max(highest, a.mirroredEpoch())
	}
	moving := told.id == movingID
	for range maxTries {
		old, _, err := readMark(kv)
		if err == nil && old != nil {
			highest, err = max(highest, old.epoch), o.check(old)
		}
		// Agents close their store for a move. That may be taken back, or be to another address of the same store.
		closed := errors.Is(err, ErrLeftBehind)
		tookOver := closed && !moving && shard.Era(highest) == shard.Era(old.epoch) && a.hasSuccessorsAddresses(old, told)
		if mayOpen := closed && moving || tookOver; err != nil && !mayOpen {
			return 0, inStore(cell, err)
		}
		// A move that was cut short may not have reached every cell.
		if tookOver || a.home.apart(told.home) || told.id == movingID || old != nil && old.id == restoredID && a.home.differs(told.home) {
			if highest, err = a.moveTo(old, told, highest, unanswered); err != nil {
				return 0, err
			}
			told, moving = memory{}, true
		}
		if m, err := o.reopen(a.s, kv, old.withoutDoubt(), highest, a.place); err != nil {
			return 0, inStore(cell, err)
		} else if m != nil {
			return m.epoch, nil
		}
	}
	return 0, inStore(cell, errors.New("others keep reopening it"))
}

// newest lists the global store's facts under a prefix. Once it has been
// reopened, it may be behind a cell's mirror, so those that answer are read too.
func newest[T any, M messageOf[T]](a *Admin, prefix string) ([]M, error) {
	var pairs []Pair
	_, m, err := a.open("")
	if err == nil {
		var lists [][]Pair
		if lists, err = a.list("", prefix); err == nil {
			pairs = lists[0]
		}
	}
	if err != nil && !errors.Is(err, ErrUninitialised) {
		return nil, err
	}
	if m == nil || m.epoch > 0 || m.awaitsReopening() {
		sched.Each(a.s, a.cellNames, func(cell string) {
			if mirror, err := a.list(cell, prefix); err == nil {
				pairs = append(pairs, mirror[0]...)
			}
		})
		slices.SortFunc(pairs, func(p, q Pair) int {
			if p.Key == q.Key {
				return slices.Compare(q.Value, p.Value)
			}
			return strings.Compare(p.Key, q.Key)
		})
		pairs = slices.CompactFunc(pairs, func(p, q Pair) bool { return p.Key == q.Key })
	}
	return decodeAll[T, M](pairs)
}

// Specs lists every shard's spec, by name.
func (a *Admin) Specs() ([]*api.Spec, error) { return newest[api.Spec](a, specPrefix) }

// Records lists every shard's record, by name.
func (a *Admin) Records() ([]*api.Record, error) { return newest[api.Record](a, recordPrefix) }

// CellListing is what is registered in a cell's store. Hosts have no Since.
type CellListing struct {
	Hosts    []HostState
	Replicas []*api.Registration
	// Agents are the live ones.
	Agents []*api.Agent
	// Holds has the released ones too.
	Holds []*api.Hold
	// Current has the hosts that have registered since the store was last restored or emptied. Another's replicas may be listed wrongly.
	Current map[string]bool
}

// Cell lists a cell's store. One that nobody has used yet is empty.
func (a *Admin) Cell(name string) (*CellListing, error) {
	lists, err := a.list(name, hostPrefix, alivePrefix, replicaPrefix, peerPrefix, markKey, holdPrefix)
	if errors.Is(err, ErrUninitialised) {
		return &CellListing{}, nil
	} else if err != nil {
		return nil, err
	}
	hosts, hostsErr := decodeAll[api.Host](lists[0])
	replicas, replicasErr := decodeAll[api.Registration](lists[2])
	agents, agentsErr := decodeAll[api.Agent](lists[3])
	holds, holdsErr := decodeAll[api.Hold](lists[5])
	if err := errors.Join(hostsErr, replicasErr, agentsErr, holdsErr); err != nil {
		return nil, inStore(name, err)
	}
	alive, count := map[string]bool{}, map[string]int{}
	for _, p := range lists[1] {
		alive[strings.TrimPrefix(p.Key, alivePrefix)] = true
	}
	for _, r := range replicas {
		count[r.GetMember().GetHost()]++
	}
	listing := &CellListing{Replicas: replicas, Agents: agents, Holds: holds, Current: map[string]bool{}}
	for i, h := range hosts {
		// A host writes its own key after its replicas', under each new mark. A restore writes the mark last.
		listing.Current[h.GetName()] = slices.ContainsFunc(lists[4], func(mark Pair) bool { return lists[0][i].Revision > mark.Revision })
		listing.Hosts = append(listing.Hosts, HostState{Host: h, Alive: alive[h.GetName()], Replicas: count[h.GetName()]})
	}
	return listing, nil
}

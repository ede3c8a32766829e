package check

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"cellmend/internal/lab/history"
)

// Ops judges P5 over one machine's operations. No other machine writes its keys.
// Times are reported from start.
func Ops(path string, start int64) (*history.Tally, error) { return Excused(nil).Ops(path, start) }

// Ops is the function of that name, but asks nothing of the writes that are excused.
func (e Excused) Ops(path string, start int64) (*history.Tally, error) {
	reader, err := history.OpenOps(path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	l := newLedger(reader.Names, start)
	for {
		op, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return l.close(), nil
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		l.add(e.weaken(reader.Names.Shards[op.Shard], op))
	}
}

// ledger keeps what is known of each key.
type ledger struct {
	clock
	names  history.Names
	tally  *history.Tally
	writes []history.Writes
	// peeked has, for each shard, a bit for each replica that was read back.
	peeked []uint64
	keys   map[keyID]*key
	// searchLimit bounds one search by Porcupine.
	searchLimit time.Duration
}

type keyID struct {
	family     history.Family
	shard, key uint32
}

type key struct {
	model        keyModel
	acknowledged int64
	lost         int64
	peeked       uint64
}

// keyModel judges the operations on one key, in the order that they ended.
type keyModel interface {
	add(op history.Op, l *ledger) *anomaly
	close(l *ledger) *anomaly
}

// anomaly is a key's operations that no correct database could have produced,
// or that could not be judged.
type anomaly struct {
	text    string
	lost    int64
	unclear bool
	ops     []history.Op
}

func newLedger(names history.Names, start int64) *ledger {
	return &ledger{
		clock: clock{start: start}, names: names, keys: map[keyID]*key{}, searchLimit: 10 * time.Second,
		tally:  &history.Tally{Shards: map[string]history.Writes{}, Latency: history.Histogram{}},
		writes: make([]history.Writes, len(names.Shards)), peeked: make([]uint64, len(names.Shards)),
	}
}

func (l *ledger) add(op history.Op) {
	l.count(op)
	id := keyID{op.Family, op.Shard, op.Key}
	k := l.keys[id]
	if k == nil {
		k = &key{}
		switch op.Family {
		case history.Counter:
			k.model = &counter{}
		case history.Entry:
			k.model = &entrySlot{}
		case history.Register:
			k.model = &register{}
		}
		l.keys[id] = k
	}
	if op.Outcome == history.Acknowledged && op.Verb == history.Write {
		k.acknowledged++
	}
	if op.Outcome == history.Acknowledged && op.Verb == history.Peek {
		k.peeked |= 1 << (op.Replica % 64)
		l.peeked[op.Shard] |= k.peeked
	}
	if op.Verb == history.Write || op.Outcome == history.Acknowledged {
		l.report(id, k, k.model.add(op, l))
	}
}

func (l *ledger) count(op history.Op) {
	t := l.tally
	t.Ops++
	if op.Verb == history.Read && op.Outcome == history.Acknowledged {
		t.Reads++
	}
	if op.Verb != history.Write || op.Flags&history.Aside != 0 {
		return
	}
	var one history.Writes
	switch op.Outcome {
	case history.Acknowledged:
		one.Acknowledged = 1
		t.Latency.Add(time.Duration(op.Return-op.Call), 1)
	case history.Refused:
		if op.Flags&history.Unsent != 0 {
			one.Unsent = 1
		} else {
			one.Refused = 1
		}
	case history.Unknown:
		one.Unknown = 1
	}
	l.writes[op.Shard].Add(one)
	t.Rate.Add(l.since(op.Return), one)
	t.First, t.Last = min(cmp.Or(t.First, op.Call), op.Call), max(t.Last, op.Call)
}

func (l *ledger) report(id keyID, k *key, a *anomaly) {
	if a == nil {
		return
	}
	shard := l.names.Shards[id.shard]
	f := history.Finding{Shard: shard, Text: fmt.Sprintf("%s %d of %s: %s", id.family, id.key, shard, a.text)}
	for _, op := range a.ops {
		line := fmt.Sprintf("%s to %s: %s, %s, value %d", l.stamp(op.Call), l.stamp(op.Return), op.Verb, op.Outcome, op.Value)
		if op.Verb == history.Peek {
			line += fmt.Sprintf(", on replica %d (0 is the primary)", op.Replica)
		}
		f.Evidence = append(f.Evidence, line)
	}
	switch {
	case a.unclear:
		l.tally.Unclear = keep(l.tally.Unclear, f)
	case len(a.ops) > 0 && a.ops[len(a.ops)-1].Verb == history.Peek:
		k.lost = max(k.lost, a.lost) // each replica shows the same loss
		l.tally.Broken = keep(l.tally.Broken, f)
	default:
		l.tally.Lost += a.lost
		l.tally.Broken = keep(l.tally.Broken, f)
	}
}

func (l *ledger) close() *history.Tally {
	byKey := func(a, b keyID) int {
		return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.family, b.family), cmp.Compare(a.key, b.key))
	}
	for _, id := range slices.SortedFunc(maps.Keys(l.keys), byKey) {
		k := l.keys[id]
		l.report(id, k, k.model.close(l))
		l.tally.Lost += k.lost
		if k.peeked&1 != 0 && k.peeked == l.peeked[id.shard] {
			l.tally.Judged += k.acknowledged
		} else if k.acknowledged > 0 {
			l.report(id, k, &anomaly{unclear: true, text: "it was not read back from the primary and each healthy follower"})
		}
	}
	for i, writes := range l.writes {
		if writes != (history.Writes{}) {
			l.tally.Shards[l.names.Shards[i]] = writes
		}
	}
	return l.tally
}

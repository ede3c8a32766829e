package load

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/lab/history"
)

// probeKey is a counter that the load does not use.
const probeKey = maxCounters

// Mark is a write that a probe sent and saw acknowledged.
type Mark struct {
	key string
	sum uint64
}

// Probe sends one write, which is judged like any other.
func (l *Load) Probe(ctx context.Context, shard string) (Mark, error) {
	return l.probeWith(ctx, l.prober, shard)
}

// Enter is Probe as a new client, on a connection of its own to the shard's primary.
func (l *Load) Enter(ctx context.Context, shard string, primary *api.Member) error {
	direct := l.Database.Dial(primary, "")
	defer direct.Close()
	_, err := l.probeWith(ctx, direct, shard)
	return err
}

// Stalled lists the shards that have been sent a write at least this long ago, and have acknowledged none since.
func (l *Load) Stalled(age time.Duration) (shards []string) {
	for _, s := range l.shards {
		if since := s.waitingSince.Load(); since != 0 && l.now()-since >= int64(age) {
			shards = append(shards, s.name)
		}
	}
	return shards
}

func (l *Load) probeWith(ctx context.Context, client Client, shard string) (Mark, error) {
	s := l.byName[shard]
	op := history.Op{Family: history.Counter, Flags: history.Aside, Key: probeKey, Call: l.now()}
	sum, err := s.perform(ctx, client, op, 0)
	return Mark{s.key(history.Counter, probeKey), sum}, err
}

// AppliedOn asks a replica whether it has applied the write.
func (m Mark) AppliedOn(ctx context.Context, replica Direct) (bool, error) {
	held, err := replica.Peek(ctx, []string{m.key})
	if err != nil {
		return false, err
	}
	sum := decode(history.Counter, held[0])
	return sum >= m.sum && sum != history.Garbled, nil
}

// Greet makes a replica's client connect, by a read that changes nothing.
func (l *Load) Greet(ctx context.Context, shard string, replica Direct) error {
	_, err := Mark{key: l.byName[shard].key(history.Counter, probeKey)}.AppliedOn(ctx, replica)
	return err
}

// Warm connects the probes' client to a shard, and if asked the load's too, so
// that their first writes don't wait for that.
func (l *Load) Warm(ctx context.Context, shard string, loaded bool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	clients := []Client{l.prober}
	if loaded {
		clients = append(clients, l.clients...)
	}
	for _, client := range clients {
		if _, err := client.Get(ctx, shard, l.byName[shard].key(history.Counter, probeKey)); err != nil {
			return err
		}
	}
	return nil
}

// Bulk is an amount of data, in values of one size.
type Bulk struct {
	Bytes      int64
	ValueBytes int
}

// written lists the keys of each family that any write was sent to.
func (s *shardKeys) written() [history.Register + 1][]uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	var keys [history.Register + 1][]uint32
	keys[history.Counter] = slices.Sorted(maps.Keys(s.counters))
	for slot := range s.entries {
		keys[history.Entry] = append(keys[history.Entry], uint32(slot))
	}
	for i := range s.preloaded {
		keys[history.Entry] = append(keys[history.Entry], uint32(s.maxEntries+i))
	}
	for key, r := range s.registers {
		if r.started > 0 {
			keys[history.Register] = append(keys[history.Register], uint32(key))
		}
	}
	return keys
}

// Wrote reports whether this machine has sent anything to a shard.
func (l *Load) Wrote(shard string) bool {
	keys := l.byName[shard].written()
	return slices.ContainsFunc(keys[:], func(family []uint32) bool { return len(family) > 0 })
}

// ReadBack reads every key that this machine wrote on a shard from each of the
// replicas, the primary first. Nothing else may be writing them.
func (l *Load) ReadBack(ctx context.Context, shard string, replicas []Direct) error {
	const batch = 128
	s := l.byName[shard]
	last, err := l.Probe(ctx, shard)
	if err != nil {
		return fmt.Errorf("a last write failed: %w", err)
	}
	for i, replica := range replicas {
		for applied := false; !applied; time.Sleep(tick) {
			if applied, err = last.AppliedOn(ctx, replica); ctx.Err() != nil {
				return fmt.Errorf("replica %d of %d did not apply the last write (%v): %w", i+1, len(replicas), err, ctx.Err()) //nolint:errorlint // err may be nil
			}
		}
		for family, all := range s.written() {
			for keys := range slices.Chunk(all, batch) {
				if err := s.peek(ctx, replica, history.Op{Family: history.Family(family), Verb: history.Peek, Replica: uint32(i)}, keys); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (s *shardKeys) peek(ctx context.Context, replica Direct, op history.Op, keys []uint32) error {
	names := make([]string, len(keys))
	for i, key := range keys {
		names[i] = s.key(op.Family, key)
	}
	op.Call = s.load.now()
	held, err := replica.Peek(ctx, names)
	if err != nil {
		return err
	}
	for i, key := range keys {
		op.Key, op.Value = key, decode(op.Family, held[i])
		s.finish(op, nil)
	}
	return nil
}

package load

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/internal/lab/history"
)

// Preload writes data to a shard, before Run. It goes on through a failover, whose failed writes are recorded like any other.
func (l *Load) Preload(ctx context.Context, shard string, bulk Bulk) error {
	const bytesAtOnce, mostAtOnce, batchesAtOnce = 512 << 10, 512, 4
	const patience = time.Minute
	var acknowledged atomic.Int64
	acknowledged.Store(l.now())
	s, size := l.byName[shard], bulk.ValueBytes
	requests, each := min(max(bytesAtOnce/size, 2), mostAtOnce), 1
	if _, batches := l.prober.(BatchSetter); batches {
		requests, each = batchesAtOnce, requests
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requests)
	for left := bulk.Bytes; left > 0 && ctx.Err() == nil; {
		var ops []history.Op
		for ; left > 0 && len(ops) < each; left -= int64(size) {
			ops = append(ops, history.Op{Family: history.Entry, Flags: history.Aside, Key: uint32(s.maxEntries + s.preloaded), Call: l.now()})
			s.preloaded++
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			err := s.preload(ctx, ops, size)
			if err == nil {
				acknowledged.Store(l.now())
			} else if time.Duration(l.now()-acknowledged.Load()) > patience {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// preload makes writes in one request, and records each. There is only one unless the prober is a BatchSetter.
func (s *shardKeys) preload(ctx context.Context, ops []history.Op, size int) error {
	setter, batches := s.load.prober.(BatchSetter)
	if !batches {
		_, err := s.perform(ctx, s.load.prober, ops[0], size)
		return err
	}
	keys, values := make([]string, len(ops)), make([][]byte, len(ops))
	for i := range ops {
		ops[i].Value = valueID(s.load.serial.Add(1), size)
		keys[i], values[i] = s.key(ops[i].Family, ops[i].Key), encode(ops[i].Value)
	}
	err := setter.SetAll(ctx, s.name, keys, values)
	for _, op := range ops {
		s.finish(op, err)
	}
	return err
}

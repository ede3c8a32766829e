package etcd

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"cellmend/internal/store"
)

// watchBuffer is the most batches that wait for the reader.
const watchBuffer = 16

var errWatchSilent = errors.New("the watch has gone silent")

type batch struct {
	events   []store.Event
	revision int64
}

// watcher implements store.Watcher.
type watcher struct {
	c      *Client
	ctx    context.Context
	cancel context.CancelCauseFunc
	// batches is closed after err is set.
	batches  chan batch
	err      error
	revision int64
}

// Watch implements store.KV.
func (c *Client) Watch(prefix string, after int64) store.Watcher {
	w := &watcher{c: c, batches: make(chan batch, watchBuffer), revision: after}
	w.ctx, w.cancel = context.WithCancelCause(c.ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		w.err = errClosed
		close(w.batches)
		return w
	}
	c.running.Go(func() {
		w.err = w.run(prefix, after)
		w.cancel(w.err)
		close(w.batches)
	})
	return w
}

// Next implements store.Watcher.
func (w *watcher) Next(timeout time.Duration) (events []store.Event, revision int64, err error) {
	w.c.real.Outside(func() {
		select {
		case b, ok := <-w.batches:
			if !ok {
				err = w.err
				return
			}
			events, w.revision = b.events, b.revision
		case <-time.After(timeout):
		}
	})
	return events, w.revision, err
}

// Close implements store.Watcher.
func (w *watcher) Close() { w.cancel(errClosed) }

func (w *watcher) run(prefix string, after int64) error {
	dialing, cancel := context.WithTimeout(w.ctx, w.c.options.Timing.Store().Request())
	current, err := w.c.connect(dialing)
	cancel()
	if err != nil {
		return err
	}
	defer context.AfterFunc(current.ctx, func() { w.cancel(errors.New("the watch's member was given up")) })()
	silence := time.AfterFunc(w.silence(), func() { w.cancel(errWatchSilent) })
	defer silence.Stop()

	stream, err := pb.NewWatchClient(current).Watch(needLeader(w.ctx))
	if err == nil {
		w.c.running.Go(func() { w.ask(stream, prefix, after) })
		err = w.receive(stream, after, silence)
	}
	if cause := context.Cause(w.ctx); cause != nil {
		err = cause
	}
	if !errors.Is(err, errClosed) && !errors.Is(err, store.ErrCompacted) {
		current.giveUp()
	}
	return translate(err)
}

func (w *watcher) silence() time.Duration {
	return w.c.options.Timing.Store().Watch() + w.c.options.Timing.Store().Request()
}

// ask creates the watch, and then keeps asking for its progress. That reads no key, and shows a stream that has hung.
func (w *watcher) ask(stream pb.Watch_WatchClient, prefix string, after int64) {
	// It starts one revision early, since etcd reports no progress on a watch that starts in the future.
	create := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(store.PrefixEnd(prefix)), StartRevision: max(after, 1)}
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	for stream.Send(request) == nil {
		request = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
		select {
		case <-time.After(w.c.options.Timing.Store().Watch()):
		case <-w.ctx.Done():
			return
		}
	}
}

func (w *watcher) receive(stream pb.Watch_WatchClient, after int64, silence *time.Timer) error {
	complete, reported := after, int64(0)
	for {
		response, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case response.GetCompactRevision() != 0:
			return store.ErrCompacted
		case response.GetCanceled():
			return fmt.Errorf("the store ended the watch: %s", response.GetCancelReason())
		}
		silence.Stop()
		next := batch{revision: complete}
		for _, e := range response.GetEvents() {
			if pair := decodePair(e.GetKv()); pair.Revision > after {
				next.events = append(next.events, store.Event{Pair: pair, Deleted: e.GetType() == mvccpb.Event_DELETE})
				next.revision = max(next.revision, pair.Revision)
			}
		}
		if len(response.GetEvents()) > 0 {
			reported = 0
		} else if !response.GetCreated() {
			// Older versions of etcd can report progress ahead of events that they
			// have yet to send. So a report counts once the next follows with none between.
			next.revision, reported = max(complete, reported), response.GetHeader().GetRevision()
		}
		if len(next.events) > 0 || next.revision > complete {
			complete = next.revision
			select {
			case w.batches <- next:
			case <-w.ctx.Done():
				return w.ctx.Err() // no later batch may follow one that was dropped
			}
		}
		silence.Reset(w.silence())
	}
}

package fileset

import (
	"context"
	"sync/atomic"
	"time"

	"cellmend/internal/engine"
	"cellmend/internal/sched"
)

// nextPatience is how long the guard is kept waiting for one file.
const nextPatience = 100 * time.Millisecond

// Offer is the list of a copy's files, as the function that makes it sees it.
type Offer struct {
	closed   <-chan struct{}
	items    chan item
	progress *atomic.Uint64
}

// item is a file or a barrier. One that is neither only waits for the guard's next call.
type item struct {
	file    engine.CopyFile
	barrier bool
}

func (o *Offer) send(next item) error {
	select {
	case o.items <- next:
		return nil
	case <-o.closed:
		return context.Canceled
	}
}

// Within returns the same list, whose waits end with a context. That must be derived from the copy's own.
func (o *Offer) Within(ctx context.Context) *Offer { return &Offer{ctx.Done(), o.items, o.progress} }

// Add lists a file or a directory. It waits until the guard wants another.
func (o *Offer) Add(file engine.CopyFile) error { return o.send(item{file: file}) }

// AddDir lists a directory.
func (o *Offer) AddDir(name string) error { return o.Add(engine.CopyFile{Name: name, Dir: true}) }

// AddBytes lists a file with this content, which must not change afterwards.
func (o *Offer) AddBytes(name string, content []byte) error {
	return o.Add(engine.FileOf(name, content))
}

// AwaitTaken returns once all files so far have been read for the last time.
func (o *Offer) AwaitTaken() error {
	if err := o.send(item{barrier: true}); err != nil {
		return err
	}
	return o.send(item{})
}

// While runs work that lists nothing. Meanwhile it keeps asking whether that gets on, so that the copy is not taken for stalled.
func (o *Offer) While(ctx context.Context, work func() error, advances func(context.Context) bool) error {
	const askEvery = 250 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	defer func() { cancel(); <-ended }()
	go func() {
		defer close(ended)
		for sched.Rest(ctx, askEvery) {
			if advances(ctx) {
				o.progress.Add(1)
			}
		}
	}()
	return work()
}

// Give has spawn run fill on a goroutine. Its context ends with life, or when the source is closed.
func Give(life context.Context, s sched.Scheduler, spawn func(func()), fill func(context.Context, *Offer) error) engine.CopySource {
	ctx, cancel := context.WithCancel(life)
	c := &source{sched: s, cancel: cancel, ended: make(chan struct{}), offer: Offer{ctx.Done(), make(chan item), new(atomic.Uint64)}}
	spawn(func() {
		defer close(c.ended)
		if c.err = fill(ctx, &c.offer); c.err == nil {
			c.err = engine.ErrEnd
		}
	})
	return c
}

type source struct {
	sched  sched.Scheduler
	offer  Offer
	cancel context.CancelFunc
	// err is set once ended is closed.
	ended chan struct{}
	err   error
}

func (c *source) Next() (file engine.CopyFile, err error) {
	c.sched.Outside(func() { file, err = c.next() })
	return file, err
}

func (c *source) next() (none engine.CopyFile, _ error) {
	for late := time.After(nextPatience); ; {
		select {
		case next := <-c.offer.items:
			if next.barrier {
				return none, engine.ErrBarrier
			}
			if next.file.Name != "" {
				return next.file, nil
			}
		case <-c.ended:
			return none, c.err
		case <-late:
			return none, engine.ErrNotYet
		}
	}
}

func (c *source) Progress() uint64 { return c.offer.progress.Load() }

func (c *source) Close() {
	c.cancel()
	c.sched.Outside(func() { <-c.ended })
}

package proxy

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
)

// A loop takes fewPumps until a quarter of the processors have a loop, which is a proxy's share of the work of short
// statements. From then on it takes manyPumps, and once there may be no more loops, the emptiest takes the rest.
const fewPumps, manyPumps = 4, 16

// Pool has the event loops of one listener's sessions. It starts them as they are needed.
type Pool struct {
	usualLoops, maxLoops int
	life                 context.Context
	stop                 context.CancelFunc
	running              sync.WaitGroup
	threads              threads

	mu    sync.Mutex
	pumps map[*Pump]struct{}
	loops []*eventLoop
}

// NewPool returns a Pool that runs at most maxLoops threads, and at least one.
func NewPool(maxLoops int) *Pool {
	p := &Pool{usualLoops: (runtime.GOMAXPROCS(0) + 3) / 4, maxLoops: max(1, maxLoops), pumps: map[*Pump]struct{}{}}
	p.life, p.stop = context.WithCancel(context.Background())
	return p
}

// Add returns a Pump for a client, which ends with ctx. The caller must call its Finish.
func (p *Pool) Add(ctx context.Context, client *Socket) (*Pump, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	loop, err := p.pickLoop()
	if err != nil {
		return nil, err
	}
	pump := &Pump{pool: p, loop: loop, client: End{Socket: client}}
	pump.ctx, pump.cancel = context.WithCancel(ctx)
	p.pumps[pump] = struct{}{}
	loop.load++
	return pump, nil
}

func (p *Pool) remove(pump *Pump) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.pumps, pump)
	pump.loop.load--
}

// Len counts the pumps that have not finished.
func (p *Pool) Len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.pumps)
}

// Each visits every pump. None is added or finished meanwhile.
func (p *Pool) Each(visit func(*Pump)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for pump := range p.pumps {
		visit(pump)
	}
}

// Close stops the loops. Every pump must have finished.
func (p *Pool) Close() (err error) {
	p.stop()
	p.running.Wait()
	for _, loop := range p.loops {
		err = errors.Join(err, loop.close())
	}
	return err
}

// pickLoop uses few loops, since fewer are more often awake. The caller holds mu.
func (p *Pool) pickLoop() (*eventLoop, error) {
	usual := p.usualLoops
	if i := slices.IndexFunc(p.loops, func(l *eventLoop) bool { return l.load < fewPumps }); i >= 0 && i < usual {
		return p.loops[i], nil
	}
	if len(p.loops) >= usual {
		// A loop that was added for a crowd is left out again once the crowd has gone.
		wanted := min(max(usual, len(p.pumps)/manyPumps+1), p.maxLoops)
		if wanted <= len(p.loops) {
			return slices.MinFunc(p.loops[:wanted], func(a, b *eventLoop) int { return cmp.Compare(a.load, b.load) }), nil
		}
	}
	loop, err := newEventLoop()
	if err == nil {
		p.loops = append(p.loops, loop)
		p.running.Go(func() { loop.run(p.life, &p.threads) })
	}
	return loop, err
}

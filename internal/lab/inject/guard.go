package inject

import (
	"context"
	"errors"
	"time"

	"cellmend/internal/sched"
)

// guard does to one run of a guard what no signal can do to a part of a process.
type guard struct {
	run    context.Context
	orders chan guardOrder
}

type guardOrder struct {
	verb Verb
	done chan struct{}
}

// give returns once the order has taken effect, or the run has ended.
func (g *guard) give(verb Verb) error {
	order := guardOrder{verb, make(chan struct{})}
	select {
	case g.orders <- order:
		<-order.done
	case <-g.run.Done():
	case <-time.After(orderTimeout / 2):
		return errors.New("its guard is still starting, or hangs")
	}
	return nil
}

// obey runs on one of the guard's own goroutines.
func (g *guard) obey(ctx context.Context, turns *sched.Real) {
	for order, more := g.next(ctx); more; order, more = g.next(ctx) {
		if order.verb == Thaw || order.verb == Crash {
			g.acknowledge(order)
		} else if turns.Enter(func() { g.keepTurn(ctx, order) }) != nil {
			close(order.done)
		}
	}
}

// keepTurn returns at a Thaw, or when the run is to end. After a Hang it never does.
func (g *guard) keepTurn(ctx context.Context, order guardOrder) {
	for more := true; more; order, more = g.next(ctx) {
		switch g.acknowledge(order); order.verb {
		case Thaw:
			return
		case Hang:
			time.Sleep(sched.Forever)
		}
	}
}

func (*guard) acknowledge(order guardOrder) {
	if close(order.done); order.verb == Crash {
		panic("the lab has ordered a crash")
	}
}

func (g *guard) next(ctx context.Context) (guardOrder, bool) {
	select {
	case order := <-g.orders:
		return order, true
	case <-ctx.Done():
		return guardOrder{}, false
	}
}

package drill

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"cellmend/internal/lab"
)

const (
	// aftermath is how long a fault that has ended may still hinder an order, as while a store elects a leader.
	aftermath = 5 * time.Second
	// orderPause is the wait before an order that was hindered is given again.
	orderPause = time.Second
	// everyShard stands for the shard of a process that they all depend on, such as an agent or a store.
	everyShard = ""
)

// errHindered means that an order failed while another fault was at work.
var errHindered = errors.New("another fault hindered it")

// attemptClock adds up the time of an occurrence's attempts.
// It leaves out those that were refused for want of the global store, as P4 requires, while the timeline lasts.
type attemptClock struct {
	last  time.Time
	spent time.Duration
}

func (c *attemptClock) note(now time.Time, failure error, timelineLasts bool) time.Duration {
	if !timelineLasts || !errors.Is(failure, errHindered) || !strings.Contains(failure.Error(), "the global store is down") {
		c.spent += now.Sub(c.last)
	}
	c.last = now
	return c.spent
}

// troubles records when faults were last at work on each shard. It is safe for concurrent use.
type troubles struct {
	mu       sync.Mutex
	standing map[string]int
	ended    map[string]time.Time
}

func newTroubles() *troubles {
	return &troubles{standing: map[string]int{}, ended: map[string]time.Time{}}
}

// begin notes a fault on some processes, which lasts until the result is called.
func (t *troubles) begin(parts ...lab.Process) (end func()) {
	change := func(by int) {
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, p := range parts {
			t.standing[p.Shard] += by
			t.ended[p.Shard] = time.Now()
		}
	}
	change(1)
	return func() { change(-1) }
}

// since reports whether a fault can have hindered a shard at any time since then.
func (t *troubles) since(shard string, then time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	atWork := func(name string) bool { return t.standing[name] > 0 || t.ended[name].Add(aftermath).After(then) }
	return atWork(shard) || atWork(everyShard)
}

// orderAmidFaults is order, but marks a failure that another fault explains. An order that failed explains no other.
func (k *strike) orderAmidFaults(ctx context.Context) error {
	began := time.Now()
	err := k.order(ctx)
	if err == nil {
		k.troubles.begin(k.parts...)()
		return nil
	}
	for _, u := range k.units {
		if k.troubles.since(u.shard, began) || !k.survey(k.life, u.shard).whole() {
			return fmt.Errorf("%w: %w", errHindered, err)
		}
	}
	return err
}

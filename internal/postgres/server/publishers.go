package server

import (
	"context"
	"fmt"
	"maps"
	"os"
	"regexp"
	"sync/atomic"
)

// applyTitle matches the worker that streams a subscription's changes, and not those that copy a table or help it.
var applyTitle = regexp.MustCompile(`logical replication (apply )?worker for subscription \d+ *\x00`)

// publishers has, by the id of each subscription's apply worker, its connection to the publisher. A worker opens that before it runs
// any code of the user's, and ends if it is lost. So it is the first socket that the worker has sent on, of those that are still open.
type publishers map[uint32]*publisher

type publisher struct {
	descriptor
	begun atomic.Bool
}

// descriptor is an open socket. link is its path in /proc, and target has its inode, which no other socket has meanwhile.
type descriptor struct{ link, target string }

func (d descriptor) closed() bool {
	now, err := os.Readlink(d.link)
	return os.IsNotExist(err) || err == nil && d.target != "" && now != d.target
}

// find returns an apply worker's connection to its publisher, or nil if it is sending on another.
func (p publishers) find(pid uint32, fd uint64) *publisher {
	used := descriptor{link: fmt.Sprintf("/proc/%d/fd/%d", pid, fd)}
	used.target, _ = os.Readlink(used.link) // if that fails, no send of this worker counts
	if known := p[pid]; known == nil || known.descriptor != used {
		maps.DeleteFunc(p, func(_ uint32, other *publisher) bool { return other.closed() })
	}
	if p[pid] == nil {
		p[pid] = &publisher{descriptor: used}
	}
	if p[pid].descriptor != used || used.target == "" {
		return nil
	}
	return p[pid]
}

// clear treats the sender as any worker until one of its sends has been cleared. To have seen one is not enough, since a signal
// makes a process repeat the call in which it waits.
func (p *publisher) clear(ctx context.Context, cleared Clearance) error {
	if p.begun.Load() {
		return cleared(ctx, Subscriber)
	}
	if err := cleared(ctx, Worker); err != nil {
		return err
	}
	p.begun.Store(true)
	return nil
}

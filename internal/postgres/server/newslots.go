package server

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
)

// newSlots has the logical slots that are being made or copied. The server makes such a slot a lasting one as its very last step,
// which it does not log, and at which the system call gate does not stop it. Only the slot's file shows that.
type newSlots struct {
	// mu is held while those files are read.
	mu    sync.Mutex
	names []string
	// any says that there are names, for callers that must not wait for mu.
	any atomic.Bool
}

func (n *newSlots) add(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !slices.Contains(n.names, name) {
		n.names = append(n.names, name)
	}
	n.any.Store(true)
}

// CountNewSlots has Abandoned count each slot that has become a lasting one before the call. If ctx has ended, it reads no file.
func (p *Process) CountNewSlots(ctx context.Context) error {
	n := &p.alarm.newSlots
	if !n.any.Load() {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.names = slices.DeleteFunc(n.names, func(name string) bool {
		state, err := p.home.readSlot(p.data, name)
		if err == nil && state.unfinished() {
			return false
		}
		p.alarm.raise() // one that can't be read counts each time
		return err == nil || errors.Is(err, fs.ErrNotExist)
	})
	n.any.Store(len(n.names) > 0)
	return nil
}

package pgbackrest

import (
	"sync"

	"cellmend/api"
)

// Progress is how far one piece of work has got. It is safe for concurrent use, and its zero value has no work.
type Progress struct {
	mu      sync.Mutex
	step    string
	percent int
	moves   uint64
}

// Begin names the next step, or with "" ends the work.
func (p *Progress) Begin(step string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.step, p.percent, p.moves = step, 0, p.moves+1
}

// Reach says that the step has moved on.
func (p *Progress) Reach(percent int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.percent, p.moves = percent, p.moves+1
}

// Work returns nil if there is none.
func (p *Progress) Work() *api.BackupWork {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.step == "" {
		return nil
	}
	return &api.BackupWork{Step: p.step, Percent: uint32(p.percent), Moves: p.moves}
}

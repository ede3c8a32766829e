package server

import (
	"context"
	"errors"
	"time"

	"cellmend/internal/cpu"
)

// Program is one of PostgreSQL's programs that runs while its caller watches it.
type Program struct {
	pid   int
	ran   time.Duration
	kill  context.CancelFunc
	ended chan error
}

// Begin is Run, but returns once the program has started. The caller must call Wait.
func (l *Launcher) Begin(ctx context.Context, program string, args ...string) (*Program, error) {
	ctx, kill := context.WithCancel(ctx)
	cmd := l.client(ctx, program, args...)
	p, started := &Program{kill: kill, ended: make(chan error, 1)}, make(chan int)
	go func() { p.ended <- runThen(cmd, func() { started <- cmd.Process.Pid }) }()
	select {
	case p.pid = <-started:
		return p, nil
	case err := <-p.ended:
		kill()
		return nil, err
	}
}

// Worked reports whether it has run since the last call, or waits for a processor or a disk. It is not for concurrent use.
func (p *Program) Worked() bool {
	counts, before := cpu.Of(p.pid), p.ran
	p.ran = counts.Ran
	return counts.Ran != before || counts.Runnable || counts.Blocked
}

// Wait returns how it ended. If ctx ends first, the program is killed, and the error begins with that context's cause.
func (p *Program) Wait(ctx context.Context) error {
	defer p.kill()
	select {
	case err := <-p.ended:
		return err
	case <-ctx.Done():
		p.kill()
		return errors.Join(context.Cause(ctx), <-p.ended)
	}
}

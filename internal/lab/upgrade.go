package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/goccy/go-yaml"
)

// checkFrom makes sure that the older programs can start this layout.
func (o *Options) checkFrom(l *layout) error {
	if o.From == "" {
		return nil
	}
	if l.Topology.Packed || o.Prepared != "" {
		return errors.New("a fleet that starts on older programs runs on one machine, and is not packed")
	}
	for _, name := range []string{"cellmend", l.config().Engines[l.Topology.Engine].Command[0]} {
		if _, err := exec.LookPath(filepath.Join(o.From, name)); err != nil {
			return fmt.Errorf("%s does not have the older programs: %w", o.From, err)
		}
	}
	return nil
}

// installed gives a part's command the older program, until the part is
// upgraded. A host starts its replicas with the engine that is beside it.
func (s *supervisor) installed(p *part, command []string) []string {
	if s.From == "" || p.upgraded.Load() || filepath.Dir(command[0]) != s.Programs {
		return command
	}
	return slices.Concat([]string{filepath.Join(s.From, filepath.Base(command[0]))}, command[1:])
}

// applyFrom creates the shards with the older program, so that all that the fleet stores is that build's.
func (s *supervisor) applyFrom(ctx context.Context) error {
	text, err := yaml.Marshal(s.layout.Fleet)
	if err != nil {
		return err
	}
	path := filepath.Join(s.Runtime, "shards.yaml")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	program := filepath.Join(s.From, "cellmend")
	if output, err := exec.CommandContext(ctx, program, "apply", "--config", s.configPath(), path).CombinedOutput(); err != nil {
		return fmt.Errorf("%s apply: %w: %s", program, err, output)
	}
	return nil
}

// upgrade restarts the targets as a service manager does. One that is down is
// left to the fault that made it so, and is upgraded when it next starts.
func (k *strike) upgrade() error {
	return each(k.targets, func(p *part) error {
		p.upgraded.Store(true)
		pid := k.s.pid(p)
		if pid == 0 {
			return nil
		}
		// A frozen process takes the signal when it thaws.
		if err := errors.Join(send(syscall.SIGTERM, pid), awaitExit(pid, exitTimeout)); err != nil {
			return fmt.Errorf("stop %s: %w", p.Name, err)
		}
		p.child.CompareAndSwap(int64(pid), 0)
		if p.keptDown.Load() > 0 {
			return nil
		}
		return k.s.launch(p)
	})
}

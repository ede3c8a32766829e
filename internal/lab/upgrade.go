package lab

import (
	"cmp"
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
	if o.From == "" && o.MadeBy != "" {
		return errors.New("--made-by needs --from, which names the programs that the fleet is rolled to first")
	} else if o.From == "" {
		return nil
	}
	if l.Topology.Packed || o.Prepared != "" {
		return errors.New("a fleet that starts on older programs runs on one machine, and is not packed")
	}
	for _, name := range []string{"cellmend", l.config().Engines[l.Topology.Engine].Command[0]} {
		for _, dir := range []string{o.From, cmp.Or(o.MadeBy, o.From)} {
			if _, err := exec.LookPath(filepath.Join(dir, name)); err != nil {
				return fmt.Errorf("%s does not have the older programs: %w", dir, err)
			}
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
	return slices.Concat([]string{filepath.Join(s.older(), filepath.Base(command[0]))}, command[1:])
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
	return s.runOlder(ctx, "apply", path)
}

// runOlder runs an operator's command with the older program that the fleet has now.
func (s *supervisor) runOlder(ctx context.Context, args ...string) error {
	program := filepath.Join(s.older(), "cellmend")
	if output, err := exec.CommandContext(ctx, program, append(args, "--config", s.configPath())...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, args[0], err, output)
	}
	return nil
}

// older is the directory of the programs that a part runs until it is upgraded.
func (s *supervisor) older() string {
	if s.MadeBy != "" && !s.stepped.Load() {
		return s.MadeBy
	}
	return s.From
}

// stepUp upgrades a fleet from the programs that made it to those that it is to start from.
func (s *supervisor) stepUp() error {
	if s.MadeBy == "" {
		return nil
	}
	s.Progress("rolling the fleet to " + s.From)
	s.stepped.Store(true)
	for _, p := range slices.DeleteFunc(s.roster.local(GlobalStore, CellStore, Agent, Host, Gateway), s.outsideFleet) {
		if err := s.restart(p); err != nil {
			return err
		}
	}
	if err := errors.Join(s.awaitStores(s.life), s.awaitAgents(s.life), s.runOlder(s.life, "roll")); err != nil {
		return err
	}
	return s.awaitReplicas(s.life)
}

// upgrade restarts the targets as a service manager does. One that is down is
// left to the fault that made it so, and is upgraded when it next starts.
func (k *strike) upgrade() error {
	return each(k.targets, func(p *part) error {
		p.upgraded.Store(true)
		return k.s.restart(p)
	})
}

// restart ends a part that runs, and starts it again unless a fault keeps it down.
func (s *supervisor) restart(p *part) error {
	pid := s.pid(p)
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
	return s.launch(p)
}

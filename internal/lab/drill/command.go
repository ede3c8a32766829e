package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cellmend/internal/lab/history"
	"cellmend/internal/sched"
)

// commandTimeout is longer than the slowest switchover.
const commandTimeout = 2 * time.Minute

// order runs an operator's command for each target, and undoes it in time.
func (k *strike) order(ctx context.Context) error {
	units := filter(k.units, func(u unit) bool { return u.machine == k.Machine })
	if k.target == nil && k.performs() {
		units = []unit{{}}
	}
	timed := k.action.name == doSwitchover && !k.mayFail && !k.amidFaults
	probes := 0
	if timed {
		probes = len(units)
	}
	k.announce(true, probes)
	defer k.history.Add(history.Event{Lift: &history.Lift{Fault: k.id}})
	if k.action.is(stands) {
		k.conditions.add(k.standing)
		defer k.conditions.remove(k.standing)
	}
	errs := make([]error, 2*len(units))
	each(units, func(i int, u unit) {
		command := func() { errs[i] = k.command(k.args, u) }
		if timed {
			k.timePause(u.shard, doSwitchover, time.Millisecond, command)
		} else {
			command()
		}
	})
	if k.action.is(stands) {
		if k.lasts > 0 {
			sched.Rest(ctx, k.lasts)
		} else {
			<-ctx.Done()
		}
		each(units, func(i int, u unit) { errs[len(units)+i] = k.command(k.action.undo, u) })
	}
	if k.mayFail {
		return nil
	}
	return errors.Join(errs...)
}

func (k *strike) command(args []string, u unit) error {
	ctx, cancel := context.WithTimeout(k.life, commandTimeout)
	defer cancel()
	args, err := k.expand(args, u)
	if err != nil {
		return err
	}
	asked := time.Now()
	output, err := k.lab.Command(ctx, args...).CombinedOutput()
	for _, shown := range promotionsShown(string(output), asked) {
		k.history.Add(history.Event{Shown: shown})
	}
	if err != nil {
		return fmt.Errorf("cellmend %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(output))
	}
	return nil
}

// expand fills in a command's placeholders: the target's {name}, {shard}, {cell}
// and {host}, and the {file} that has the step's text.
func (k *strike) expand(args []string, u unit) ([]string, error) {
	var path string
	if k.file != "" {
		path = filepath.Join(k.lab.Dir(), fmt.Sprintf("step-%d-%s.yaml", k.id, u.name))
		if err := os.WriteFile(path, []byte(k.file), 0o600); err != nil {
			return nil, err
		}
	}
	placeholders := strings.NewReplacer("{name}", u.name, "{shard}", u.shard, "{cell}", u.cell, "{host}", u.host, "{file}", path)
	args = slices.Clone(args)
	for i, arg := range args {
		args[i] = k.expandMoments(placeholders.Replace(arg))
	}
	if k.action.name == doSwitchover && k.target.kind != kindShard {
		args = append(args, "--to", u.name)
	}
	return args, nil
}

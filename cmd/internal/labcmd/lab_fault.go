package labcmd

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/cmd/internal/program"
	"cellmend/internal/lab"
)

const labTargetsHelp = `A TARGET is the name of a process, a shard or a cell; a kind (global-store,
cell-store, agent, host, replica, gateway); or "fleet". A slash narrows it:
a/agent, a-host1/replica, a-host1/all, s0001/primary, s0001/follower.`

const labUndo = "undo"

func labFaultHelp() string {
	var help strings.Builder
	help.WriteString("Inject a fault. No agent is told of it.\n\n" + labTargetsHelp + "\n\nAn ACTION is one of:\n")
	for _, info := range lab.Actions() {
		fmt.Fprintf(&help, "  %-16s %s\n", info.Action, info.Summary)
	}
	fmt.Fprintf(&help, "  %-16s end the fault whose number is given in place of a target", labUndo)
	return help.String()
}

func labFaultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fault ACTION TARGET...",
		Short: "Inject a fault into a lab, or end one",
		Long:  labFaultHelp(),
		Example: `  cellmend lab fault --dir /tmp/lab kill s0001/primary
  cellmend lab fault --dir /tmp/lab set s0002/follower --setting fetch --value no
  cellmend lab fault --dir /tmp/lab freeze global-store --for 30s
  cellmend lab fault --dir /tmp/lab partition a --peers b --one-way
  cellmend lab fault --dir /tmp/lab heal fleet`,
		Args: cobra.MinimumNArgs(2),
	}
	var fault lab.Fault
	flags := command.Flags()
	flags.StringVar(&fault.Setting, "setting", "", "for set: fetch, apply, ack, read-only or source")
	flags.StringVar(&fault.Value, "value", "", "for set: yes, no, or a source (a replica, an address or none); for damage to a disk: live, to kill nothing; for block-port: new; for a promise: replica or host; for freeze-server: part of a process's title")
	flags.StringSliceVar(&fault.Peers, "peers", nil, "the other side of a network fault, or the destinations of the changes to catch (default all else)")
	flags.BoolVar(&fault.OneWay, "one-way", false, "affect only what the targets send to the peers")
	flags.DurationVar(&fault.Delay, "delay", 0, "the delay, the step of a clock, the mean burst of a steal, or how long to keep a caught change")
	flags.IntVar(&fault.Percent, "percent", 0, "for loss: the share of packets to drop; for steal: the share of time to take")
	flags.IntVar(&fault.LargerThan, "larger-than", 0, "for loss: drop only packets of more `bytes` than this")
	flags.Float64Var(&fault.Mbit, "mbit", 0, "for bandwidth: megabits a second, each way")
	flags.StringVar(&fault.Method, "method", "", "catch only this type of change, such as SyncRequest")
	flags.IntVar(&fault.Count, "count", 0, "catch at most this many changes at each agent")
	flags.StringVar(&fault.Image, "image", "", "the `name` of a disk's image or a store's backup (default \"default\")")
	lasting := flags.Duration("for", 0, "wait this long, then undo the fault")
	asJSON := flags.Bool("json", false, "print one object")
	return runsOnLab(command, func(l *lab.Lab, args []string) error {
		ctx, out := command.Context(), command.OutOrStdout()
		var report labFaultReport
		var err error
		if fault.Action, fault.Targets = lab.Action(args[0]), args[1:]; args[0] == labUndo {
			err = report.undoNumbered(ctx, l, args[1:])
		} else {
			err = report.inject(ctx, l, fault, *lasting)
		}
		if err != nil {
			return err
		}
		if *asJSON {
			return program.PrintJSON(out, report)
		}
		report.print(out, fault.Action)
		return nil
	})
}

type labFaultReport struct {
	*lab.Injection
	Undone *lab.Undone `json:"undone,omitempty"`
}

func (r *labFaultReport) inject(ctx context.Context, l *lab.Lab, fault lab.Fault, lasting time.Duration) error {
	if lasting < 0 {
		return fmt.Errorf("--for can't be negative")
	}
	injection, err := l.Inject(ctx, fault)
	if r.Injection = &injection; err != nil || lasting == 0 || injection.ID == 0 {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(lasting):
	}
	undone, err := l.Undo(context.WithoutCancel(ctx), injection.ID)
	r.Undone = &undone
	return err
}

func (r *labFaultReport) undoNumbered(ctx context.Context, l *lab.Lab, args []string) error {
	id, err := strconv.ParseUint(args[0], 10, 64)
	if err != nil || id == 0 || len(args) > 1 {
		return fmt.Errorf("undo takes one fault's number, not %q: to end faults by their target, use heal", strings.Join(args, " "))
	}
	undone, err := l.Undo(ctx, id)
	r.Undone = &undone
	return err
}

func (r *labFaultReport) print(out io.Writer, action lab.Action) {
	if r.Injection != nil {
		const shown = 8
		hit := cmp.Or(strings.Join(r.Hit[:min(len(r.Hit), shown)], ", "), "nothing")
		if len(r.Hit) > shown {
			hit += fmt.Sprintf(" and %d more", len(r.Hit)-shown)
		}
		if r.ID != 0 && r.Undone == nil {
			hit += fmt.Sprintf(" (fault %d: end it with undo %[1]d)", r.ID)
		}
		fmt.Fprintf(out, "%s: %s\n", action, hit)
	}
	if r.Undone != nil {
		fmt.Fprintln(out, "undone")
		for _, d := range r.Undone.Deliveries {
			fmt.Fprintf(out, "  %s to %s, %v late: %s\n", d.Method, d.To, d.Sent.Sub(d.Caught).Round(time.Millisecond), cmp.Or(d.Error, "accepted"))
		}
	}
}

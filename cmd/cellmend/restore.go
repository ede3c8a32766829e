package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/upkeep"
)

// restoreFlags are those of the command restore.
type restoreFlags struct {
	consent
	to                                                      string
	again, lost, stopAtGap, prepareOnly, cancel, discardOld bool
}

func restoreCommand() *cobra.Command {
	var f restoreFlags
	c := newJobCommand(&cobra.Command{
		Use:   "restore SHARD|GROUP --to TIME",
		Short: "Take a shard back to an earlier time, under the same name",
		Long: `First each member recovers a backup up to that time, beside its own data, while the shard goes on
serving. Nothing more happens unless that works for every shard. You are then asked to type the
name. Each shard is fenced under its global lock, and starts again on the restored data.

EVERY WRITE AFTER THAT TIME IS GIVEN UP, though it was acknowledged. Replication slots are dropped.
The replicas keep their old data until you give --discard-old.

One that was cut short is finished by running it again. That passes over a shard which has been
restored to that time already.`,
		Example: "  cellmend restore s0042 --to 2027-01-05T14:29:00Z\n" +
			"  cellmend restore payments --to '2027-01-05 15:29:00+01' --prepare-only\n  cellmend restore s0042 --discard-old",
		Args: oneName,
	}, shardNames, f.run)
	c.Flags().StringVar(&f.to, "to", "", "a `time` with its zone; or latest, the end of the archive, for a shard that has lost its data")
	c.Flags().BoolVar(&f.yes, "yes", false, "don't ask")
	c.Flags().BoolVar(&f.again, "again", false, "restore even a shard that has been restored to that time, and give up its writes since")
	c.Flags().BoolVar(&f.lost, "lost", false, "the members that do not answer are gone for good, so restore onto their replacements")
	c.Flags().BoolVar(&f.stopAtGap, "stop-at-gap", false, "with --to latest, give up what the archive has beyond a missing segment")
	c.Flags().BoolVar(&f.prepareOnly, "prepare-only", false, "stop before the question. A later run uses the prepared data")
	c.Flags().BoolVar(&f.cancel, "cancel", false, "stop a preparation, and delete its data")
	c.Flags().BoolVar(&f.discardOld, "discard-old", false, "delete the data that earlier restores replaced")
	c.MarkFlagsOneRequired("to", "cancel", "discard-old")
	for _, flag := range []string{"to", "again", "lost", "stop-at-gap", "prepare-only"} {
		c.MarkFlagsMutuallyExclusive(flag, "cancel", "discard-old")
	}
	return c.Command
}

func (f *restoreFlags) run(ctx context.Context, op *operation, job *upkeep.Job, args []string) error {
	name := args[0]
	shards, err := job.ShardsOf(ctx, name)
	if err != nil {
		return err
	}
	switch {
	case f.cancel:
		told, err := job.CancelRestores(ctx, shards)
		return op.conclude(map[string][]string{"cancelled": told}, "No restore of "+name+" is prepared.", err)
	case f.discardOld:
		return f.discardOldData(ctx, op, job, name, shards)
	}
	point, err := parsePoint(f.to, time.Now())
	if err != nil {
		return err
	}
	if point.StopsAtGap = f.stopAtGap; f.stopAtGap && !point.Latest() {
		return errors.New("--stop-at-gap goes only with --to latest")
	}
	return f.restore(ctx, op, &upkeep.Restoring{Job: job, Point: point, Again: f.again, Lost: f.lost, PrepareOnly: f.prepareOnly}, name, shards)
}

func (f *restoreFlags) restore(ctx context.Context, op *operation, job *upkeep.Restoring, name string, shards []string) error {
	to := job.Point.Words()
	report, err := job.Prepare(ctx, shards)
	if err != nil {
		return op.conclude(report, "", fmt.Errorf("nothing was changed. %w", err))
	}
	if !slices.ContainsFunc(report, func(s *upkeep.ShardRestore) bool { return !s.Already }) {
		const already = "%s has been restored to %s already. To give up its writes since then too, add --again."
		return op.conclude(report, fmt.Sprintf(already, name, to), nil)
	}
	for _, s := range report {
		if !s.Already {
			describePrepared(op.notes, s)
		}
	}
	if f.prepareOnly {
		return op.conclude(report, "The restore is prepared. Run it without --prepare-only to make it, or with --cancel to free its room.", nil)
	}
	warning := fmt.Sprintf("This GIVES UP every write that %s has acknowledged after %s, and drops its replication slots.", name, to)
	if f.lost {
		warning += " You vouch that the members which do not answer take no more writes."
	}
	if err := f.confirm(ctx, op, name, warning); err != nil {
		return op.conclude(report, "", err)
	}
	if err = job.Commit(ctx, report); err != nil {
		return op.conclude(report, "", fmt.Errorf("%w. Run the same command again to finish", err))
	}
	_, _ = job.CancelRestores(ctx, shards) // status names any member that was left out and still has prepared data
	summary := "Restored %s to %s. Its replicas keep the old data until `cellmend restore %[1]s --discard-old`."
	return op.conclude(report, fmt.Sprintf(summary, name, to), nil)
}

// consent is the operator's, to a step that gives up data.
type consent struct{ yes bool }

func (f consent) discardOldData(ctx context.Context, op *operation, job *upkeep.Job, name string, shards []string) error {
	if err := f.confirm(ctx, op, name, "This deletes for good the data that "+name+" had before it was restored or upgraded."); err != nil {
		return err
	}
	had, err := job.DiscardOld(ctx, shards)
	return op.conclude(map[string][]string{"discarded": had}, fmt.Sprintf("Deleted the old data of %d replicas.", len(had)), err)
}

func (f consent) confirm(ctx context.Context, op *operation, name, warning string) error {
	if f.yes {
		return nil
	}
	fmt.Fprintln(op.notes, warning, "To go on, type its name:")
	if !strings.EqualFold(readLine(ctx, op), name) {
		return errors.New("not confirmed, and nothing was changed: type the name, or give --yes in a script")
	}
	return nil
}

// describePrepared says what the operator is about to agree to.
func describePrepared(w io.Writer, s *upkeep.ShardRestore) {
	if !s.LastCommit.IsZero() {
		fmt.Fprintf(w, "%s is prepared, up to a transaction of %s\n", s.Shard, s.LastCommit.Format(time.RFC3339Nano))
	}
	if len(s.Lost) > 0 {
		fmt.Fprintf(w, "%s goes on without the replicas that do not answer: %s\n", s.Shard, strings.Join(s.Lost, ", "))
	}
	if len(s.RevokedLogins) > 0 {
		fmt.Fprintf(w, "%s keeps the present passwords of these roles, and gives no login to those that now have none: %q\n", s.Shard, s.RevokedLogins)
	}
	if len(s.LostCells) > 0 {
		fmt.Fprintf(w, "%s goes on without any observer in the cells whose stores do not answer: %s\n", s.Shard, strings.Join(s.LostCells, ", "))
	}
	if len(s.ReturningLogins) > 0 {
		fmt.Fprintf(w, "%s will admit these roles again with their revoked passwords, since no other superuser could log in: %q\n", s.Shard, s.ReturningLogins)
	}
	if !s.LoginsCompared {
		fmt.Fprintf(w, "%s could not compare its roles with the restored ones, so revoke again any login or password that was revoked since then\n", s.Shard)
	}
}

// parsePoint takes a time as RFC 3339 or a database writes it. It must have a zone, since a wrong guess would give up hours of writes.
func parsePoint(text string, now time.Time) (*api.RestorePoint, error) {
	if strings.EqualFold(text, "latest") {
		return new(api.RestorePoint), nil
	}
	plain := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), "UTC", "Z", 1)
	plain = strings.ReplaceAll(strings.Replace(plain, "T", "", 1), " ", "")
	for _, zone := range []string{"Z07:00", "Z0700", "Z07"} {
		switch at, err := time.Parse("2006-01-0215:04:05"+zone, plain); {
		case err != nil || at.UnixMicro() <= 0:
		case at.After(now):
			return nil, fmt.Errorf("%s has not come yet: it is %s now", at.Format(time.RFC3339), now.In(at.Location()).Format(time.RFC3339))
		default:
			return &api.RestorePoint{UnixMicros: at.UnixMicro()}, nil
		}
	}
	return nil, fmt.Errorf("--to %q is not a time with seconds and a zone, such as 2027-01-05T14:29:00Z or '2027-01-05 15:29:00+01'", text)
}

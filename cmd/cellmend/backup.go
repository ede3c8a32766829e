package main

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"cellmend/api"
	"cellmend/internal/console/text"
	"cellmend/internal/console/upkeep"
)

type shardBackups struct {
	Shard   string            `json:"shard"`
	Backups []json.RawMessage `json:"backups"`
}

func backupCommand() *cobra.Command {
	var full, list bool
	c := newJobCommand(&cobra.Command{
		Use:   "backup SHARD|GROUP",
		Short: "Take a backup now, or list the backups",
		Long: `Have each shard's primary take a backup into the repository that its group declares, and wait
until that is whole. Each host takes its shards in turn. If a primary fails meanwhile, its
successor takes the backup. This needs no global store.

Primaries take the scheduled backups by themselves. An interrupt leaves a backup running.`,
		Example: "  cellmend backup s0042\n  cellmend backup payments --full\n  cellmend backup s0042 --list",
		Args:    oneName,
	}, shardNames, func(ctx context.Context, op *operation, job *upkeep.Job, args []string) error {
		shards, err := job.ShardsOf(ctx, args[0])
		if err != nil {
			return err
		}
		var found [][]*api.Backup
		if list {
			found, err = job.ListBackups(ctx, shards)
		} else {
			found, err = job.TakeBackups(ctx, shards, full)
		}
		report, byShard := make([]shardBackups, len(shards)), map[string][]*api.Backup{}
		for i, name := range shards {
			report[i], byShard[name] = shardBackups{name, []json.RawMessage{}}, found[i]
			for _, backup := range found[i] {
				encoded, unencoded := api.JSON(backup)
				report[i].Backups, err = append(report[i].Backups, encoded), errors.Join(err, unencoded)
			}
		}
		return op.conclude(report, strings.TrimSuffix(text.Backups(shards, byShard), "\n"), err)
	})
	c.Flags().BoolVar(&full, "full", false, "copy every file, even if an incremental backup would do")
	c.Flags().BoolVar(&list, "list", false, "only list the backups that there are")
	c.MarkFlagsMutuallyExclusive("full", "list")
	return c.Command
}

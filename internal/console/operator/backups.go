package operator

import (
	"context"

	"cellmend/api"
)

// Backup passes a request to a shard's primary. With first, the history gets an entry.
func (c *Client) Backup(ctx context.Context, shard string, to *api.Member, request *api.BackupRequest, first bool) (*api.BackupReport, error) {
	relay := &api.RelayBackupRequest{Shard: shard, Replica: to, Request: request}
	if first {
		relay.Asker = c.asker()
	}
	return report[api.BackupReport](ctx, c, relay) // a repeat asks for nothing more
}

// RestoreStep passes a request to a replica. The history gets an entry for one that deletes old data.
func (c *Client) RestoreStep(ctx context.Context, shard string, replica *api.Member, request *api.RestoreStepRequest) (*api.Preparation, error) {
	relay := &api.RelayRestoreStepRequest{Shard: shard, Replica: replica, Request: request}
	if request.GetStep() == api.RestoreStep_RESTORE_STEP_DISCARD_OLD {
		relay.Asker = c.asker()
	}
	return report[api.Preparation](ctx, c, relay)
}

// Restore puts the data that a shard's members have prepared in the place of the shard's. It fills in the request's asker.
func (c *Client) Restore(ctx context.Context, request *api.RestoreRequest) (*api.Repair, error) {
	request.Asker = c.asker()
	return change[api.Repair](ctx, c, anyCell, request)
}

// Upgrade has a shard's members convert the copies that they have staged, and serve those. It fills in the request's asker.
func (c *Client) Upgrade(ctx context.Context, request *api.UpgradeRequest) (*api.Repair, error) {
	request.Asker = c.asker()
	return change[api.Repair](ctx, c, anyCell, request)
}

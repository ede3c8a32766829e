package operator

import (
	"context"

	"cellmend/api"
	"cellmend/internal/repair"
	"cellmend/internal/shard"
)

// Vet asks a shard's primary what it would object to in a declaration.
func (c *Client) Vet(ctx context.Context, name string, declaration *api.Declaration, forNewShard bool) (*api.Declared, error) {
	report, err := c.Shard(ctx, name)
	if err != nil {
		return nil, err
	}
	primary, said := shard.Primary(report.GetInspection().GetRecord()), new(api.Declared)
	request := &api.VetRequest{Target: shard.Identity(c.fleet, name, primary), Declaration: declaration, ForNewShard: forNewShard}
	return said, c.dialer.CallContext(ctx, repair.Endpoint(primary), request, said, reportTimeout)
}

package operator

import (
	"context"

	"cellmend/api"
)

// Grant has the fleet accept a token.
func (c *Client) Grant(ctx context.Context, grant *api.Signed) (*api.TokenLine, error) {
	return change[api.TokenLine](ctx, c, anyCell, &api.GrantRequest{Asker: c.asker(), Grant: grant})
}

// Tokens lists those that have neither expired nor been revoked.
func (c *Client) Tokens(ctx context.Context) (*api.Tokens, error) {
	return report[api.Tokens](ctx, c, new(api.TokensRequest))
}

// RevokeToken ends one.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := change[api.Empty](ctx, c, anyCell, &api.RevokeTokenRequest{Asker: c.asker(), Id: id})
	return err
}

// Publish sends a configuration to every part.
func (c *Client) Publish(ctx context.Context, publication *api.Signed) error {
	_, err := change[api.Empty](ctx, c, anyCell, &api.PublishRequest{Asker: c.asker(), Publication: publication})
	return err
}

// RetireHost ends a host's name and key for good. Unless atOnce is set, it is refused while a shard needs the host.
func (c *Client) RetireHost(ctx context.Context, cell, host string, atOnce bool) error {
	_, err := change[api.Empty](ctx, c, cell, &api.RetireHostRequest{Asker: c.asker(), Host: host, AtOnce: atOnce})
	return err
}

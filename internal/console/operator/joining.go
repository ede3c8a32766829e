package operator

import (
	"context"
	"errors"
	"strings"

	"cellmend/api"
)

// Grant has the fleet accept a token.
func (c *Client) Grant(ctx context.Context, grant *api.Signed) (*api.TokenLine, error) {
	line, err := change[api.TokenLine](ctx, c, anyCell, &api.GrantRequest{Asker: c.asker(), Grant: grant})
	return line, orUpgrade(err)
}

// Tokens lists those that have neither expired nor been revoked.
func (c *Client) Tokens(ctx context.Context) (*api.Tokens, error) {
	tokens, err := report[api.Tokens](ctx, c, new(api.TokensRequest))
	return tokens, orUpgrade(err)
}

// RevokeToken ends one.
func (c *Client) RevokeToken(ctx context.Context, id string) error {
	_, err := change[api.Empty](ctx, c, anyCell, &api.RevokeTokenRequest{Asker: c.asker(), Id: id})
	return orUpgrade(err)
}

// Publish sends a configuration to every part.
func (c *Client) Publish(ctx context.Context, publication *api.Signed) error {
	_, err := change[api.Empty](ctx, c, anyCell, &api.PublishRequest{Asker: c.asker(), Publication: publication})
	return orUpgrade(err)
}

// RetireHost ends a host's name and key for good. Unless atOnce is set, it is refused while a shard needs the host.
// With atOnce any agent will do, since the host's whole cell may be lost.
func (c *Client) RetireHost(ctx context.Context, cell, host string, atOnce bool) error {
	if atOnce {
		cell = anyCell
	}
	retirement, err := c.notary.Sign(&api.Retirement{Fleet: c.fleet, Host: host})
	if err != nil {
		return err
	}
	_, err = change[api.Empty](ctx, c, cell, &api.RetireHostRequest{Asker: c.asker(), Host: host, AtOnce: atOnce, Retirement: retirement})
	return orUpgrade(err)
}

// orUpgrade explains the refusal of an agent that does not know a request. It goes by the text, since that has no code of its own.
func orUpgrade(err error) error {
	if api.Refused(err, api.Code_CODE_INVALID) && strings.Contains(err.Error(), "this server takes no") {
		return errors.New("an agent runs a release that lacks this command: upgrade every agent, and try again")
	}
	return err
}

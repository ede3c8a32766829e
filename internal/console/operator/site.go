package operator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cellmend/api"
	"cellmend/internal/transport"
)

const (
	// movesAtOnce is as many planned moves as an agent runs together.
	movesAtOnce      = 4
	moveBackInterval = time.Second
)

// in returns a Client that talks only to the agents of a region. Those of a region that is cut off may be well, and have a store of their own.
func (c *Client) in(region *api.Region) *Client {
	local := *c
	local.agents = slices.DeleteFunc(slices.Clone(c.agents), func(a *api.Agent) bool { return !slices.Contains(region.GetCells(), a.GetCell()) })
	return &local
}

// InState returns the lines of a survey that are in a state.
func InState(survey *api.SiteSurvey, state api.SiteState) []*api.SiteShard {
	return slices.DeleteFunc(slices.Clone(survey.GetShards()), func(line *api.SiteShard) bool { return line.GetState() != state })
}

// SurveySite says what a promotion would do. It changes nothing.
func (c *Client) SurveySite(ctx context.Context, request *api.SiteRequest) (*api.SiteSurvey, error) {
	request.Fleet = c.fleet
	agent, err := c.in(request.GetSite()).pick(ctx, anyCell)
	if err != nil {
		return nil, err
	}
	survey := new(api.SiteSurvey)
	return survey, c.dialer.CallContext(ctx, agent.at, request, survey, changeTimeout)
}

// MoveBack moves each promoted shard of a group, or of the fleet, as soon as its own cohort has caught up, for as long as wait.
// A shard that has not moved by then stays promoted in the answer. progress is called after each try.
func (c *Client) MoveBack(ctx context.Context, group string, wait time.Duration, progress func(*api.SiteSurvey)) (*api.SiteSurvey, error) {
	list := func() (*api.SiteSurvey, error) {
		return report[api.SiteSurvey](ctx, c, &api.PromotedRequest{Fleet: c.fleet, Group: group})
	}
	move := func(line *api.SiteShard) transport.Message {
		return &api.MoveBackRequest{Asker: c.asker(), Shard: line.GetShard()}
	}
	survey, err := list()
	for deadline := time.Now().Add(wait); err == nil; {
		away := InState(survey, api.SiteState_SITE_STATE_PROMOTED)
		if err = c.changeEach(ctx, away, movesAtOnce, move, api.SiteState_SITE_STATE_MOVED_BACK); err != nil {
			break
		}
		// A move whose answer was lost, or that another command made, shows only in the records.
		if still, err := list(); err == nil {
			noteMoved(away, still)
		}
		if len(InState(survey, api.SiteState_SITE_STATE_PROMOTED)) == 0 || time.Now().After(deadline) {
			break
		}
		progress(survey)
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(moveBackInterval):
		}
	}
	return survey, err
}

func noteMoved(lines []*api.SiteShard, stillPromoted *api.SiteSurvey) {
	still := map[string]bool{}
	for _, line := range stillPromoted.GetShards() {
		still[line.GetShard()] = true
	}
	for _, line := range lines {
		if !still[line.GetShard()] && line.GetState() == api.SiteState_SITE_STATE_PROMOTED {
			line.State, line.Reason, line.Primary = api.SiteState_SITE_STATE_MOVED_BACK, "", ""
		}
	}
}

// changeEach has one agent change the term of each line's shard. A line gets the state done, or else the reason.
func (c *Client) changeEach(
	ctx context.Context, lines []*api.SiteShard, atOnce int, request func(*api.SiteShard) transport.Message, done api.SiteState,
) error {
	if len(lines) == 0 {
		return nil
	}
	agent, err := c.pick(ctx, anyCell)
	if err != nil {
		return err
	}
	var changes errgroup.Group
	changes.SetLimit(atOnce)
	for _, line := range lines {
		changes.Go(func() error {
			entry := new(api.Repair)
			if err := c.dialer.CallContext(ctx, agent.at, request(line), entry, changeTimeout); err != nil {
				line.Reason = err.Error()
			} else {
				line.State, line.Reason, line.Primary = done, "", entry.GetReplica()
			}
			return nil
		})
	}
	return cmp.Or(changes.Wait(), ctx.Err())
}

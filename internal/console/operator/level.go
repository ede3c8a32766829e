package operator

import (
	"context"
	"fmt"

	"cellmend/api"
	"cellmend/internal/version"
)

// CheckLevels fails with a *version.TooOld if the fleet has a part that this version does not run beside.
// A command calls it before it leaves work that any agent may take up, or that restarts replicas.
func (c *Client) CheckLevels(ctx context.Context) error {
	overview, err := c.Overview(ctx, false)
	if err != nil {
		return err
	}
	if err := TooOld(overview); err != nil {
		return fmt.Errorf("refused: %w. Nothing was changed", err)
	}
	return nil
}

// TooOld names a kind of part that answers and that this version does not run beside, or returns nil.
func TooOld(overview *api.Overview) error {
	for _, line := range overview.GetBuilds() {
		who := "a host"
		if line.GetReplicas() > 0 {
			who = "a replica"
		} else if line.GetAgents() > 0 {
			who = "an agent"
		}
		if err := version.CheckBuild(who, line.GetBuild()); err != nil {
			return err
		}
	}
	return nil
}

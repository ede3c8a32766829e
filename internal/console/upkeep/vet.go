package upkeep

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"cellmend/api"
)

// maxVetted is how many shards' replicas a dry run asks, before it gives up on an answer.
const maxVetted = 3

// Vet implements plan.Vetter.
func (t *Trial) Vet(declarations map[string]*api.Declaration, forNewShard bool) error {
	fleet, err := t.job.Client.Placement(t.ctx)
	candidates := slices.DeleteFunc(fleet.GetShards(), func(s *api.PlacedShard) bool {
		return declarations[s.GetName()] == nil || s.GetPrimary() == ""
	})
	free := func(s *api.PlacedShard) bool {
		return s.GetRestraint() == "" || s.GetHealth() == api.Health_HEALTH_DOWN
	}
	if len(candidates) > 0 && !forNewShard && !slices.ContainsFunc(candidates, free) {
		return fmt.Errorf("there is no replica to try the new settings on, since %s", candidates[0].GetRestraint())
	}
	sortForTrial(candidates, "")
	for _, s := range candidates[:min(len(candidates), maxVetted)] {
		var said *api.Declared
		if said, err = t.job.Client.Vet(t.ctx, s.GetName(), declarations[s.GetName()], forNewShard); err != nil {
			continue
		}
		if len(said.GetObjections()) > 0 {
			return errors.New("the new settings would fail on " + s.GetName() + ": " + strings.Join(said.GetObjections(), "; "))
		}
		return nil
	}
	if err != nil {
		t.job.say("No server could be asked about the new settings (%v), so only the real run's trial can judge them.", err)
	}
	return nil
}

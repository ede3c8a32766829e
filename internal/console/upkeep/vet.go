package upkeep

import (
	"cmp"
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
	candidates, err := t.running(declarations)
	free := func(s *api.PlacedShard) bool {
		return s.GetRestraint() == "" || s.GetHealth() == api.Health_HEALTH_DOWN
	}
	if len(candidates) > 0 && !forNewShard && !slices.ContainsFunc(candidates, free) {
		return fmt.Errorf("there is no replica to try the new settings on, since %s", candidates[0].GetRestraint())
	}
	if len(candidates) > 0 {
		var name string
		var objections []string
		if name, objections, err = t.askOne(candidates, declarations, forNewShard); len(objections) > 0 {
			return errors.New("the new settings would fail on " + name + ": " + strings.Join(objections, "; "))
		}
	}
	if err != nil {
		t.job.say("No server could be asked about the new settings (%v), so only the real run's trial can judge them.", err)
	}
	return nil
}

// Objections implements plan.Vetter.
func (t *Trial) Objections(declarations map[string]*api.Declaration) (objections []string, err error) {
	candidates, err := t.running(declarations)
	if len(candidates) == 0 {
		return nil, cmp.Or(err, errors.New("none of them has a primary to ask"))
	}
	_, objections, err = t.askOne(candidates, declarations, false)
	return objections, err
}

// running returns those of the shards that have a primary.
func (t *Trial) running(shards map[string]*api.Declaration) ([]*api.PlacedShard, error) {
	fleet, err := t.job.Client.Placement(t.ctx)
	return slices.DeleteFunc(fleet.GetShards(), func(s *api.PlacedShard) bool { return shards[s.GetName()] == nil || s.GetPrimary() == "" }), err
}

// askOne returns the name and the objections of the first candidate that answers.
func (t *Trial) askOne(candidates []*api.PlacedShard, declarations map[string]*api.Declaration, forNewShard bool) (_ string, _ []string, err error) {
	sortForTrial(candidates, "")
	for _, s := range candidates[:min(len(candidates), maxVetted)] {
		var said *api.Declared
		if said, err = t.job.Client.Vet(t.ctx, s.GetName(), declarations[s.GetName()], forNewShard); err == nil {
			return s.GetName(), said.GetObjections(), nil
		}
	}
	return "", nil, err
}

package plan

import (
	"fmt"

	"cellmend/internal/password"
)

// saltPassword gives each shard that has yet to start a verifier of its own. A server learns enough from one login to log in wherever
// the salt is the same, and a host can't salt the password anew, since it has only its machine's verifier.
func (a *applier) saltPassword(plan *Plan) {
	var unborn []*Shard
	for i := range plan.Shards {
		if s := &plan.Shards[i]; s.record == nil && a.cfg.Kind(s.Spec.GetEngine()).StoresVerifier {
			s.Spec.FirstVerifier, unborn = s.was.GetFirstVerifier(), append(unborn, s)
		}
	}
	if len(unborn) == 0 || a.Password == nil {
		return
	}
	secret, err := a.Password()
	if err != nil {
		plan.Undone = append(plan.Undone, fmt.Sprintf("the new shards' superusers may share a salt, so set their passwords again with ALTER ROLE: %v", err))
		return
	}
	for _, s := range unborn {
		s.Spec.FirstVerifier = string(password.For(secret, "the shard "+s.Spec.GetShard()+" of "+a.cfg.Fleet))
	}
}

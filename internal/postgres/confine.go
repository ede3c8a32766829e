package postgres

import (
	"errors"
	"fmt"
)

// confine closes the home if it fails.
func (e *Engine) confine() error {
	if e.opts.Walls == nil {
		return nil
	}
	err := e.home.Confine(e.life, *e.opts.Walls, e.opts.Log)
	switch {
	case err == nil:
	case e.opts.Walls.Optional:
		e.opts.Log.Warn("the server is not confined, so its superuser can read the machine's other replicas: allow user namespaces", "error", err)
	default:
		return errors.Join(fmt.Errorf("this machine can't keep the server's superuser from other shards' files: allow user namespaces or Landlock, "+
			"or add --allow-unconfined to the engine's command (%w)", err), e.home.Close())
	}
	return nil
}

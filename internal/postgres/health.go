package postgres

import "cellmend/internal/guard"

// health is what the engine knows of whether its server can do its work.
type health struct{}

// reportHealth adds that to the state. The caller holds mu.
func (e *Engine) reportHealth(*guard.State) {}

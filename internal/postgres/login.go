package postgres

import (
	"context"
	"fmt"

	"cellmend/internal/postgres/server"
)

// restoreLogin lets the guard back into a server that it has promoted and can't use. Only a primary can
// change a role, so this is the one chance. The change is an entry of this term, which the next one takes over.
func (e *Engine) restoreLogin(ctx context.Context, process *server.Process) error {
	err := process.Shutdown(ctx)
	e.leadership.stop()
	if e.supervision.stop(); err != nil {
		return err
	}
	if err := process.RestoreRole(ctx, e.look().Secret); err != nil {
		return fmt.Errorf("putting the guard's role right: %w", err)
	}
	e.opts.Log.Warn("the guard's role had been altered, and was put right for the next term")
	return nil
}

package postgres

import "cellmend/api"

// sessionCount is the engine as an engine.SessionCounter.
type sessionCount struct{ e *Engine }

func (c sessionCount) CountSessions() *api.Sessions {
	counted := &api.Sessions{Used: uint32(max(c.e.logins.clients.Load(), 0))}
	if process := (gatedReplica{c.e}).Process(); process != nil {
		counted.Limit = uint32(process.MaxConnections())
	}
	return counted
}

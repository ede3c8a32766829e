package agent

import "cellmend/internal/version"

// oldPeers holds the parts that have been logged as too old, so that each is logged once.
//
// An agent that finds one does not exit, since its cell would then lose its repairs. It goes on with
// those, and the planner refuses every move that can wait.
type oldPeers map[string]bool

// checkLevel logs a part that is too old to run beside.
func (a *Agent) checkLevel(name string, peer version.Peer) {
	switch err := version.Check(name, peer); {
	case err == nil:
		delete(a.oldPeers, name)
	case !a.oldPeers[name]:
		a.oldPeers[name] = true
		a.log.Error("a part of the fleet is too old", "error", err)
	}
}

// checkListedLevels checks the agents and the live hosts that the stores list.
func (a *Agent) checkListedLevels() {
	for _, other := range a.Directory.Agents() {
		a.checkLevel(other.GetName(), other)
	}
	for _, state := range a.Directory.Hosts() {
		if state.Alive {
			a.checkLevel(state.Host.GetName(), state.Host)
		}
	}
}

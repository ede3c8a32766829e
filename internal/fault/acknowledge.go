package fault

import "cellmend/api"

// Acknowledges reports whether a follower's acknowledgements count while it streams, as Serving judges it.
func Acknowledges(follower *api.Status) bool { return acknowledges(follower) }

package api

// Counted reports whether the hold is in force for a time that the agents count.
func (h *Hold) Counted() bool { return h.GetForMs() > 0 && !h.GetReleased() }

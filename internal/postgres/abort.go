package postgres

// Abort makes the Close that must follow as abrupt as the death of the guard's process: it then saves no unlogged table.
func (e *Engine) Abort() { e.close() }

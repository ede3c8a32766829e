package postgres

// confine lets the server run even on a machine that allows no namespaces, since an upgrade must not take that machine's replicas down.
func (e *Engine) confine() {
	if e.opts.Walls == nil {
		return
	}
	if err := e.home.Confine(e.life, e.opts.Walls); err != nil {
		e.opts.Log.Warn("the server is not confined, so its superuser can read the machine's other replicas: allow user namespaces", "error", err)
	}
}

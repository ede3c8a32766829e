package sim

func (s strike) onNetwork() (undo func()) {
	own := &s.r.machine.node
	is := func(which *node) func(*node) bool { return func(n *node) bool { return n == which } }
	switch s.Action {
	case Isolate:
		agentsToo := s.Variant < 6
		return s.net.separate(s.Variant, is(own), func(n *node) bool { return n != own && (agentsToo || !n.isAgent) })
	case CutAgents:
		return s.net.separate(0, is(own), func(n *node) bool { return n.isAgent && n.cell != own.cell })
	case DeafenCell:
		return s.deafen(own.cell)
	case CutLink:
		return s.net.separate(s.Variant, is(own), is(&nth(s.machines, s.Pick).node))
	case CutCell:
		c := own.cell
		if s.Target == Involved {
			c = s.a.cell
		}
		return s.cutCell(c, s.Variant)
	case BadNetwork:
		s.net.unreliable = nth([]float64{0.02, 0.1, 0.25}, s.Variant)
		return func() { s.net.unreliable = 0 }
	default:
		return nil
	}
}

// deafen keeps news of term changes from a cell, while all replicas still reach each other.
func (f *fleet) deafen(c *cell) (undo func()) {
	heal := f.net.partition(func(from, to *node) bool { return (from.isAgent || to.isAgent) && (from.cell == c) != (to.cell == c) })
	cutGlobal := func(cut bool) {
		for _, a := range c.agents {
			f.global.Partition(a.name, cut)
		}
	}
	cutGlobal(true)
	return func() {
		heal()
		cutGlobal(false)
	}
}

// cutCell leaves a cell with only its own store.
func (f *fleet) cutCell(c *cell, variant int) (undo func()) {
	return f.cutCells(func(other *cell) bool { return other == c }, variant)
}

// cutCells leaves some cells with only each other, and their own stores.
func (f *fleet) cutCells(inside func(*cell) bool, variant int) (undo func()) {
	heal := f.net.separate(variant, func(n *node) bool { return inside(n.cell) }, func(n *node) bool { return !inside(n.cell) })
	cutStores := func(cut bool) {
		for _, a := range f.agents {
			if inside(a.cell) {
				f.global.Partition(a.name, cut)
			}
			for _, other := range f.cells {
				if inside(other) != inside(a.cell) {
					other.store.Partition(a.name, cut)
				}
			}
		}
	}
	cutStores(true)
	return func() {
		heal()
		cutStores(false)
	}
}

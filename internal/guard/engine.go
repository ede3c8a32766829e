package guard

import "cellmend/internal/engine"

// These are the names that the types of package engine had here.
//
//nolint:revive // each is documented there
type (
	Engine      = engine.Engine
	State       = engine.State
	Gate        = engine.Gate
	Horizon     = engine.Horizon
	Opener      = engine.Opener
	CopyReader  = engine.CopyReader
	CopyWriter  = engine.CopyWriter
	Declarer    = engine.Declarer
	LocalKeeper = engine.LocalKeeper
)

// ErrNeedsCopy is engine.ErrNeedsCopy.
var ErrNeedsCopy = engine.ErrNeedsCopy

package inject

import (
	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/engine"
)

// Engine puts the appends of an engine that writes its own files under the rules
// of data, its replica's disk. Outside a lab it returns the engine itself.
func Engine(database engine.Engine, data disk.FS) engine.Engine {
	if faulty, ok := data.(*faultyDisk); ok {
		return faultyEngine{database, faulty}
	}
	return database
}

type faultyEngine struct {
	engine.Engine
	disk *faultyDisk
}

func (e faultyEngine) Append(chunk *api.Chunk) error {
	if err := e.disk.suffer(takesSpace, "the log"); err != nil {
		return err
	}
	return e.disk.do(syncs, "the log", func() error { return e.Engine.Append(chunk) })
}

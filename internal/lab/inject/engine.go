package inject

import (
	"cellmend/api"
	"cellmend/internal/disk"
	"cellmend/internal/guard"
)

// Database is an engine that runs a server of its own.
type Database interface {
	guard.Engine
	guard.Declarer
	guard.FileKeeper
	guard.ApplyWaiter
	guard.Greeter
	guard.LocalKeeper
	guard.RoomKeeper
}

// Engine puts the appends of an engine that writes its own files under the rules
// of data, its replica's disk. Outside a lab it returns the engine itself.
func Engine(engine Database, data disk.FS) guard.Engine {
	if faulty, ok := data.(*faultyDisk); ok {
		return faultyEngine{engine, faulty}
	}
	return engine
}

type faultyEngine struct {
	Database
	disk *faultyDisk
}

func (e faultyEngine) Append(chunk *api.Chunk) error {
	if err := e.disk.suffer(takesSpace, "the log"); err != nil {
		return err
	}
	return e.disk.do(syncs, "the log", func() error { return e.Database.Append(chunk) })
}

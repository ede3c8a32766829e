package postgres

import "cellmend/internal/engine"

// Features implements engine.Engine.
func (e *Engine) Features() engine.Features {
	return engine.Features{
		Declarer:         settingsReplica{e},
		FileKeeper:       checkedReplica{e},
		LocalKeeper:      e,
		Positioner:       e,
		ApplyWaiter:      e,
		LeisurelyApplier: feedPacer{e},
		ReaderEvicter:    evicter{e},
		LogKeeper:        logKeeper{e},
		MemberKeeper:     &e.readers.members,
		RoomKeeper:       &e.room,
		Quiescer:         moves{e},
		BackupKeeper:     e.backups,
		VerifierTaker:    founder{e},
		Greeter:          e.slots,
		Restarter:        restarter{e},
	}
}

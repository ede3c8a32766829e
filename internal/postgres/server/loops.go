package server

import "cellmend/internal/sched"

// These name a guard's routine checks, so that a test can hold and step each through the sched.Stepper of Dir.Lull.
const (
	// These run for as long as the replica does.
	UpkeepLoop     sched.Loop = "upkeep of the log"
	AuditLoop      sched.Loop = "audit"
	PulseLoop      sched.Loop = "pulse of the disk"
	AccessLoop     sched.Loop = "sharing of the access rules"
	NoteLoop       sched.Loop = "note of the settings"
	FallbackLoop   sched.Loop = "copy of the settings"
	DriftLoop      sched.Loop = "comparison of the settings"
	SlotFollowLoop sched.Loop = "following of the slots"

	// These run while its server does.
	ProbeLoop      sched.Loop = "probe"
	LoginTrialLoop sched.Loop = "trial login"
	FileCheckLoop  sched.Loop = "check of the files"
	ScrubLoop      sched.Loop = "scrub of the pages"
	SpillLoop      sched.Loop = "look at the temporary files"

	// These run while it is the primary.
	RoomLoop        sched.Loop = "look at the room for WAL"
	UnloggedLoop    sched.Loop = "search for unlogged tables"
	SlotPublishLoop sched.Loop = "publication of the slots"
	ArchiveLoop     sched.Loop = "archive"
)

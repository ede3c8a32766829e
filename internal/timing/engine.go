package timing

import "time"

// Engine has the waits of an engine whose database is a process of its own.
type Engine struct{ policy Policy }

// Engine returns them.
func (p Policy) Engine() Engine { return Engine{p} }

// Lead is how long a promotion or a suspension may go with no progress, and a kept primary's new term with no write quorum.
func (t Engine) Lead() time.Duration { return t.policy.Repair / 3 }

// Start is how long the start of a database that is to give a copy may stand still.
func (t Engine) Start() time.Duration { return t.policy.Repair }

// Transfer is how long a rewind or a backup from the primary may stand still. The primary first lists its files, which takes longer the more it has.
func (t Engine) Transfer(listedBytes uint64) time.Duration {
	return t.policy.GiveUp() + time.Duration(listedBytes>>30)*t.policy.Turn
}

// Reader is how long, at least, the log is kept for a follower that has stopped reading it.
func (t Engine) Reader() time.Duration { return 5 * t.policy.Pause }

// Gain is how long a log or a copy that is to catch up may go without gaining.
func (t Engine) Gain() time.Duration { return 10 * t.policy.Repair }

package timing

import "time"

// MaxLag is how far a follower may be behind before that is reported.
func (p Policy) MaxLag() time.Duration { return p.Repair / 3 }

// Recovery is how long a follower may take to start or to catch up before that is reported.
func (p Policy) Recovery() time.Duration { return 5 * p.Pause }

// LongStall is how long a primary's commits may stall before a doubtful successor is better than none.
func (p Policy) LongStall() time.Duration { return 5 * p.Pause }

// EndlessCommit is how long a commit may wait before neither a busy machine nor a slow follower explains it.
func (p Policy) EndlessCommit() time.Duration { return p.Repair / 3 }

// BadlyPlaced is how long another member must have looked much quicker before a primary that is sound in itself is moved.
func (p Policy) BadlyPlaced() time.Duration { return p.Repair / 3 }

// Unrepaired is how long followers are left to their own cells' agents before a term change repairs them.
func (p Policy) Unrepaired() time.Duration { return p.Repair / 3 }

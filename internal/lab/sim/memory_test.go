package sim

import (
	"fmt"
	"testing"
	"time"

	"cellmend/internal/command"
	"cellmend/internal/simdb/memlimit"
)

func TestPrimaryHeedsASpareFollowersCapacityButNotItsPassingShortage(t *testing.T) {
	for capacity, wantRefusal := range map[int64]bool{memlimit.Least: true, 4 * memlimit.Least: false} {
		tell(t, spread("abc"), func(s story) {
			s.followers()[0].memoryLimit = memlimit.Limit{Bytes: memlimit.Least, Capacity: capacity}
			var reply command.Reply
			for i := 0; i < 40 && reply.Outcome != command.Declined; i++ {
				s.world.Do(s.primary().process, func() {
					reply = s.primary().engine.Do(command.Request{Op: command.Set, Key: fmt.Append(nil, i), Value: make([]byte, 256<<10)})
				})
				s.run(200 * time.Millisecond)
			}
			s.expect((reply.Outcome == command.Declined) == wantRefusal, "with a capacity of %d, the last reply was %v", capacity, reply)
		})
	}
}

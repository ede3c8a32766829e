package leader

// hearRoom takes a follower's word on how much more it can take, and tells the engine what the followers that count now allow.
func (l *Leader) hearRoom(from *follower, until uint64) {
	keeper := l.DB.Features.RoomKeeper
	if keeper == nil {
		return
	}
	from.roomUntil = until
	keeper.QuorumHasRoom(l.quorumReached((*follower).room))
	if pacer := l.DB.Features.Pacer; pacer != nil {
		var least uint64
		for _, f := range l.eligible {
			if f.room() > 0 && f.roomUntil > 0 && (least == 0 || f.roomUntil < least) {
				least = f.roomUntil
			}
		}
		pacer.SlowestHasRoom(least)
	}
}

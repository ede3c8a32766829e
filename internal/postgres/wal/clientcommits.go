package wal

// ClientCommits finds the commits in a stretch of the log, apart from those of the guard's own messages. Unlike changes, it
// may begin amid a transaction, so it leaves out no commit that it has not seen to be the guard's. Its zero value is ready.
type ClientCommits struct {
	// own says of each transaction so far whether it has written only such messages.
	own map[uint32]bool
}

// Last takes the next whole records, which begin at the boundary at. It returns the end of their last such commit, or 0.
func (cc *ClientCommits) Last(s SegmentSize, records []byte, at LSN) (last LSN) {
	if cc.own == nil {
		cc.own = map[uint32]bool{}
	}
	s.each(records, at, func(r *record, c cursor, _ fields) {
		id, manager := r.transaction(), r.header[recordManagerAt]
		own, seen := cc.own[id]
		switch {
		case r.commits() && own:
		case r.commits() || manager == xactManager && r.header[recordInfoAt]&xactOperation == commitPreparedInfo:
			last = r.end
		default:
			cc.own[id] = (own || !seen) && id != 0 && manager == messageManager && r.isOwnMessage(c)
		}
	})
	return last
}

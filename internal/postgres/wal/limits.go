package wal

// Limits are the five settings that a standby must have at least as high as its primary, in the order in which a record
// has them: connections, worker processes, WAL senders, prepared transactions, and locks for each transaction.
type Limits [5]int

// Max returns the higher of each.
func (l Limits) Max(other Limits) Limits {
	for i := range l {
		l[i] = max(l[i], other[i])
	}
	return l
}

// note raises them to those of a primary that has started with other settings.
func (l *Limits) note(r *record, c cursor) {
	if r.is(xlogManager, parametersInfo) {
		body := r.data(c)
		for i := range l {
			l[i] = max(l[i], int(body.number()))
		}
	}
}

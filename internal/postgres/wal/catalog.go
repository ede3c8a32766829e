package wal

const (
	recordTransactionAt     = 4
	heapManager, deleteInfo = 10, 0x10
	// The operations of xactManager that end a transaction, beside commitInfo.
	abortInfo, commitPreparedInfo, abortPreparedInfo = 0x20, 0x30, 0x40
	// blockHead is the most that a record's first block reference takes, up to the end of its file's name.
	blockHead = 4 + 7 + 12
)

// gather appends the first n bytes of a record that is known to be whole.
func (c cursor) gather(to []byte, n int) []byte {
	_ = c.take(n, func(piece []byte) { to = append(to, piece...) })
	return to
}

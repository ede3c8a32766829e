package screen

import (
	"cmp"
	"math/big"
	"strconv"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/syntax"
)

// noteBranch keeps the XID of an XA PREPARE that ends a command, until the binlog shows it. The server logs none that has changed no row.
func (w *walk) noteBranch(last syntax.Phrase, dialect syntax.Dialect) {
	if !last.At(0).Is("xa") || !last.At(1).Is("prepare") {
		return
	}
	parts := append(last.From(2).List(), nil, nil, nil)
	number, base := cmp.Or(parts[2].At(0).Text, "1"), 10
	if digits, found := strings.CutPrefix(number, "0x"); found {
		number, base = digits, 16
	}
	if format, err := strconv.ParseUint(number, base, 64); err == nil {
		w.branch = binlog.NewXID(bytesOf(parts[0], dialect), bytesOf(parts[1], dialect), strconv.FormatUint(format, 10))
		w.screen.locked(func() { w.screen.preparing[w.id] = true })
	}
}

// bytesOf reads a string, which may be in hexadecimal or in bits.
func bytesOf(literal syntax.Phrase, dialect syntax.Dialect) string {
	text := dialect.Value(literal.At(len(literal) - 1))
	if literal.At(0).Kind == syntax.String {
		return text
	}
	prefix := literal.At(0).Lower()
	if len(literal) == 1 {
		text = text[min(len(text), len("0x")):]
	}
	digitBits := 4
	if prefix == "b" || strings.HasPrefix(prefix, "0b") {
		digitBits = 1
	}
	const mostDigits = 64 * 8
	text = text[:min(len(text), mostDigits)]
	number, ok := new(big.Int).SetString(text, 1<<digitBits)
	if !ok {
		return "" // It is empty, or the server refuses it.
	}
	return string(number.FillBytes(make([]byte, (len(text)*digitBits+7)/8)))
}

// NoteLogged is told of each XA PREPARE in the binlog, by the id of its session.
func (s *Screen) NoteLogged(id uint32) { s.locked(func() { delete(s.preparing, id) }) }

// Answered is called once a command has been answered. It returns the XID that the command was to prepare if the binlog lacks that, or "".
func (s *Session) Answered(succeeded bool) (xid binlog.XID) {
	if s.endTurn(); !succeeded {
		s.branch, s.zoneUnsure = "", s.zoneUnsure || s.zoneSet
	}
	s.zoneSet = false
	if xid, s.branch = s.branch, ""; xid != "" {
		s.screen.locked(func() {
			if !s.screen.preparing[s.id] {
				xid = ""
			}
		})
	}
	return xid
}

package screen

import (
	"cmp"
	"math/big"
	"strconv"
	"strings"

	"cellmend/internal/mysql/binlog"
	"cellmend/internal/mysql/syntax"
)

// noteBranch keeps the XID of an XA PREPARE, until its command has been answered. The server logs none that has changed no row.
func (w *walk) noteBranch(statement syntax.Phrase, dialect syntax.Dialect) {
	if !statement.At(0).Is("xa") || !statement.At(1).Is("prepare") {
		return
	}
	parts := append(statement.From(2).List(), nil, nil, nil)
	number, base := cmp.Or(parts[2].At(0).Text, "1"), 10
	if digits, found := strings.CutPrefix(number, "0x"); found {
		number, base = digits, 16
	}
	if format, err := strconv.ParseUint(number, base, 64); err == nil {
		w.branches = append(w.branches, binlog.NewXID(bytesOf(parts[0], dialect), bytesOf(parts[1], dialect), strconv.FormatUint(format, 10)))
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

// Branches reports whether the command that has been judged may prepare an XA transaction.
func (s *Session) Branches() bool { return len(s.branches) > 0 }

// Answered is called once a command has been answered. It returns the XIDs that the command may have prepared.
func (s *Session) Answered() (xids []binlog.XID) {
	s.endTurn()
	s.endSkipping()
	s.endStake()
	s.endFilling()
	s.endWriting(false)
	xids, s.branches = s.branches, nil
	return xids
}

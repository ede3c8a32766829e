package exchange

import (
	"bytes"
	"unicode"
)

// class is what a statement can do, as far as its first word tells.
type class uint8

const (
	// other may commit, as a COMMIT, a CALL and any DDL do.
	other class = iota
	reads
	// writes commits only outside a transaction. Its triggers and functions can't.
	writes
	// begins commits the transaction before it, if there is one.
	begins
)

func classOf(statement []byte) class {
	for {
		statement = bytes.TrimLeft(statement, " \t\r\n(")
		if bytes.HasPrefix(statement, []byte("#")) || bytes.HasPrefix(statement, []byte("--")) {
			_, statement, _ = bytes.Cut(statement, []byte("\n"))
			continue
		}
		// A comment that begins with ! is run.
		if !bytes.HasPrefix(statement, []byte("/*")) || bytes.HasPrefix(statement, []byte("/*!")) {
			break
		}
		_, statement, _ = bytes.Cut(statement[2:], []byte("*/"))
	}
	if end := bytes.IndexFunc(statement, func(r rune) bool { return !unicode.IsLetter(r) }); end >= 0 {
		statement = statement[:end]
	}
	switch string(bytes.ToLower(statement)) {
	case "select", "show":
		return reads
	case "insert", "update", "delete", "replace":
		return writes
	case "begin", "start":
		return begins
	}
	return other
}

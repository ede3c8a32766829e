package binlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"cellmend/internal/mysql/wire"
)

// rebuild returns a transaction uncompressed, with each event after its first as change gives its body, or without it if that is nil.
func rebuild(transaction []byte, contents Contents, change func(kind Type, body []byte) []byte) []byte {
	rebuilt, _ := expand(transaction, contents, func(kind Type, body []byte, put putEvent) {
		if body = change(kind, body); body != nil {
			put(kind, body)
		}
	})
	return rebuilt
}

// putEvent adds one to a transaction.
type putEvent func(kind Type, body []byte)

// expand is rebuild, with any number of events in the place of each. If the result would be too long, it returns the original and false.
func expand(transaction []byte, contents Contents, change func(kind Type, body []byte, put putEvent)) (_ []byte, fits bool) {
	const longNumber, slack = 0xfe, 128
	first, _ := First(transaction) // It has been read before.
	at := headerBytes + bytesAt(first.body())
	// The length of the whole is in its first event, so that gets room for any.
	rebuilt := slices.Concat(first[:at], []byte{longNumber, 8: 0}, first[at+wire.NumberBytes(first[at]):])
	firstBytes := len(rebuilt)
	rebuilt = slices.Grow(rebuilt, len(transaction)+slack)
	for header, body := range contents {
		if header.Type() == Begin {
			continue
		}
		change(header.Type(), body, func(kind Type, body []byte) {
			start := len(rebuilt)
			rebuilt = append(append(append(rebuilt, header...), body...), 0, 0, 0, 0)
			rebuilt[start+typeAt] = byte(kind)
			rebuilt[start:].seal()
		})
	}
	if len(rebuilt) > MaxTransaction {
		return transaction, false
	}
	binary.LittleEndian.PutUint64(rebuilt[at+1:], uint64(len(rebuilt)))
	rebuilt[:firstBytes].seal()
	return rebuilt, true
}

// Emptied returns a transaction of rows with only its GTID, its beginning and its commit.
func Emptied(transaction []byte, contents Contents) []byte {
	const commit = 16
	return rebuild(transaction, contents, func(kind Type, body []byte) []byte {
		if kind != query && kind != commit {
			return nil
		}
		return body
	})
}

// WithExplicitDefaults returns a statement's transaction with its session's explicit_defaults_for_timestamp.
func WithExplicitDefaults(transaction []byte, contents Contents, explicit bool) []byte {
	value := []byte{explicitCode, 0}
	if explicit {
		value[1] = 1
	}
	return rebuild(transaction, contents, func(kind Type, body []byte) []byte {
		if kind != query {
			return body
		}
		return withValue(body, statusEnd(body), value)
	})
}

// WithExplicitDefaultsFirst returns a CREATE TABLE ... SELECT with its explicit_defaults_for_timestamp only at its BEGIN, and any other
// transaction as it is. mysqlbinlog prints a SET for each event that has the value, and a server refuses that within a transaction.
func WithExplicitDefaultsFirst(transaction []byte, contents Contents) []byte {
	if statement, _ := contents.Statement(); !statement.Framed {
		return transaction
	}
	var value []byte
	for header, body := range contents {
		if header.Type() == query {
			if _, found := cutValue(body, explicitCode); found != nil {
				value = found
			}
		}
	}
	if value == nil {
		return transaction
	}
	return rebuild(transaction, contents, func(kind Type, body []byte) []byte {
		if kind == query {
			body, _ = cutValue(body, explicitCode)
			body, value = withValue(body, statusEnd(body), value), nil
		}
		return body
	})
}

// WithText returns a transaction of one statement with another text.
func WithText(transaction []byte, contents Contents, text string) []byte {
	return rebuild(transaction, contents, func(kind Type, body []byte) []byte {
		if kind != query {
			return body
		}
		schemaAt := statusEnd(body)
		return slices.Concat(body[:schemaAt+bytes.IndexByte(body[schemaAt:], 0)+1], []byte(text))
	})
}

// withValue returns the body of a statement's event with one more of its session's values, at some place among those.
func withValue(body []byte, place int, value []byte) []byte {
	body = slices.Concat(body[:place], value, body[place:])
	binary.LittleEndian.PutUint16(body[statusLengthAt:], binary.LittleEndian.Uint16(body[statusLengthAt:])+uint16(len(value)))
	return body
}

// cutValue returns the body of a statement's event without its values of some code, and the last of those, which is the one that counts.
func cutValue(body []byte, code byte) (rest, last []byte) {
	from := 0
	for at, value := range sessionValues(body) {
		if value[0] == code {
			rest, from, last = append(rest, body[from:at]...), at+len(value), slices.Clone(value)
		}
	}
	rest = append(rest, body[from:]...)
	binary.LittleEndian.PutUint16(rest[statusLengthAt:], binary.LittleEndian.Uint16(body[statusLengthAt:])-uint16(len(body)-len(rest)))
	return rest, last
}

package binlog

import (
	"encoding/binary"
	"slices"

	"cellmend/internal/mysql/wire"
)

// rebuild returns a transaction uncompressed, with each event after its first as change gives its body, or without it if that is nil.
func rebuild(transaction []byte, contents Contents, change func(kind Type, body []byte) []byte) []byte {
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
		if body = change(header.Type(), body); body != nil {
			start := len(rebuilt)
			rebuilt = append(append(append(rebuilt, header...), body...), 0, 0, 0, 0)
			rebuilt[start:].seal()
		}
	}
	if len(rebuilt) > MaxTransaction {
		return transaction
	}
	binary.LittleEndian.PutUint64(rebuilt[at+1:], uint64(len(rebuilt)))
	rebuilt[:firstBytes].seal()
	return rebuilt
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
	const code = 16
	value := []byte{code, 0}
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

// withValue returns the body of a statement's event with one more of its session's values, at some place among those.
func withValue(body []byte, place int, value []byte) []byte {
	body = slices.Concat(body[:place], value, body[place:])
	binary.LittleEndian.PutUint16(body[statusLengthAt:], binary.LittleEndian.Uint16(body[statusLengthAt:])+uint16(len(value)))
	return body
}

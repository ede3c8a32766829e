package binlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"cellmend/internal/mysql/wire"
)

// rewriter gives the body that is to take the place of an event's, or nil to leave the event out.
type rewriter func(kind Type, body []byte) []byte

// expander puts any number of events in the place of one.
type expander func(kind Type, body []byte, put putEvent)

// putEvent adds one to a transaction.
type putEvent func(kind Type, body []byte)

// rebuild returns a transaction uncompressed, with each event after its first rewritten.
// The result takes no memory, since each pass over it rewrites the events again, with a rewriter that begin has just made.
func (t *Transaction) rebuild(begin func() rewriter) *Transaction {
	rebuilt, _ := t.expand(func() expander {
		change := begin()
		return func(kind Type, body []byte, put putEvent) {
			if body = change(kind, body); body != nil {
				put(kind, body)
			}
		}
	})
	return rebuilt
}

// rewrite is rebuild, for a rewriter that remembers nothing.
func (t *Transaction) rewrite(change rewriter) *Transaction {
	return t.rebuild(func() rewriter { return change })
}

// expand is rebuild, with an expander. If the result would be too long, it returns the original and false.
func (t *Transaction) expand(begin func() expander) (_ *Transaction, fits bool) {
	const longNumber = 0xfe
	at := headerBytes + bytesAt(t.first.body())
	// The length of the whole is in its first event, so that gets room for any.
	first := slices.Concat(t.first[:at], []byte{longNumber, 8: 0}, t.first[at+wire.NumberBytes(t.first[at]):])
	rebuilt := &Transaction{Head: t.Head, first: first, reader: t.reader}
	rebuilt.Contents = func(yield func(Event, []byte) bool) {
		change, own, more := begin(), make(Event, headerBytes), yield(first[:headerBytes], first.body())
		put := func(kind Type, body []byte) {
			own[typeAt] = byte(kind)
			more = more && yield(own, body)
		}
		t.Contents(func(header Event, body []byte) bool {
			if copy(own, header); more && header.Type() != Begin {
				change(header.Type(), body, put)
			}
			return more
		})
	}
	rebuilt.events = func(yield func(Event) bool) {
		var e Event
		rebuilt.Contents(func(header Event, body []byte) bool {
			e = append(append(append(e[:0], header...), body...), 0, 0, 0, 0)
			return yield(e.seal())
		})
	}
	rebuilt.Bytes = 0
	for _, body := range rebuilt.Contents {
		rebuilt.Bytes += uint64(headerBytes + len(body) + checksumBytes)
	}
	if rebuilt.Bytes > MaxTransaction {
		return t, false
	}
	binary.LittleEndian.PutUint64(first[at+1:], rebuilt.Bytes)
	first.seal()
	return rebuilt, true
}

// Emptied returns a transaction of rows with only its GTID, its beginning and its commit.
func (t *Transaction) Emptied() *Transaction {
	const commit = 16
	return t.rewrite(func(kind Type, body []byte) []byte {
		if kind != query && kind != commit {
			return nil
		}
		return body
	})
}

// WithExplicitDefaults returns a statement's transaction with its session's explicit_defaults_for_timestamp.
func (t *Transaction) WithExplicitDefaults(explicit bool) *Transaction {
	value := []byte{explicitCode, 0}
	if explicit {
		value[1] = 1
	}
	return t.rewrite(func(kind Type, body []byte) []byte {
		if kind != query {
			return body
		}
		return withValue(body, statusEnd(body), value)
	})
}

// WithExplicitDefaultsFirst returns a CREATE TABLE ... SELECT with its explicit_defaults_for_timestamp only at its BEGIN, and any other
// transaction as it is. mysqlbinlog prints a SET for each event that has the value, and a server refuses that within a transaction.
func (t *Transaction) WithExplicitDefaultsFirst() *Transaction {
	if statement, _ := t.Statement(); !statement.Framed {
		return t
	}
	var value []byte
	for header, body := range t.Contents {
		if header.Type() == query {
			if _, found := cutValue(body, explicitCode); found != nil {
				value = found
			}
		}
	}
	if value == nil {
		return t
	}
	return t.rebuild(func() rewriter {
		value := value
		return func(kind Type, body []byte) []byte {
			if kind == query {
				body, _ = cutValue(body, explicitCode)
				body, value = withValue(body, statusEnd(body), value), nil
			}
			return body
		}
	})
}

// WithText returns a transaction of one statement with another text.
func (t *Transaction) WithText(text string) *Transaction {
	return t.rewrite(func(kind Type, body []byte) []byte {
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

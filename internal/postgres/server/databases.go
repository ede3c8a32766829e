package server

import (
	"context"
	"encoding/hex"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// listPatience bounds the wait for a list of databases.
const listPatience = 2500 * time.Millisecond

// databasesQuery lists those that should have a directory. A limit of -2 marks one that is being dropped.
const databasesQuery = Briefly + `select string_agg(concat_ws(':', oid, encode(textsend(datname), 'hex'), datallowconn, dattablespace = 1663),
	' ' order by oid) from pg_database where datconnlimit <> -2`

// Database is a row of pg_database.
type Database struct {
	OID uint32
	// Name has the server's bytes, which need not be UTF-8.
	Name string
	// Open says that it allows connections, and Usual that it is in the default tablespace.
	Open, Usual bool
}

// Databases lists the server's, by their IDs.
func (s *Session) Databases(ctx context.Context) (found []Database, err error) {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	row, err := s.Row(ctx, databasesQuery)
	if err != nil {
		return nil, err
	}
	for entry := range strings.FieldsSeq(row[0]) {
		field := strings.Split(entry, ":")
		found = append(found, Database{ParseOID(field[0]), DecodeHex(field[1]), field[2] == "t", field[3] == "t"})
	}
	return found, nil
}

// ParseOID returns an object's ID that a query has given as text.
func ParseOID(text string) uint32 {
	id, _ := strconv.ParseUint(text, 10, 32) // it is as a query wrote it
	return uint32(id)
}

// DecodeHex returns the bytes of a name that a query has given in hexadecimal. Queries give names in that form because each
// may be in any database's encoding.
func DecodeHex(text string) string {
	name, _ := hex.DecodeString(text) // it is as a query wrote it
	return string(name)
}

// DecodeName is DecodeHex, with all that is not UTF-8 replaced.
func DecodeName(text string) string { return strings.ToValidUTF8(DecodeHex(text), "?") }

// OwnWords strips what the driver adds to a server's error.
func OwnWords(err error) error {
	if said, ok := errors.AsType[*pgconn.PgError](err); ok {
		return said
	}
	return err
}

package front

import (
	"crypto/tls"
	"slices"
)

// maxRecord is the most that PostgreSQL puts in a TLS record. libpq may leave part of
// a longer one within OpenSSL, and a program that then polls its socket waits for ever.
const maxRecord = 8 << 10

// secured is TLS with records of at most maxRecord.
type secured struct{ *tls.Conn }

func (s secured) Write(p []byte) (written int, err error) {
	for record := range slices.Chunk(p, maxRecord) {
		n, err := s.Conn.Write(record)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

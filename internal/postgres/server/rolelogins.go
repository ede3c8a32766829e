package server

import (
	"context"
	"encoding/hex"
	"strings"
)

// Logins has, for each role that may log in, a digest of its password's hash. That is empty if it has none, or if that has expired.
type Logins map[string]string

// loginsQuery gives the names in hexadecimal, since they may be in any encoding.
const loginsQuery = Briefly + `select string_agg(encode(convert_to(rolname, getdatabaseencoding()), 'hex') || ' ' ||
	case when rolvaliduntil < now() then '' else coalesce(encode(sha256(convert_to(rolpassword, 'SQL_ASCII')), 'hex'), '') end, E'\n')
	from pg_catalog.pg_authid where rolcanlogin`

// Logins returns those of the running server.
func (s *Session) Logins(ctx context.Context) (Logins, error) {
	row, err := s.Row(ctx, loginsQuery)
	if err != nil {
		return nil, err
	}
	logins := Logins{}
	for line := range strings.SplitSeq(row[0], "\n") {
		encoded, password, _ := strings.Cut(line, " ")
		name, err := hex.DecodeString(encoded)
		if err != nil {
			return nil, err
		}
		logins[string(name)] = password
	}
	return logins, nil
}

package server

import (
	"context"
	"regexp"
)

// HasLocalAccount reports whether a login by some name could be taken for an account that is only for localhost.
// A server converts a name from the client's character set, and may strip its quotes or cut it short,
// so one that is not plain and short could stand for any.
func (s *Session) HasLocalAccount(ctx context.Context, user string) (has bool, err error) {
	plain := plainName.MatchString(user)
	if !plain {
		user = ""
	}
	err = s.db.QueryRowContext(ctx, `select count(*) > 0 from mysql.user
		where host <> '%' and 'localhost' like host and (user in (?, '') or not ?)`, user, plain).Scan(&has)
	return has, err
}

var plainName = regexp.MustCompile(`^[ -&(-~]{0,32}$`)

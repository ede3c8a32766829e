package postgres

import (
	"context"
	"fmt"

	"cellmend/internal/postgres/front"
	"cellmend/internal/postgres/server"
)

// md5Query takes the role's name in hex, so that no client's text becomes SQL.
const md5Query = server.Briefly + `select exists (select from pg_authid where rolname = convert_from('\x%x', current_setting('server_encoding'))::name and rolpassword like 'md5%%')`

// checkPassword refuses a role whose password is stored as MD5, which the server would only call wrong.
// That tells a client which the rules admit that the role exists, but nobody can log in as it.
func (e *Engine) checkPassword(ctx context.Context, user string) error {
	// If this fails, the server still judges the password.
	if row, err := e.askForLogin(ctx, fmt.Sprintf(md5Query, user)); err == nil && row[0] == "t" {
		return fmt.Errorf("%w: the password of role %q is stored as MD5, and only SCRAM logs in here: have a superuser set it again, with password_encryption = scram-sha-256", front.ErrForbidden, user)
	}
	return nil
}

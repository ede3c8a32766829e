package postgres

import (
	"context"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/server"
)

// allowPolls is the setting by which a group accepts that a poll's changes are lost with its answer. server/decoding.go has the refusal.
const allowPolls = "cellmend.allow_get_changes"

const queryCanceled, featureNotSupported = "57014", "0A000"

// allowsPolls asks the guard's own session, which has the server's settings and nothing that a client has set.
func (e *Engine) allowsPolls(ctx context.Context) bool {
	row, err := e.session.Row(ctx, "select current_setting('"+allowPolls+"', true)::bool")
	return err == nil && row[0] == "t"
}

// explainPoll rewords the error of a statement that the guard has cancelled as a poll.
func explainPoll(process *server.Process, backend uint32, said *pgproto3.ErrorResponse) bool {
	if said.Code != queryCanceled || !process.PollRefused(backend) {
		return false
	}
	said.Code = featureNotSupported
	said.Message = "pg_logical_slot_get_changes is refused: read with pg_logical_slot_peek_changes, and then call pg_replication_slot_advance"
	said.Detail = "The slot has not moved. Getting changes moves it before they reach you, so they would be lost with a lost answer. " +
		"A statement may decode only if its own text names a peek or an advance, and no get."
	said.Hint = "A stream, as from pg_recvlogical, is safe too. To accept the risk, set " + allowPolls + " to on in the group's postgres.settings."
	return true
}

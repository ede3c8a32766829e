package server

import (
	"context"
	"errors"
	"io"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

var errTablespaces = errors.New("tablespaces are not supported")

// Backup writes a tar of the data of the server that conninfo names, with no WAL. It is not left to pg_basebackup,
// which then waits until the server has archived that WAL, and so for ever if the archive is down.
func (l *Launcher) Backup(ctx context.Context, conninfo string, out io.Writer) error {
	conn, err := l.connector.Connect(ctx, conninfo+" replication=true")
	if err != nil {
		return err
	}
	defer conn.Conn().Close()
	conn.Frontend().Send(&pgproto3.Query{String: "BASE_BACKUP (LABEL 'cellmend', CHECKPOINT 'fast', WAIT false)"})
	if err := conn.Frontend().Flush(); err != nil {
		return err
	}
	const newArchive, archiveData = 'n', 'd'
	for archives := 0; ; {
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.ReadyForQuery:
			return nil
		case *pgproto3.CopyData:
			switch {
			case len(m.Data) == 0:
			case m.Data[0] == newArchive:
				if archives++; archives > 1 {
					return errTablespaces
				}
			case m.Data[0] == archiveData:
				if _, err := out.Write(m.Data[1:]); err != nil {
					return err
				}
			}
		}
	}
}

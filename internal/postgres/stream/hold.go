package stream

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/wal"
)

const feedback, feedbackLength = 'h', 25

// HoldCatalog has a physical slot keep the catalog rows that the transaction xmin, with its epoch, can see. It streams
// from the end of the WAL for a moment, since only a standby's feedback can ask for that.
// The server moves a hold only forward, so to go back it lets go for an instant. Another slot must then be keeping those rows.
func HoldCatalog(ctx context.Context, conn *pgconn.PgConn, slot string, end wal.LSN, xmin uint64, back bool) error {
	frontend := conn.Frontend()
	frontend.Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s PHYSICAL %s", slot, end)})
	if back {
		frontend.Send(holding(0))
	}
	frontend.Send(holding(xmin))
	frontend.Send(&pgproto3.CopyDone{})
	if err := frontend.Flush(); err != nil {
		return err
	}
	for {
		message, err := conn.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.ReadyForQuery:
			return nil
		}
	}
}

func holding(xmin uint64) *pgproto3.CopyData {
	body := make([]byte, feedbackLength-8, feedbackLength) // no time, and no hold on other tables
	body[0] = feedback
	return &pgproto3.CopyData{Data: binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(body, uint32(xmin)), uint32(xmin>>32))}
}

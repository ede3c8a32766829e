package pgwire

import (
	"errors"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/postgres/relogin"
)

// The SQLSTATEs of a refusal.
const (
	// CannotConnectNow makes libpq try its next host.
	CannotConnectNow   = "57P03"
	TooManyConnections = "53300"
	// AdminShutdown is that with which a server ends a session for no fault of the client's.
	AdminShutdown = "57P01"
	// ProtocolViolation is for messages that make no sense where they come.
	ProtocolViolation = "08P01"
	notAuthorized     = "28000"
)

// ErrForbidden marks a refusal that trying again will not change.
var ErrForbidden = errors.New("not allowed")

// ErrFull marks the refusal of a server that has no connection left.
var ErrFull = errors.New("too many connections")

// Refusal is the last message to a client that gets no session, or can't keep it. Its SQLSTATE follows from the error.
func Refusal(why error) []byte {
	code := CannotConnectNow
	switch {
	case errors.Is(why, ErrForbidden) || errors.Is(why, relogin.ErrRefused):
		code = notAuthorized
	case errors.Is(why, ErrFull):
		code = TooManyConnections
	case errors.Is(why, ErrOutOfStep):
		code = ProtocolViolation
	}
	message, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", Code: code, Message: why.Error()}).Encode(nil)
	return message
}

// Farewell is the last message to a session that can't go on.
func Farewell(why string) []byte {
	message, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: AdminShutdown, Message: why}).Encode(nil)
	return message
}

package room

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/child"
)

const queryCanceled, diskFull = "57014", "53100"

// Spills is child.Spills, with PostgreSQL's errors.
type Spills struct{ child.Spills }

// Explain turns the error of a statement that was cancelled here into that of a full disk, and reports whether it did.
func (s *Spills) Explain(backend int, said *pgproto3.ErrorResponse) bool {
	if said.Code != queryCanceled || !s.Cancelled(backend) {
		return false
	}
	said.Code, said.Message = diskFull, child.SpillMessage
	return true
}

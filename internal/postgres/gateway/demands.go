package gateway

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
)

// invalidAuthorization is a SQLSTATE.
const invalidAuthorization = "28000"

var errWantsPassword = refusal{invalidAuthorization, "the replica asked for the password in another way than SCRAM, so the gateway did not pass that on"}

// checkDemand fails unless the next message, which is a step of a login, admits the client or belongs to SCRAM. A stock client
// would send its password to a host that asked for it, and the same password may open every shard.
func (l *link) checkDemand(size int) error {
	body, err := l.body(size)
	if err != nil {
		return err
	}
	safe := []uint32{pgproto3.AuthTypeOk, pgproto3.AuthTypeSASL, pgproto3.AuthTypeSASLContinue, pgproto3.AuthTypeSASLFinal}
	if len(body) < 4 || !slices.Contains(safe, binary.BigEndian.Uint32(body)) {
		return errWantsPassword
	}
	return nil
}

package gateway

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/config"
)

// The SQLSTATEs of a gateway's own refusals, besides those of package front.
const (
	protocolViolation = "08P01"
	noSuchDatabase    = "3D000"
)

// refusal is an error that a client is told, in the server's manner.
type refusal struct{ code, reason string }

func (r refusal) Error() string { return r.reason }

func (r refusal) encode() []byte {
	message, _ := (&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: r.code, Message: r.reason}).Encode(nil) // it is short
	return message
}

// No shard's name has an underscore or a dot.
const (
	standbySuffix   = "_standby"
	defaultDatabase = "postgres"
)

// destination is what a client asks for in the name of its database.
type destination struct {
	shard, database string
	standby         bool
}

// parseDestination reads SHARD[_standby][.DATABASE].
func parseDestination(name string) (destination, error) {
	place, database, _ := strings.Cut(name, ".")
	shard, standby := strings.CutSuffix(strings.ToLower(place), standbySuffix)
	if config.CheckName(shard) != nil {
		return destination{}, noShard(place)
	}
	return destination{shard, cmp.Or(database, defaultDatabase), standby}, nil
}

func noShard(name string) error {
	return refusal{noSuchDatabase, fmt.Sprintf("there is no shard %.64q: name the database as SHARD.DATABASE, or SHARD%s.DATABASE for a standby", name, standbySuffix)}
}

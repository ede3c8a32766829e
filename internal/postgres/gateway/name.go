package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"cellmend/internal/config"
	"cellmend/internal/postgres/pgwire"
)

// The SQLSTATEs of a gateway's own refusals, besides those of package pgwire.
const (
	noSuchDatabase = "3D000"
	notSupported   = "0A000"
)

// refusal is an error that a client is told, in the server's manner.
type refusal struct{ code, reason string }

func (r refusal) Error() string { return r.reason }

func (r refusal) encode() []byte {
	fatal := pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: r.code, Message: r.reason}
	message, _ := fatal.Encode(nil) // it is short
	return message
}

const (
	// No shard's name has an underscore or a dot. A host's name should have no underscore either.
	standbySuffix, standbyHostSuffix = pgwire.StandbySuffix, "-standby"
	defaultDatabase                  = "postgres"
	// maxQuoted is more than any database's name can have.
	maxQuoted = 128
)

// destination is where a client wants to go.
type destination struct {
	shard, database string
	standby         bool
	// asked is the name that the client gave for its database, if that also named the shard.
	asked string
}

// findDestination takes the shard from the startup option or the TLS server name, and otherwise from the database's name.
// The domains are those under which a host's name is a shard's.
func findDestination(parameters map[string]string, serverName string, domains []string) (destination, error) {
	database := cmp.Or(parameters["database"], parameters["user"])
	option, optioned := pgwire.NamedShard(parameters)
	label, domain, _ := strings.Cut(strings.ToLower(serverName), ".")
	hosted := slices.Contains(domains, domain)
	if name, standby := strings.CutSuffix(label, standbyHostSuffix); standby {
		label = name + standbySuffix
	}
	switch {
	case optioned && hosted && !strings.EqualFold(option, label):
		reason := fmt.Sprintf("%s names %.64q, and the host's name %.64q: give only one", pgwire.ShardOption, option, label)
		return destination{}, refusal{noSuchDatabase, reason}
	case optioned:
		return parsePlace(option, database)
	case hosted:
		return parsePlace(label, database)
	}
	return parseDatabaseName(database)
}

// parseDatabaseName reads SHARD[_standby][.DATABASE].
func parseDatabaseName(name string) (destination, error) {
	place, database, _ := strings.Cut(name, ".")
	to, err := parsePlace(place, cmp.Or(database, defaultDatabase))
	to.asked = name[:min(len(name), maxQuoted)]
	return to, err
}

// parsePlace reads SHARD[_standby].
func parsePlace(place, database string) (destination, error) {
	shard, standby := strings.CutSuffix(strings.ToLower(place), standbySuffix)
	if config.CheckName(shard) != nil {
		return destination{}, noShard(place)
	}
	return destination{shard: shard, database: database, standby: standby}, nil
}

func noShard(name string) error {
	return refusal{noSuchDatabase, fmt.Sprintf("there is no shard %.64q: name the database as SHARD.DATABASE, or the shard with the option "+
		"-c %s=SHARD, and write SHARD%s for a standby", name, pgwire.ShardOption, standbySuffix)}
}
